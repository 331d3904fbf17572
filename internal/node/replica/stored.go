package replica

import (
	"fmt"

	"referendum/internal/node/disklog"
)

// Stored is an applied entry's data on the disk. It may be read at any time, outside any turn.
// If a read fails or finds damage, the replica stops at its next turn, and repairs itself when started again.
// If one hangs, the replica steps aside.
type Stored interface {
	// Read returns all the data, once it has checked their checksum.
	Read() ([]byte, error)
	// Peek returns a part of the data, unchecked. A caller who finds that false calls Read.
	Peek(offset, size int) ([]byte, error)
}

type stored struct {
	replica *Replica
	at      disklog.EntryPlace
}

func (r *Replica) stored(index uint64) Stored { return &stored{r, r.log.PlaceOf(index)} }

func (s *stored) Read() ([]byte, error) {
	defer s.replica.reads.begin()()
	e, err := s.replica.log.ReadAt(s.at)
	return e.GetData(), s.report(err)
}

func (s *stored) Peek(offset, size int) ([]byte, error) {
	defer s.replica.reads.begin()()
	part, err := s.replica.log.PeekAt(s.at, offset, size)
	return part, s.report(err)
}

func (s *stored) report(err error) error {
	if err != nil {
		s.replica.readErr.Store(&err)
	}
	return err
}

// Entry returns [Stored.Read] of the applied entry with some index.
func (r *Replica) Entry(index uint64) func() ([]byte, error) {
	if index == 0 || index > r.applied {
		return func() ([]byte, error) { return nil, fmt.Errorf("entry %d is not applied", index) }
	}
	return r.stored(index).Read
}
