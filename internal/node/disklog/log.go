// Package disklog keeps a replica's files of checksummed records, and in one of them its Raft log.
//
// It knows nothing of peers, keepers or what an entry means, and has no clock. Its caller decides
// when a write begins, and where it runs. The README of package replica gives the formats.
package disklog

import (
	"cmp"
	"fmt"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"referendum/federation"
	"referendum/wire"
)

// The kinds of record in the log file.
const (
	recordState   = 1
	recordBare    = 2 // an entry without its link, as releases up to 0.8.0 wrote it
	recordMark    = 3 // all before it had been synced when it was written
	recordVouch   = 4 // releases up to 0.8.0 wrote it; it means nothing now
	recordTenures = 5
	recordRest    = 6 // releases up to 0.9.0 wrote it at an orderly stop; it means nothing now
	recordEntry   = 7
)

var mark = Record{Head: []byte{recordMark}}

// maxRecent is how many bytes of synced entries may wait in memory to be applied.
const maxRecent = 16 << 20

// State is what a replica stores beside its entries. Raft's commit index is
// not in it: that is learnt again, from the saved effects and from the peers.
type State struct {
	Term, Vote uint64
	Whole      bool // false from a known loss of data until its repair
}

// A Link is a hash of an entry and all before it, which is costly to work out. It lies in the entry's own
// record, behind the records of those others. So it cannot be stale, and a start need only check the checksum.
type Link = [32]byte

// An Observer keeps what the log's owner derives from its records.
type Observer interface {
	// NoteEntry is shown each entry that is loaded or put, which replaces those from its index on. It must not keep data.
	// It returns the entry's link, and is given that too, unless the file does not have it.
	NoteEntry(at Position, data []byte, stored *Link) Link
	// LoadTenures reads what was given to [Log.PutTenures], for each such record in turn.
	LoadTenures(*wire.Reader)
}

// A Log is the Raft log. Changes show in it at once, and reach the disk in
// order, many to a sync. The file only grows: an entry replaces those from its
// index on by being written after them.
type Log struct {
	file     *RecordFile
	observer Observer
	state    State
	history  History
	places   []EntryPlace // of the entry with index i, at i-1

	recent      []*pb.Entry // the last entries, at least all that are not synced
	recentBytes int

	end     int64 // of the file, once all that is queued is written
	synced  int64 // how far this process has read or synced it
	marked  int64 // where the last mark was when the file was opened
	started bool  // this process has begun its first write
	queued  []Record
	waiting []func() // to call once all that is queued is durable
	writing bool
	landed  atomic.Int64 // the end of the last write that is over, which no turn may have heard of yet
}

// Open opens a replica's log, which is empty until [Log.Load].
func Open(disk Disk, m *federation.Manifest, id federation.ReplicaID, observer Observer) (*Log, error) {
	file, err := OpenRecords(disk, LogFile, m, id)
	if err != nil {
		return nil, err
	}
	return &Log{file: file, observer: observer, end: file.Start()}, nil
}

// Close closes the file, and drops what is queued.
func (l *Log) Close() error { return l.file.Close() }

// OpeningSize returns the size that the file had when it was opened.
func (l *Log) OpeningSize() int64 { return l.file.size }

// Synced returns how many bytes of the file this process has found sound, or has synced.
func (l *Log) Synced() int64 { return l.synced }

// Written returns about how many bytes the file has. Any goroutine may call it.
func (l *Log) Written() int64 { return cmp.Or(l.landed.Load(), l.file.size) }

// State returns the state as it was last set.
func (l *Log) State() State { return l.state }

// History returns the terms of all entries, synced or not. It is good until the next [Log.Put].
func (l *Log) History() History { return l.history }

func stateRecord(s State) Record {
	return Record{Head: wire.AppendBool(wire.AppendU64(wire.AppendU64([]byte{recordState}, s.Term), s.Vote), s.Whole)}
}

func entryRecord(e *pb.Entry, link Link) Record {
	return Record{Head: append(AppendPosition([]byte{recordEntry}, PositionOf(e)), link[:]...), Body: e.GetData()}
}

// PositionOf returns an entry's term and index.
func PositionOf(e *pb.Entry) Position { return Position{Term: e.GetTerm(), Index: e.GetIndex()} }

