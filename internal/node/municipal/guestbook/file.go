package guestbook

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"slices"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/wire"
)

// File is the name of a [Book] on a replica's disk. The README of package replica gives its format.
const File = "joins"

const version, recordSize = 1, 1 + 4 + federation.RequestSize + 8 + 4

// A file is a row of slots of one size, so a torn record costs no other. A slot is used again once the
// log has its join, so the file is only as large as the most joins that the book has held at once.
type file struct {
	host host.Host
	disk disklog.File
	seed uint32 // of the checksums. It keeps out the records of another vote

	slots int
	free  []int

	writing, next *batch         // each is nil if there is none
	unsaved       map[int][]byte // the records of the last write, if that has failed. The next takes them along
	failed        func()         // is called after each write that has failed
}

// A batch is the records that share a sync.
type batch struct {
	records map[int][]byte // by slot
	waiting []func()
}

func (f *file) encode(w record) []byte {
	b := appendRecord(append(make([]byte, 0, recordSize), version), w)
	return wire.AppendU32(b, int(crc32.Update(f.seed, crc32.IEEETable, b)>>1))
}

func (f *file) parse(stored []byte) (w record, isSound bool) {
	r := wire.NewReader(stored)
	r.Version(version)
	w = readRecord(r)
	return w, r.Err() == nil && bytes.Equal(f.encode(w), stored)
}

// read passes on each sound record.
func (f *file) read(found func(slot int, w record)) error {
	size, err := f.disk.Size()
	if err != nil || size == 0 {
		return err
	}
	b, err := io.ReadAll(io.NewSectionReader(f.disk, 0, size))
	for stored := range slices.Chunk(b, recordSize) {
		if w, isSound := f.parse(stored); isSound {
			found(f.slots, w)
		} else {
			f.release(f.slots)
		}
		f.slots++
	}
	return err
}

// add queues a record for the next write.
func (f *file) add(w record) (slot int) {
	if last := len(f.free) - 1; last >= 0 {
		slot, f.free = f.free[last], f.free[:last]
	} else {
		slot, f.slots = f.slots, f.slots+1
	}
	if f.next == nil {
		f.next = &batch{records: map[int][]byte{}}
	}
	f.next.records[slot] = f.encode(w)
	return slot
}

// release gives a slot up. Its record may stay, since a join that the log has is ignored when it is read.
func (f *file) release(slot int) { f.free = append(f.free, slot) }

// afterSync calls fn once all records that have been added are on the disk, and never if their write fails.
func (f *file) afterSync(fn func()) {
	switch {
	case f.next != nil:
		f.next.waiting = append(f.next.waiting, fn)
	case f.writing != nil:
		f.writing.waiting = append(f.writing.waiting, fn)
	case f.unsaved != nil:
		f.next = &batch{records: map[int][]byte{}, waiting: []func(){fn}}
		f.write()
	default:
		fn()
	}
}

func (f *file) write() {
	if f.writing != nil || f.next == nil {
		return
	}
	b := f.next
	f.writing, f.next = b, nil
	if f.unsaved != nil {
		maps.Copy(f.unsaved, b.records)
		b.records = f.unsaved
	}
	var err error
	f.host.Work(func() { err = f.put(b.records) }, func() {
		if err != nil && f.unsaved == nil && !errors.Is(err, os.ErrClosed) {
			f.host.Log().Warn("cannot write joins to the guestbook", "error", err)
		}
		if f.writing, f.unsaved = nil, nil; err != nil {
			f.unsaved, b.waiting = b.records, nil
			f.failed()
		}
		f.write()
		for _, fn := range b.waiting {
			fn()
		}
	})
}

func (f *file) put(records map[int][]byte) error {
	for _, slot := range slices.Sorted(maps.Keys(records)) {
		if _, err := f.disk.WriteAt(records[slot], int64(slot)*recordSize); err != nil {
			return err
		}
	}
	return f.disk.Sync()
}
