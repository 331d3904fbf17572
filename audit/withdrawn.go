package audit

import (
	"context"
	"slices"

	"referendum/api"
	"referendum/api/remote"
	"referendum/record"
)

// WasWithdrawn reports whether a source shows that the vote with some total was withdrawn in any town. A total does not name
// a failed town whose word came late, so it also reads the district's returns, and each such town's own seal if there is one.
func WasWithdrawn(ctx context.Context, source Source, total *record.Seal) (bool, error) {
	w := &walker{source: source, manifest: source.Manifest()}
	failed := total.MayHaveWithdrawn(w.manifest)
	if total.Withdrawn > 0 || len(failed) == 0 || !record.TakesReturns(w.manifest) {
		return total.Withdrawn > 0, nil
	}
	book, err := w.readBook(ctx, place{total.Office, total.Referendum})
	if err != nil {
		return false, err
	}
	return book.Canvass().Knowing(w.manifest, total).Withdrawn > 0 || slices.ContainsFunc(failed, func(town int) bool {
		late, err := read(remote.WithoutPatience(ctx), w, town, func(r api.Reader) (*record.SignedSeal, error) { return r.Seal(total.Referendum) })
		return err == nil && late.Withdrawn > 0 // a failed town owes no seal
	}), nil
}
