package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/wire"
)

// Seating returns the roster's header and the hash of each join. It shows which
// joins a run seated, as a transcript does not.
//
// That matters because a voter deals shares to its neighbours' mail keys before
// it knows who is there. Twelve joins whose keys were opened in another run, before
// or after, would give its pad key to whoever holds the openings.
func (r *Roster) Seating() []byte {
	b := r.append(make([]byte, 0, 256+r.Size*len(merkle.Hash{})))
	for _, leaf := range r.tree.Level(0) {
		b = append(b, leaf[:]...)
	}
	return b
}

// CheckSeating returns the hashes in a seating, by place, if it is that of the run.
func CheckSeating(m *federation.Manifest, office int, run RunID, seating []byte) ([]merkle.Hash, error) {
	r := wire.NewReader(seating)
	header := readHeader(r)
	joins := make([]merkle.Hash, header.Size)
	for place := range joins {
		r.Fill(joins[place][:])
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a seating: %w", err)
	}
	if header.shape(m, office).run != run || merkle.New(joins).Root() != header.root {
		return nil, invalid("the seating is not that of the run")
	}
	return joins, nil
}
