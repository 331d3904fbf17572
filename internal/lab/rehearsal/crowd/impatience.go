package crowd

import (
	"context"
	"errors"
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/voter"
)

var errGaveUp = errors.New("the voter has given up")

// beImpatient has a voter ask to lodge once their patience has run out, and leave as soon as
// their ballots are held. The context ends when they give up, which is after twice that time.
func (d *device) beImpatient(ctx context.Context) (_ context.Context, release func()) {
	tired, stop := context.WithDeadline(ctx, d.clock.At(d.record.Arrival+d.Patience))
	d.config.StopWaiting, d.config.Stay = tired.Done(), false
	staying, leave := context.WithDeadlineCause(ctx, d.clock.At(d.record.Arrival+2*d.Patience), errGaveUp)
	return staying, func() {
		stop()
		leave()
	}
}

// whyLeft says how an impatient voter has left without all their receipts, if they have.
func (d *device) whyLeft(ctx context.Context, results []voter.Result, err error) string {
	isHeld := func(r voter.Result) bool { return r.State == voter.Held }
	switch {
	case err != nil && errors.Is(context.Cause(ctx), errGaveUp):
		return history.GaveUp
	case err == nil && !d.config.Stay && slices.ContainsFunc(results, isHeld):
		return history.LeftHeld
	}
	return ""
}
