package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"referendum/api"
)

// This file reads what no seal covers. One replica may hold it and another lack it, and one
// that is cut off goes on serving an old list.

// A replicated source has several copies of each office's data, as a remote.Client does.
type replicated interface {
	ReadEach(ctx context.Context, office int, read func(api.Reader) error) []error
}

// survey asks every copy, and returns the different sizes of what get has checked, the largest first.
// A source with one copy is not asked, and gives 0.
func survey[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int) (sizes []int) {
	m := measures[T]{get: get, size: size}
	if _, asked := w.askEach(ctx, w.source, office, m.take); !asked {
		return []int{0}
	}
	return m.largestFirst()
}

// askEach returns how many replicas answered, and notes those that did not. It does not ask a source with one copy.
func (w *walker) askEach(ctx context.Context, source Source, office int, read func(api.Reader) error) (answers int, asked bool) {
	copies, has := source.(replicated)
	if !has {
		return 0, false
	}
	for replica, err := range copies.ReadEach(ctx, office, read) {
		if isAnswer(err) {
			answers++
		}
		if api.Passing(err) && !w.excused(place{office, noReferendum}) {
			note := fmt.Sprintf("replica %s/%d did not answer, so a proof that it alone may hold was not seen", w.manifest.Offices[office].ID, replica)
			w.update(func(r *Report) { r.Notes = append(r.Notes, note) })
		}
	}
	return answers, true
}

// measures are the sizes of the copies of one list.
type measures[T any] struct {
	get  func(api.Reader) (T, error)
	size func(T) int

	mu    sync.Mutex
	sizes []int
}

func (m *measures[T]) take(r api.Reader) error {
	value, err := m.get(r)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.sizes = append(m.sizes, m.size(value))
	}
	return err
}

func (m *measures[T]) largestFirst() []int {
	slices.Sort(m.sizes)
	slices.Reverse(m.sizes)
	return slices.Compact(m.sizes)
}

// readFullest returns the copy that has the most in it.
func readFullest[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int) (T, error) {
	if sizes := survey(ctx, w, office, get, size); len(sizes) > 0 {
		return readSurveyed(ctx, w, office, get, size, sizes)
	}
	return read(ctx, w, office, get)
}

// readIfAny is readFullest for what an office need not have, or show. Its error is ErrNotFound unless a copy passes,
// or the archive's own is damaged.
func readIfAny[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int) (T, error) {
	return readAnyOf(ctx, w, office, get, size, survey(ctx, w, office, get, size))
}

func readAnyOf[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int, sizes []int) (none T, _ error) {
	if len(sizes) > 0 {
		return readSurveyed(ctx, w, office, get, size, sizes)
	}
	if m, copying := w.source.(*mirror); copying {
		return none, m.Archive.Read(ctx, office, func(r api.Reader) (err error) {
			_, err = get(r)
			return err
		})
	}
	return none, api.ErrNotFound
}

// readSurveyed reads the largest of a survey's lists that can still be had. A list is one replica's word,
// so to insist on the largest would let a liar fail the audit, or hide its peers' lists, by showing one just once.
func readSurveyed[T any](ctx context.Context, w *walker, office int, get func(api.Reader) (T, error), size func(T) int, sizes []int) (value T, err error) {
	for _, least := range sizes {
		if value, err = readAtLeast(ctx, w, office, get, size, least); err == nil {
			break
		}
	}
	if err == nil && size(value) < sizes[0] {
		note := fmt.Sprintf("a replica of %s showed a longer list and did not give it again, so a proof that it alone may hold was not seen", w.manifest.Offices[office].ID)
		w.update(func(r *Report) { r.Notes = append(r.Notes, note) })
	}
	return value, err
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
