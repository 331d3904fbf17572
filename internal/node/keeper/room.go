package keeper

import (
	"errors"
	"sync"
	"sync/atomic"

	"referendum/federation"
	"referendum/internal/node/disklog"
)

// roomStep is how far a copy may grow before the disk is measured again.
const roomStep = 256 << 10

// firstNotes is what a copy's notes may take however short the disk is of what its own office may need. A keeper
// that can write none is silent, and no office starts for the first time without a word from each keeper.
const firstNotes = 64 << 10

var errNoRoom = errors.New("the rest of the disk is kept for this office's own log and its other copies")

// A room shares one disk between a replica's own office and the copies that it keeps. The quotas cannot do that: each
// allows for the worst of every voter, so together they can exceed the disk. The own office comes first, since a write
// to its log that fails stops the replica, while an office whose copy is refused has other keepers.
type room struct {
	disk    disklog.Disk
	ownNeed func() int64 // what the own office has yet to write, if its vote goes as expected

	mu    sync.Mutex
	plots []*plot
}

// A plot is one copy's part of the room.
type plot struct {
	room     *room
	expected int64        // the size of its office's log if nobody cheats
	written  atomic.Int64 // its file's size, as of the last sync
	// The file may grow so far with entries, and so far with notes. Only the copy's own work changes them, under the room's lock.
	entriesUpTo, notesUpTo int64
}

// admitEntries returns an error unless entries may take the file to a size.
func (p *plot) admitEntries(size int64) error {
	return p.grow(&p.entriesUpTo, size, federation.SpareRoom)
}

// admitNotes is for any write. Notes may use some of the spare room, so that an office
// whose entries are refused can still elect a leader, and go on with its other keepers.
func (p *plot) admitNotes(size int64) error {
	if size <= max(p.entriesUpTo, firstNotes) {
		return nil
	}
	return p.grow(&p.notesUpTo, size, federation.SpareRoom*3/4)
}

// grow moves a limit beyond a size, if that leaves the others their due and some spare bytes.
func (p *plot) grow(limit *int64, size, spare int64) error {
	if size <= *limit {
		return nil
	}
	p.room.mu.Lock()
	defer p.room.mu.Unlock()
	wanted := size + roomStep
	// What the others write between these two steps counts twice, which errs on the safe side.
	needed := wanted - p.written.Load() + p.dueToOthers(wanted) + spare
	free, err := p.room.disk.Free()
	if err != nil {
		return err
	}
	if free < needed {
		return errNoRoom
	}
	*limit = wanted
	return nil
}

// dueToOthers returns how many bytes must stay free if this copy is to have a size.
//
// A copy that is longer than expected may be a liar's. It must leave the other copies their expected sizes,
// and as much as all copies have beyond theirs. So half of any surplus stays with the own office, whose voters may cheat too.
func (p *plot) dueToOthers(size int64) int64 {
	due, isLong := p.room.ownNeed(), size > p.expected
	if isLong {
		due += size - p.expected
	}
	for _, other := range p.room.plots {
		if other == p {
			continue
		}
		written := other.written.Load()
		promised := max(written, other.entriesUpTo, other.notesUpTo)
		due += promised - written
		if isLong {
			lacking, surplus := max(0, other.expected-promised), max(0, promised-other.expected)
			due += lacking + surplus
		}
	}
	return due
}
