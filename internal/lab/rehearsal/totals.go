package rehearsal

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/report"
	"referendum/record"
)

// awaitTotals watches every district until it has its total, and calls
// published with each. It also notes when the parent offices that this machine
// audits have sealed, which tells what a total had to wait for.
func (r *run) awaitTotals(ctx context.Context, published func(*record.SignedSeal)) {
	var parents, districts sync.WaitGroup
	defer parents.Wait()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for office := range r.Manifest.Offices {
		for _, referendum := range r.Manifest.Offices[office].Referenda {
			if r.Manifest.Referenda[referendum].District == office {
				districts.Go(func() { r.awaitTotal(watching, referendum, published) })
			} else if !r.Manifest.Offices[office].Municipal() && r.Plan.Auditor(office) == r.Machine {
				parents.Go(func() { r.awaitSeal(watching, office, referendum) })
			}
		}
	}
	districts.Wait()
}

func (r *run) awaitTotal(ctx context.Context, referendum int, published func(*record.SignedSeal)) {
	q := &r.Manifest.Referenda[referendum]
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		r.awaitWriteOff(ctx, referendum)
		stop()
	}()
	total := r.awaitSeal(ctx, q.District, referendum)
	switch {
	case total != nil:
		r.say("The total of %s is in, at %.2f s.", q.ID, r.Clock.Now())
		r.update(func(*report.Partial) { r.totals[referendum] = total })
		published(total)
	case r.writtenOff(q.District):
		r.note("%s has no total, because its district was recorded as failed", q.ID)
	default:
		r.problem(fmt.Errorf("the total of %s was not published within %g s of the opening", q.ID, r.deadline()))
	}
}

// awaitWriteOff returns once a referendum's own district has been recorded as
// failed in another, and has had some time to publish all the same.
func (r *run) awaitWriteOff(ctx context.Context, referendum int) {
	for at := r.Scenario.LastEvent() + lastWords; r.Clock.Await(ctx.Done(), at); at++ {
		if r.writtenOff(r.Manifest.Referenda[referendum].District) {
			return
		}
	}
}

// writtenOff reports whether any total names an office, or one above it, as failed.
func (r *run) writtenOff(office int) bool {
	return slices.ContainsFunc(r.Manifest.Offices[office].Referenda, func(referendum int) bool { return r.failed(office, referendum) })
}

// awaitSeal returns a seal once a client has verified it, or nil if ctx ends first.
func (r *run) awaitSeal(ctx context.Context, office, referendum int) *record.SignedSeal {
	seal, err := r.client.WaitSeal(ctx, office, referendum)
	if err != nil {
		return nil
	}
	r.sighted(seal)
	return seal
}

// sighted records a verified seal.
func (r *run) sighted(seal *record.SignedSeal) {
	seen := history.Seal{At: r.Clock.Now(), Office: seal.Office, Referendum: seal.Referendum, Hash: seal.Hash[:]}
	r.update(func(p *report.Partial) {
		if !r.sightings[seal.Hash] {
			r.sightings[seal.Hash], p.Seen = true, append(p.Seen, seen)
			seen.Signed = seal.Statement.Append(nil)
		}
	})
	r.history.Write(history.Record{Seal: &seen})
}

// lookAgain asks every replica that still answers for its seals, at the very
// end, to see that none has changed. It reads their notices too.
func (r *run) lookAgain(ctx context.Context, logs *check.Logs) {
	const patience = 2 * time.Second // for a replica that is paused or cut off
	var asking errgroup.Group
	asking.SetLimit(64)
	for office := range r.Manifest.Offices {
		if r.Plan.Auditor(office) != r.Machine {
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return r.client.Read(ctx, office, func(replica api.Reader) error {
				for _, referendum := range r.Manifest.Offices[office].Referenda {
					if seal, err := replica.Seal(referendum); err == nil {
						r.sighted(seal)
					}
					if notices, err := replica.KeptOut(referendum); err == nil {
						logs.AddNotices(check.Place{Office: office, Referendum: referendum}, notices)
					}
				}
				return api.ErrNotFound // which moves on to the next replica
			})
		})
	}
	_ = asking.Wait() // every Read fails, by design
}

// failed reports whether a total leaves an office out.
func (r *run) failed(office, referendum int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return leftOut(r.Manifest, r.totals[referendum], office)
}

func leftOut(m *federation.Manifest, total *record.SignedSeal, office int) bool {
	if total == nil {
		return false
	}
	_, gap := total.GapOver(m, office)
	return gap
}
