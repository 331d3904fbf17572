package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"referendum/federation"
	"referendum/wire"
)

// The kinds of record in the log file.
const (
	recordState   = 1
	recordEntry   = 2
	recordMark    = 3 // all before it had been synced when it was written
	recordVouch   = 4 // an official says that the log up to here is not from a backup
	recordTenures = 5
	recordRest    = 6 // the process was stopped in good order
)

var mark = record{head: []byte{recordMark}}

// maxRecent is how many bytes of synced entries may wait in memory to be applied.
const maxRecent = 16 << 20

// logState is what a replica stores beside its entries. Raft's commit index is
// not in it: that is learnt again, from the saved effects and from the peers.
type logState struct {
	term, vote uint64
	whole      bool // false from a known loss of data until its repair
}

// A diskLog is the Raft log. Changes show in it at once, and reach the disk in
// order, many to a sync. The file only grows: an entry replaces those from its
// index on by being written after them.
type diskLog struct {
	file    *recordFile
	state   logState
	vouched bool // when the file was opened, its last record said so
	rested  bool // or this
	history history
	lists   lists
	tenures tenures // as last written
	places  []place // of the entry with index i, at i-1

	recent      []*pb.Entry // the last entries, at least all that are not synced
	recentBytes int

	end     int64 // of the file, once all that is queued is written
	synced  int64 // how far this process has read or synced it
	marked  int64 // where the last mark was when the file was opened
	started bool  // this process has begun its first write
	queued  []record
	waiting []func() // to call once all that is queued is durable
	writing bool
	landed  atomic.Int64 // the end of the last write that is over, which no turn may have heard of yet
}

func openFiles(disk Disk, m *federation.Manifest, id federation.ReplicaID) (*diskLog, *effectFile, error) {
	if !m.HasReplica(id) {
		return nil, nil, fmt.Errorf("the manifest has no replica %d of office %d", id.Replica, id.Office)
	}
	log, err := openRecords(disk, LogFile, m, id)
	if err != nil {
		return nil, nil, err
	}
	effects, err := openRecords(disk, EffectsFile, m, id)
	if err != nil {
		return nil, nil, errors.Join(err, log.close())
	}
	return &diskLog{file: log, end: log.label.size(), tenures: make(tenures, len(m.Offices[id.Office].Replicas))}, &effectFile{file: effects}, nil
}

func stateRecord(s logState) record {
	return record{head: wire.AppendBool(wire.AppendU64(wire.AppendU64([]byte{recordState}, s.term), s.vote), s.whole)}
}

func entryRecord(e *pb.Entry) record {
	return record{head: appendPosition([]byte{recordEntry}, positionOf(e)), body: e.GetData()}
}

func positionOf(e *pb.Entry) position { return position{term: e.GetTerm(), index: e.GetIndex()} }

func newEntry(p position, data []byte) *pb.Entry {
	return &pb.Entry{Term: &p.term, Index: &p.index, Data: data}
}

// load reads the log, and finds out whether it is known to have lost anything.
func (l *diskLog) load(effects *effectFile) error {
	if err := l.scan(); err != nil {
		return l.file.wrap(err)
	}
	if l.end >= l.file.size {
		return nil
	}
	// A torn write and a damaged record look alike, and recovery makes up for
	// either. But an entry is applied only once it is synced, so one that has an
	// effect and is gone was lost for certain.
	applied, err := effects.last()
	if applied.index > 0 && !l.history.holds(applied) {
		l.state.whole = false
	}
	return err
}

// isDamaged reports whether the log goes on behind its first unsound record. A power cut tears
// only the last write, so no later one can have left its mark there.
func (l *diskLog) isDamaged() bool {
	in := bufio.NewReader(io.NewSectionReader(l.file.file, l.end, max(0, l.file.size-l.end)))
	for offset := l.end; ; offset++ {
		b, err := in.Peek(int(mark.size()))
		if err != nil {
			return !errors.Is(err, io.EOF)
		}
		if binary.BigEndian.Uint32(b) == 1 && b[frameSize] == recordMark && binary.BigEndian.Uint32(b[4:]) == mark.checksum(offset) {
			return true
		}
		_, _ = in.Discard(1) // it has just been peeked at
	}
}

func (l *diskLog) scan() (err error) {
	s := l.file.scan()
	var payload []byte
	for {
		l.end, l.synced = s.offset, s.offset
		if payload, err = s.next(payload); payload == nil {
			return err
		}
		if err := l.loadRecord(payload, place{offset: l.end, size: s.offset - l.end}); err != nil {
			return fmt.Errorf("the record at byte %d: %w", l.end, err)
		}
	}
}