// NewEntry returns an entry as Raft has it.
func NewEntry(p Position, data []byte) *pb.Entry {
	return &pb.Entry{Term: &p.Term, Index: &p.Index, Data: data}
}

// NoteLoss is for a log that has just been loaded, and is known to lack something that it had synced.
// It writes nothing, so that the file stays as it was until it is repaired.
func (l *Log) NoteLoss() { l.state.Whole = false }

// IsDamaged reports whether the log goes on behind its first unsound record. A power cut tears
// only the last write, so no later one can have left its mark there.
func (l *Log) IsDamaged() bool {
	at, err := l.file.Find(mark, l.end)
	return at > 0 || err != nil
}

// Salvage shows the data of all entries beyond an index, even those that were replaced, and reads on behind any damage.
// It reports whether the log can have no others. see must not keep the data.
func (l *Log) Salvage(beyond uint64, see func(data []byte)) (isAll bool, _ error) {
	isAll = true
	for s := l.file.ScanAt(l.file.Start()); ; {
		payload, err := s.Next(nil)
		if err != nil {
			return false, l.file.Wrap(err)
		}
		if payload == nil {
			next, err := l.file.Find(mark, s.Offset())
			if next == 0 {
				return isAll, err
			}
			s, isAll = l.file.ScanAt(next), false
			continue
		}
		r := wire.NewReader(payload)
		if kind := r.U8(); kind == recordEntry || kind == recordBare {
			p, _, data := readEntry(kind, r)
			isAll = isAll || p.Index <= beyond+1 // it replaces any such entry that damage has hidden
			if p.Index > beyond {
				see(data)
			}
		}
	}
}

// Load reads the file up to its first unsound record.
func (l *Log) Load() (err error) {
	l.end, err = l.file.Skim(l.loadRecord)
	l.synced = l.end
	return err
}

func (l *Log) loadRecord(payload []byte, at Place) error {
	r := wire.NewReader(payload)
	kind := r.U8()
	switch kind {
	case recordVouch, recordRest:
		return r.Done()
	case recordState:
		l.state = State{Term: r.U64(), Vote: r.U64(), Whole: r.Bool()}
		return r.Done()
	case recordTenures:
		l.observer.LoadTenures(r)
		return r.Done()
	case recordMark:
		l.marked = at.Offset
		return r.Done()
	case recordEntry, recordBare:
		if p, link, data := readEntry(kind, r); r.Err() == nil && l.history.admits(p) {
			l.observer.NoteEntry(p, data, link)
			l.index(p, at, data)
		} else {
			r.Fail("an entry is out of order")
		}
	default:
		r.Fail("unknown kind %d", kind)
	}
	return r.Err()
}

// readEntry reads the rest of an entry's record of some kind.
func readEntry(kind int, r *wire.Reader) (p Position, link *Link, data []byte) {
	if p = ReadPosition(r); kind == recordEntry {
		link = new(Link)
		r.Fill(link[:])
	}
	return p, link, r.Rest()
}

func (l *Log) index(p Position, at Place, data []byte) {
	l.history = l.history.put(p)
	l.places = append(l.places[:p.Index-1], EntryPlace{at.Offset, int32(at.Size), int32(len(data))})
}

// queue adds a record to the next write. A write starts only after the one
// before is synced, so each begins with a mark, except a process's first.
func (l *Log) queue(rec Record) Place {
	if l.started && len(l.queued) == 0 {
		l.queued = append(l.queued, mark)
		l.end += mark.Size()
	}
	at := Place{Offset: l.end, Size: rec.Size()}
	l.queued = append(l.queued, rec)
	l.end += at.Size
	return at
}

// SetState changes the state, and queues its record.
func (l *Log) SetState(s State) {
	l.state = s
	l.queue(stateRecord(s))
}

// Put appends consecutive entries, in place of any from the first one's index on.
func (l *Log) Put(entries ...*pb.Entry) {
	for _, e := range entries {
		for n := len(l.recent); n > 0 && l.recent[n-1].GetIndex() >= e.GetIndex(); n-- {
			l.recentBytes -= len(l.recent[n-1].GetData())
			l.recent = l.recent[:n-1]
		}
		l.recent = append(l.recent, e)
		l.recentBytes += len(e.GetData())
		link := l.observer.NoteEntry(PositionOf(e), e.GetData(), nil)
		l.index(PositionOf(e), l.queue(entryRecord(e, link)), e.GetData())
	}
}

