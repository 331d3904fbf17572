package audit

import (
	"context"
	"fmt"
	"sync"

	"referendum/api"
)

// This file reads what no seal covers. One replica may hold it and another lack it, and one
// that is cut off goes on serving an old list.

// A replicated source has several copies of each office's data, as a remote.Client does.
type replicated interface {
	ReadEach(ctx context.Context, office int, read func(api.Reader) error) []error
}

// survey asks every copy, and returns the largest size of what get has checked, or -1 if no copy passed.
// A source with one copy is not asked, and gives 0.
func survey[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int) int {
	source, has := w.source.(replicated)
	if !has {
		return 0
	}
	var mu sync.Mutex
	most := -1
	errs := source.ReadEach(ctx, office, func(r api.Reader) error {
		value, err := get(r)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			most = max(most, size(value))
		}
		return err
	})
	for replica, err := range errs {
		if api.Passing(err) && !w.excused(place{office, noReferendum}) {
			note := fmt.Sprintf("replica %s/%d did not answer, so a proof that it alone may hold was not seen", w.manifest.Offices[office].ID, replica)
			w.update(func(r *Report) { r.Notes = append(r.Notes, note) })
		}
	}
	return most
}

// readFullest returns the copy that has the most in it.
func readFullest[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int) (T, error) {
	return readAtLeast(ctx, w, office, get, size, survey(ctx, w, office, get, size))
}

// readIfAny is readFullest for what an office need not have, or show. Its error is ErrNotFound unless a copy passes,
// or the archive's own is damaged.
func readIfAny[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int) (none T, _ error) {
	if most := survey(ctx, w, office, get, size); most >= 0 {
		return readAtLeast(ctx, w, office, get, size, most)
	}
	if m, copying := w.source.(*mirror); copying {
		return none, m.Archive.Read(ctx, office, func(r api.Reader) (err error) {
			_, err = get(r)
			return err
		})
	}
	return none, api.ErrNotFound
}

func readAtLeast[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int, least int) (T, error) {
	return read(ctx, w, office, func(r api.Reader) (T, error) {
		value, err := get(r)
		if err == nil && size(value) < least {
			err = fmt.Errorf("%w: another replica has more", api.ErrNotFound)
		}
		return value, err
	})
}
