package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/api/remote"
)

// Returns, certificates, notices, late orders and replacements of officials come after the seal. A replica that
// was cut off goes on serving what it had, and an earlier download has what was there then. So only what a
// majority of an office's replicas show now is its latest. Without their word it is unknown, and never empty.

var errNoMajority = fmt.Errorf("%w: no majority of its replicas answered, so its latest returns, notices and orders are not known", api.ErrUnreachable)

// surveyLatest is survey for such a list. It fails unless a majority have shown theirs, or said that they have none.
func surveyLatest[T any](ctx context.Context, w *walker, source Source, office int, get func(api.Reader) (T, error), size func(T) int) (sizes []int, _ error) {
	m := measures[T]{get: get, size: size}
	answers, asked := w.askEach(ctx, source, office, m.take)
	switch copies, copying := source.(*mirror); {
	case !asked:
		return []int{0}, nil
	case copying:
		source = copies.from
	}
	if _, running := source.(replicated); !running || answers >= w.manifest.Offices[office].Majority() {
		return m.largestFirst(), nil
	}
	if _, waited := w.silent.Load(office); waited || w.excused(place{office, noReferendum}) {
		ctx = remote.WithoutPatience(ctx)
	}
	if api.Search(ctx, source, office, func(r api.Reader) (found bool, err error) {
		if err = m.take(r); isAnswer(err) {
			return false, nil
		}
		return false, err
	}) != nil {
		w.silent.Store(office, nil)
		return m.largestFirst(), errNoMajority
	}
	return m.largestFirst(), nil
}

func isAnswer(err error) bool { return err == nil || errors.Is(err, api.ErrNotFound) }

// readLatest is readIfAny for such a list. A download keeps even what a minority shows, since that can only add to what it has.
func readLatest[T any](ctx context.Context, w *walker, at place, get func(api.Reader) (T, error), size func(T) int) (T, error) {
	sizes, unknown := surveyLatest(ctx, w, w.source, at.office, get, size)
	if unknown != nil {
		ctx = remote.WithoutPatience(ctx)
		w.notRenewed(at)
	}
	value, err := readAnyOf(ctx, w, at.office, get, size, sizes)
	if err != nil {
		return value, err
	}
	return value, unknown
}

// notRenewed keeps a download from passing for whole. An audit of the archive could not tell that a list in it is old.
func (w *walker) notRenewed(at place) {
	if w.isDownload() && w.owesData(at) {
		w.unrenewed.Store(at.office, nil)
	}
}

// reportUnrenewed names each such office, unless a finding says already that it could not be reached.
func (w *walker) reportUnrenewed() {
	for office := range w.unrenewed.Range {
		id := w.manifest.Offices[office.(int)].ID
		if !slices.ContainsFunc(w.report.Findings, func(f Finding) bool { return f.Kind == Unreachable && f.Office == id }) {
			w.fail(place{office.(int), noReferendum}, errNoMajority)
		}
	}
}