func (l *diskLog) loadRecord(payload []byte, at place) error {
	r := wire.NewReader(payload)
	kind := r.U8()
	l.vouched, l.rested = kind == recordVouch, kind == recordRest
	switch kind {
	case recordVouch, recordRest:
		return r.Done()
	case recordState:
		l.state = logState{term: r.U64(), vote: r.U64(), whole: r.Bool()}
		return r.Done()
	case recordTenures:
		l.tenures = readTenures(r, len(l.tenures))
		return r.Done()
	case recordMark:
		l.marked = at.offset
		return r.Done()
	case recordEntry:
		if p := readPosition(r); r.Err() == nil && l.history.admits(p) {
			l.index(p, at, r.Rest())
		} else {
			r.Fail("an entry is out of order")
		}
	default:
		r.Fail("unknown kind %d", kind)
	}
	return r.Err()
}

func (l *diskLog) index(p position, at place, data []byte) {
	l.history, l.lists = l.history.put(p), l.lists.put(p.index, data)
	l.places = append(l.places[:p.index-1], at)
}

// queue adds a record to the next write. A write starts only after the one
// before is synced, so each begins with a mark, except a process's first.
func (l *diskLog) queue(rec record) place {
	if l.started && len(l.queued) == 0 {
		l.queued = append(l.queued, mark)
		l.end += mark.size()
	}
	at := place{offset: l.end, size: rec.size()}
	l.queued = append(l.queued, rec)
	l.end += at.size
	return at
}

func (l *diskLog) setState(s logState) {
	l.state = s
	l.queue(stateRecord(s))
}

// put appends consecutive entries, in place of any from the first one's index on.
func (l *diskLog) put(entries ...*pb.Entry) {
	for _, e := range entries {
		for n := len(l.recent); n > 0 && l.recent[n-1].GetIndex() >= e.GetIndex(); n-- {
			l.recentBytes -= len(l.recent[n-1].GetData())
			l.recent = l.recent[:n-1]
		}
		l.recent = append(l.recent, e)
		l.recentBytes += len(e.GetData())
		l.index(positionOf(e), l.queue(entryRecord(e)), e.GetData())
	}
}

// whenDurable has done called once every change so far is synced.
func (l *diskLog) whenDurable(done func()) { l.waiting = append(l.waiting, done) }

// writeLog starts to write what is queued. One write is under way at a time, so
// all that comes in during a sync shares the next one.
func (r *Replica) writeLog() {
	l := r.log
	if l.writing {
		return
	}
	records, waiting, start, end := l.queued, l.waiting, l.synced, l.end
	l.queued, l.waiting = nil, nil
	finish := func() {
		l.writing, l.synced = false, end
		for _, done := range waiting {
			done()
		}
	}
	if len(records) == 0 {
		finish()
		return
	}
	first, began := !l.started, r.host.Now()
	l.started, l.writing = true, true
	r.watchWrite()
	r.work(func() error {
		if first { // an earlier process's last write may never have reached the disk
			if err := l.file.rewrite(l.marked, start); err != nil {
				return err
			}
		}
		err := l.file.writeAndSync(start, records)
		if err == nil {
			l.landed.Store(end)
		}
		return err
	}, func() {
		r.took(Sync, began)
		r.wrote()
		finish()
	})
}

// release forgets the synced entries that are applied, or too many to keep.
func (l *diskLog) release(applied uint64) {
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

// entries returns the entries from lo up to but not including hi, as many as
// fit in limit bytes, and at least one.
func (l *diskLog) entries(lo, hi, limit uint64) ([]*pb.Entry, error) {
	var entries []*pb.Entry
	for index, size := lo, uint64(0); index < hi; index++ {
		e, err := l.entry(index)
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

func (l *diskLog) entry(index uint64) (*pb.Entry, error) {
	if len(l.recent) > 0 && index >= l.recent[0].GetIndex() {
		return l.recent[index-l.recent[0].GetIndex()], nil
	}
	return l.readAt(l.places[index-1])
}

// readAt touches nothing but the file, so it is safe outside a turn.
func (l *diskLog) readAt(at place) (*pb.Entry, error) {
	payload, err := l.file.read(at)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(payload[1:])
	return newEntry(readPosition(r), r.Rest()), nil
}