// PutTenures queues a record of which processes run as the office's replicas.
func (l *Log) PutTenures(tenures []byte) { l.queue(tenuresRecord(tenures)) }

func tenuresRecord(tenures []byte) Record { return Record{Head: []byte{recordTenures}, Body: tenures} }

// WhenDurable has done called once every change so far is synced.
func (l *Log) WhenDurable(done func()) { l.waiting = append(l.waiting, done) }

// Waiting returns how many calls of [Log.WhenDurable] wait for the next write.
func (l *Log) Waiting() int { return len(l.waiting) }

// HasQueued reports whether any record waits for the next write.
func (l *Log) HasQueued() bool { return len(l.queued) > 0 }

// Writing reports whether a write is under way.
func (l *Log) Writing() bool { return l.writing }

// BeginWrite takes all that is queued. No other write may be under way, so all that comes in during a sync shares the next one.
//
// The caller runs write, which may be on another goroutine, and then finish, unless write has failed.
// If nothing was queued, write is nil.
func (l *Log) BeginWrite() (write func() error, finish func()) {
	records, waiting, start, end := l.queued, l.waiting, l.synced, l.end
	l.queued, l.waiting = nil, nil
	finish = func() {
		l.writing, l.synced = false, end
		for _, done := range waiting {
			done()
		}
	}
	if len(records) == 0 {
		return nil, finish
	}
	first := !l.started
	l.started, l.writing = true, true
	write = func() error {
		if first { // an earlier process's last write may never have reached the disk
			if err := l.file.Rewrite(l.marked, start); err != nil {
				return err
			}
		}
		err := l.file.WriteAndSync(start, records)
		if err == nil {
			l.landed.Store(end)
		}
		return err
	}
	return write, finish
}

// Release forgets the synced entries that are applied, or too many to keep.
func (l *Log) Release(applied uint64) {
	for len(l.recent) > 0 {
		e := l.recent[0]
		if l.places[e.GetIndex()-1].offset >= l.synced || e.GetIndex() > applied && l.recentBytes <= maxRecent {
			return
		}
		l.recentBytes -= len(e.GetData())
		l.recent[0] = nil
		l.recent = l.recent[1:]
	}
}

// Entries returns the entries from lo up to but not including hi, as many as
// fit in limit bytes, and at least one.
func (l *Log) Entries(lo, hi, limit uint64) ([]*pb.Entry, error) {
	var entries []*pb.Entry
	for index, size := lo, uint64(0); index < hi; index++ {
		e, err := l.Entry(index)
		if err != nil {
			return nil, err
		}
		if size += uint64(proto.Size(e)); size > limit && index > lo {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Entry returns one of the log's entries.
func (l *Log) Entry(index uint64) (*pb.Entry, error) {
	if len(l.recent) > 0 && index >= l.recent[0].GetIndex() {
		return l.recent[index-l.recent[0].GetIndex()], nil
	}
	return l.ReadAt(l.PlaceOf(index))
}

// An EntryPlace is where an entry's record lies in the file. Its data come last.
type EntryPlace struct {
	offset         int64
	size, dataSize int32
}

// PlaceOf returns the place of one of the log's entries.
func (l *Log) PlaceOf(index uint64) EntryPlace { return l.places[index-1] }

// ReadAt reads a synced entry. It touches nothing but the file, so any goroutine may call it, at any time.
func (l *Log) ReadAt(at EntryPlace) (*pb.Entry, error) {
	payload, err := l.file.Read(Place{at.offset, int64(at.size)})
	if err != nil {
		return nil, err
	}
	p, _, data := readEntry(int(payload[0]), wire.NewReader(payload[1:]))
	return NewEntry(p, data), nil
}

// PeekAt is ReadAt for a part of the entry's data. It cannot tell whether that is damaged.
func (l *Log) PeekAt(at EntryPlace, offset, size int) ([]byte, error) {
	if offset+size > int(at.dataSize) {
		return nil, l.file.Wrap(fmt.Errorf("the entry at byte %d has fewer than %d bytes", at.offset, offset+size))
	}
	part := make([]byte, size)
	_, err := l.file.file.ReadAt(part, at.offset+int64(at.size-at.dataSize)+int64(offset))
	return part, l.file.Wrap(err)
}
