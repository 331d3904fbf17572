package keeper

import (
	"errors"
	"fmt"
	"slices"

	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/wire"
)

// The kinds of record in a copy's file.
const (
	recordEntry  = 1
	recordMemory = 2 // the entries before it are kept
	recordMark   = 3 // all before it had been synced when it was written
)

var mark = disklog.Record{Head: []byte{recordMark}}

var errFull = errors.New("it has reached its quota")

// isFull reports whether an error says that a copy is sound, and may not grow.
func isFull(err error) bool { return errors.Is(err, errFull) || errors.Is(err, errNoRoom) }

// FileName returns the name of the file with the copy of an office's log.
func FileName(office int) string { return fmt.Sprint("copy-", office) }

// A stored is one entry in the file.
type stored struct {
	head chain.Head
	at   disklog.Place
}

// contents is what the file holds.
//
// Any one replica of the office can send entries, so they replace nothing until a majority's note covers them.
// Until then they are a draft. It lies at the file's end, where it can be cut off again without using up the quota.
type contents struct {
	memory keeping.Memory
	kept   []stored
	end    int64 // of the last record of a memory
	marked int64 // where the last mark before that lies

	draft []stored // it follows one of the kept entries, which need not be the last
	tail  int64    // the end of all records
}

// A file is the copy of one office's log on the disk. One goroutine at a time may use it.
// It is a [Chain], which runs through the draft.
type file struct {
	records *disklog.RecordFile
	quota   int64
	plot    *plot
	contents

	synced   contents // as of the last sync
	queued   []disklog.Record
	queuedAt int64
	lastMark int64
	// doubtful says that the last write may be readable and not on the disk, and that rubbish may follow it.
	// That is so after a failure, and after another process.
	doubtful bool
}

// loadFile reads a copy up to its first unsound record. One that has no memory yet starts with the given one.
func loadFile(records *disklog.RecordFile, quota int64, plot *plot, first keeping.Memory) (*file, error) {
	f := &file{records: records, quota: quota, plot: plot, contents: contents{end: records.Start()}, doubtful: records.OpeningSize() > 0}
	sound, err := records.Skim(f.loadRecord)
	if err != nil {
		return nil, err
	}
	// A power cut tears only the last write, and nobody was answered from that. So a mark beyond it shows damage.
	laterMark, err := records.Find(mark, sound)
	if err != nil {
		return nil, err
	}
	f.draft, f.tail, f.queuedAt, f.lastMark = nil, f.end, f.end, f.marked
	plot.written.Store(f.end)
	isNew, isDamaged := f.end == records.Start(), laterMark > 0
	if isNew {
		f.memory = first
	}
	f.memory.Known = f.memory.Known && !isDamaged
	if f.synced = f.contents; isNew || isDamaged {
		f.queueMemory(f.memory)
		err = f.sync()
	}
	return f, err
}

func (f *file) loadRecord(payload []byte, at disklog.Place) error {
	f.tail = at.Offset + at.Size
	in := wire.NewReader(payload)
	switch kind := in.U8(); kind {
	case recordEntry:
		head, _ := chain.ReadHead(in), in.Rest()
		beginsDraft := len(f.draft) == 0 && head.Index > 0 && head.Index <= f.Len()
		if head.Index != f.Len()+1 && !beginsDraft {
			in.Fail("an entry is out of order")
		}
		f.draft = append(f.draft, stored{head, at})
	case recordMemory:
		f.keepDraft(keeping.ReadMemory(in))
	case recordMark:
		f.lastMark = at.Offset
	default:
		in.Fail("unknown kind %d", kind)
	}
	return in.Done()
}

// base returns the index of the kept entry that the draft follows.
func (f *file) base() uint64 {
	if len(f.draft) == 0 {
		return uint64(len(f.kept))
	}
	return f.draft[0].head.Index - 1
}

// Len implements [Chain].
func (f *file) Len() uint64 { return f.base() + uint64(len(f.draft)) }

func (f *file) entry(index uint64) stored {
	switch base := f.base(); {
	case index == 0:
		return stored{}
	case index <= base:
		return f.kept[index-1]
	default:
		return f.draft[index-1-base]
	}
}

// Head implements [Chain].
func (f *file) Head(index uint64) chain.Head { return f.entry(index).head }

// Sealed implements [Chain], for an entry that is synced.
func (f *file) Sealed(index uint64) (Sealed, error) {
	payload, err := f.records.Read(f.entry(index).at)
	if err != nil {
		return Sealed{}, err
	}
	in := wire.NewReader(payload[1:])
	return Sealed{Term: chain.ReadHead(in).Term, Bytes: in.Rest()}, nil
}

