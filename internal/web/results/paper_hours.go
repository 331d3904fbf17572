package results

import (
	"context"
	"slices"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
)

// No seal shows that a town's paper polls were extended, and the order may have come after its sealed log.
// So the last such order is read with the town's other late orders.

// paperReason returns the reason that officials gave for keeping a town's paper polls open until a time, if it can be read.
func (l live) paperReason(ctx context.Context, office int, e record.Extension) (reason string) {
	_ = l.Read(remote.WithoutPatience(ctx), office, func(r api.Reader) error { // the time is shown without it
		order, err := r.Extension(office, e.Referendum)
		if err == nil && order.Extend.Closes.Equal(e.Closes) {
			reason = order.Extend.Reason
		}
		return err
	})
	return reason
}

// sealedPaperExtension returns the last extension of the paper polls in a town's sealed log, or the zero value.
func sealedPaperExtension(r api.Reader, referendum int) (record.Extension, error) {
	if r.Manifest.Version < federation.LineageVersion || !record.MayHaveLateOrders(r.Manifest, referendum) {
		return record.Extension{}, nil
	}
	seal, err := r.Seal(referendum)
	if err != nil {
		return record.Extension{}, err
	}
	extensions, err := r.Extensions(seal.Seal)
	for _, e := range slices.Backward(extensions) {
		if e.Paper {
			return e, err
		}
	}
	return record.Extension{}, err
}

// notePaperHours adds the extension of a town's paper polls, if it has one, to those of its online polls.
func (a *Area) notePaperHours(e record.Extension) {
	if e.Paper {
		a.Extensions = append(slices.Clip(a.Extensions), Extension{Closes: e.Closes, Reason: e.Reason, Paper: true})
	}
}

// Key names the text that introduces the extension's time.
func (e Extension) Key() string { return either(e.Paper, "extension.paper", "extension.until") }
