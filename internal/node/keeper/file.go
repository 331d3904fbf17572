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
	// recordInterim is a memory that leaves the draft before it a draft.
	recordInterim = 4
)

// longDraft is the size in bytes from which a draft outlasts a new term and a restart. A shorter one is quickly sent again.
const longDraft = 256 << 10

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
// A refill's draft may take minutes to come, so the memories of that time are stored among its entries.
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
	resumes bool // long drafts stay, which releases before manifest 7 could not read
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
func loadFile(records *disklog.RecordFile, quota int64, plot *plot, resumes bool, first keeping.Memory) (*file, error) {
	f := &file{records: records, quota: quota, plot: plot, resumes: resumes, contents: contents{end: records.Start()}, doubtful: records.OpeningSize() > 0}
	sound, err := records.Skim(f.loadRecord)
	if err != nil {
		return nil, err
	}
	// A power cut tears only the last write, and nobody was answered from that. So a mark beyond it shows damage.
	laterMark, err := records.Find(mark, sound)
	if err != nil {
		return nil, err
	}
	isNew, isDamaged, synced := f.end == records.Start(), laterMark > 0, f.end
	if f.hasLongDraft() && !isNew && !isDamaged {
		synced = max(synced, f.lastMark)
	}
	f.endAt(synced)
	f.queuedAt, f.lastMark = f.tail, f.marked
	plot.written.Store(f.tail)
	if isNew {
		f.memory = first
	}
	f.memory.Known = f.memory.Known && !isDamaged
	switch f.synced = f.contents; {
	case isNew:
		f.queueInterim(f.memory)
	case isDamaged:
		// The damage is all that shows the loss, so it is cut off only once the memory says so too.
		offset := f.tail
		f.tail = records.OpeningSize()
		if err := f.moveMemoryTo(offset); err != nil {
			return f, err
		}
		f.queuedAt, f.lastMark, f.synced = f.tail, f.marked, f.contents
	default:
		return f, nil
	}
	return f, f.sync()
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
	case recordInterim:
		f.setMemory(keeping.ReadMemory(in))
	case recordMark:
		f.lastMark = at.Offset
	default:
		in.Fail("unknown kind %d", kind)
	}
	return in.Done()
}

// endAt forgets the draft's entries from an offset on.
func (c *contents) endAt(offset int64) {
	if n := slices.IndexFunc(c.draft, func(e stored) bool { return e.at.Offset >= offset }); n >= 0 {
		c.draft = slices.Clip(c.draft[:n])
	}
	c.tail = offset
}

func (f *file) hasLongDraft() bool {
	return f.resumes && len(f.draft) > 0 && f.tail-f.draft[0].at.Offset >= longDraft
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
	if offset := f.draft[n].at.Offset; offset >= f.end {
		f.endAt(offset)
	} else if err := f.moveMemoryTo(offset); err != nil {
		return errors.Join(disklog.ErrDamaged, err) // only loading it anew shows what the file now holds
	}
	f.queuedAt, f.lastMark, f.synced = f.tail, f.marked, f.contents
	f.plot.written.Store(f.tail)
	return f.records.Cut(f.tail)
}

// moveMemoryTo writes the memory over the entries from an offset on, since cutting them off takes its record too.
//
// A power cut in the middle must not pass for a file that never had this memory. So a mark goes to the
// file's end first, and an unsound record follows the new one. Until the rest is cut off, that reads as damage.
func (f *file) moveMemoryTo(offset int64) error {
	if err := f.records.WriteAndSync(f.tail, []disklog.Record{mark}); err != nil {
		return err
	}
	f.endAt(offset)
	f.queueInterim(f.memory)
	records := slices.Concat(f.queued, []disklog.Record{{}})
	f.queued = nil
	return f.records.WriteAndSync(offset, records)
}

// remember stores a memory. If the chain leads through its furthest note, the entries up to that are kept with it, and
// the rest of the draft goes. Otherwise a long draft stays, so that the next leader can go on with it.
func (f *file) remember(m keeping.Memory) error {
	var upTo uint64
	if Holds(f, m.Reached.Head) && !f.replacesEntriesOf(m.Reached.Term) {
		upTo = m.Reached.Index
	}
	switch keepsNoMore := upTo <= f.base(); {
	case keepsNoMore && m == f.memory:
		return nil
	case keepsNoMore && f.hasLongDraft():
		f.queueInterim(m)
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

// queueInterim stores a memory, and keeps no entry of the draft with it.
func (f *file) queueInterim(m keeping.Memory) {
	if len(f.draft) == 0 {
		f.queueMemory(m)
		return
	}
	f.queue(disklog.Record{Head: m.Append([]byte{recordInterim})})
	f.setMemory(m)
}

// setMemory takes note of a memory's record, which ends at the tail.
func (f *file) setMemory(m keeping.Memory) { f.memory, f.end, f.marked = m, f.tail, f.lastMark }

// keepDraft is setMemory for a record that makes kept entries of the draft.
func (f *file) keepDraft(m keeping.Memory) {
	if base := f.base(); base < uint64(len(f.kept)) {
		f.kept = slices.Clip(f.kept[:base]) // so that the synced contents stay as they are
	}
	f.kept, f.draft = append(f.kept, f.draft...), nil
	f.setMemory(m)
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
		if err := f.records.Cut(f.synced.tail); err != nil {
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
	f.synced.endAt(f.synced.end)
	f.contents, f.queued, f.queuedAt, f.lastMark, f.doubtful = f.synced, nil, f.synced.end, f.synced.marked, true
}
