package api

import (
	"context"

	"referendum/federation"
)

// A Source holds what the offices published.
type Source interface {
	Manifest() *federation.Manifest
	// Read calls read with a Reader of each copy of an office's data in turn,
	// until one succeeds. It may come back to a copy.
	Read(ctx context.Context, office int, read func(Reader) error) error
}

// Search calls look as [Source.Read] would, until one replica has what it looks for, or a majority
// lack it. Otherwise it fails. A replica that is cut off from its peers goes on serving what it
// had, so its word alone says nothing of the office, however often it is asked.
func Search(ctx context.Context, source Source, office int, look func(Reader) (found bool, _ error)) error {
	lacking := map[int]bool{}
	return source.Read(ctx, office, func(r Reader) error {
		found, err := look(r)
		if found || err != nil {
			return err
		}
		if lacking[r.Replica] = true; len(lacking) < source.Manifest().Offices[office].Majority() {
			return ErrNotFound
		}
		return nil
	})
}