// withoutDraft returns the chain of the kept entries.
func (f *file) withoutDraft() Chain {
	return &file{records: f.records, contents: contents{kept: f.kept}}
}

// replacesEntriesOf reports whether the draft parts from the kept entries, of which the last is of the given term.
func (f *file) replacesEntriesOf(term uint64) bool {
	return f.base() < uint64(len(f.kept)) && f.kept[len(f.kept)-1].head.Term == term
}

// extend makes the chain lead through a piece, which follows one of its heads. A draft that goes further stays.
func (f *file) extend(piece Piece) error {
	head := piece.After
	for _, e := range piece.Entries {
		if head = chain.Next(head, e.Term, e.Bytes); Holds(f, head) {
			continue
		}
		if err := f.cutDraft(head.Index - 1); err != nil {
			return err
		}
		if Holds(f, head) { // the draft had hidden it
			continue
		}
		record := disklog.Record{Head: head.Append([]byte{recordEntry}), Body: e.Bytes}
		if f.tail+record.Size() > f.quota {
			return errFull
		}
		if err := f.plot.admitEntries(f.tail + record.Size()); err != nil {
			return err
		}
		f.draft = append(f.draft, stored{head, f.queue(record)})
	}
	return nil
}

// cutDraft drops the draft's entries beyond an index.
func (f *file) cutDraft(index uint64) error {
	n := max(index, f.base()) - f.base()
	if n >= uint64(len(f.draft)) {
		return nil
	}
	if err := f.sync(); err != nil {
		return err
	}
	f.tail, f.draft = f.draft[n].at.Offset, slices.Clip(f.draft[:n])
	f.queuedAt, f.lastMark, f.synced = f.tail, f.marked, f.contents
	f.plot.written.Store(f.tail)
	return f.records.Cut(f.tail)
}

// remember stores a memory. If the chain leads through its furthest note, the entries up to that are kept with it.
// The rest of the draft goes, or it would lie before this record for ever.
func (f *file) remember(m keeping.Memory) error {
	var upTo uint64
	if Holds(f, m.Reached.Head) && !f.replacesEntriesOf(m.Reached.Term) {
		upTo = m.Reached.Index
	}
	if m == f.memory && upTo <= f.base() {
		return nil
	}
	if err := f.cutDraft(upTo); err != nil {
		return err
	}
	f.queueMemory(m)
	return nil
}

func (f *file) queueMemory(m keeping.Memory) {
	f.queue(disklog.Record{Head: m.Append([]byte{recordMemory})})
	f.keepDraft(m)
}

// keepDraft takes note of a memory's record, which ends at the tail.
func (f *file) keepDraft(m keeping.Memory) {
	if base := f.base(); base < uint64(len(f.kept)) {
		f.kept = slices.Clip(f.kept[:base]) // so that the synced contents stay as they are
	}
	f.contents = contents{memory: m, kept: append(f.kept, f.draft...), end: f.tail, marked: f.lastMark, tail: f.tail}
}

// queue adds a record to the next write, which begins with a mark unless it is the file's first.
func (f *file) queue(record disklog.Record) disklog.Place {
	if len(f.queued) == 0 && f.tail > f.records.Start() {
		f.queued, f.lastMark = append(f.queued, mark), f.tail
		f.tail += mark.Size()
	}
	at := disklog.Place{Offset: f.tail, Size: record.Size()}
	f.queued = append(f.queued, record)
	f.tail += at.Size
	return at
}

// sync makes the contents durable.
func (f *file) sync() error {
	if f.doubtful {
		if err := f.records.Rewrite(f.synced.marked, f.synced.end); err != nil {
			return err
		}
		if err := f.records.Cut(f.synced.end); err != nil {
			return err
		}
		f.doubtful = false
	}
	if len(f.queued) > 0 {
		if err := f.plot.admitNotes(f.tail); err != nil {
			return err
		}
		if err := f.records.WriteAndSync(f.queuedAt, f.queued); err != nil {
			return err
		}
	}
	f.plot.written.Store(f.tail)
	f.queued, f.queuedAt, f.synced = nil, f.tail, f.contents
	return nil
}

// rollBack goes back to the last memory that was synced, after a failure. Nobody has been told of a later one.
func (f *file) rollBack() {
	f.synced.draft, f.synced.tail = nil, f.synced.end
	f.contents, f.queued, f.queuedAt, f.lastMark, f.doubtful = f.synced, nil, f.synced.end, f.synced.marked, true
}
