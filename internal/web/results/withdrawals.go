package results

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/record"
)

const (
	// withdrawalsWait is how long a result waits for the towns. A later answer is in the next one.
	withdrawalsWait = time.Second
	// pauseByOffice, times the number of offices, is how long a town is left alone. That is 30 s among 2,000.
	pauseByOffice = 15 * time.Millisecond
)

// withdrawals has what the towns say of their own, and what the offices above have heard from them.
type withdrawals struct {
	wait time.Duration
	room chan struct{}

	mu    sync.Mutex
	asked map[int]*question             // by office
	found map[key]*api.ReferendumStatus // the last word of each office, which may since have been switched off
}

// A question to an office is over once done is closed.
type question struct {
	done  chan struct{}
	began time.Time
	ended time.Time
	wait  time.Duration // of a result, from when it began
}

// findWithdrawals lists the towns beneath an office whose vote is withdrawn.
func (r *Reader) findWithdrawals(ctx context.Context, here key, result *Result) {
	var towns []int
	above := here // which remembers those that are switched off
	if o := &r.m.Offices[here.office]; o.Municipal() && o.Parent >= 0 {
		above.office = o.Parent
	}
	questions := []*question{r.askAboutWithdrawal(above.office)}
	for town := range r.m.Offices {
		if o := &r.m.Offices[town]; o.Municipal() && o.Holds(here.referendum) && r.m.Covers(here.office, town) {
			towns, questions = append(towns, town), append(questions, r.askAboutWithdrawal(town))
		}
	}
	for _, q := range questions {
		q.await(ctx)
	}
	r.withdrawals.mu.Lock()
	defer r.withdrawals.mu.Unlock()
	heard := map[string]bool{}
	if said := r.withdrawals.found[above]; said != nil {
		for _, id := range said.WithdrawnAt {
			heard[id] = true
		}
	}
	var withdrawn []int
	for _, town := range towns {
		if own := r.withdrawals.found[key{here.referendum, town}]; heard[r.m.Offices[town].ID] || own != nil && (own.Withdrawn || own.PaperWithdrawn) ||
			slices.Contains(result.WithdrawnAt, r.m.Offices[town].ID) {
			withdrawn = append(withdrawn, town)
		}
	}
	result.noteWithdrawn(withdrawn)
	result.Office.withdrawn = len(towns) > 0 && len(withdrawn) == len(towns)
}

// findLateWithdrawals has a sealed result go by the withdrawals of failed towns that its seal does not name. The returns tell
// of those, and so does the office's own log. A certificate that was made without the log's word keeps its outcome.
func (r *Reader) findLateWithdrawals(ctx context.Context, here key, result *Result) {
	seal := result.canvass.Knowing(r.m, result.Seal.Seal)
	var logged []int
	if unnamed := seal.MayHaveWithdrawn(r.m); unnamed != nil {
		r.askAboutWithdrawal(here.office).await(ctx)
		r.withdrawals.mu.Lock()
		said := cmp.Or(r.withdrawals.found[here], &api.ReferendumStatus{})
		r.withdrawals.mu.Unlock()
		logged = slices.DeleteFunc(unnamed, func(town int) bool { return !slices.Contains(said.WithdrawnAt, r.m.Offices[town].ID) })
	}
	known := seal.WithWithdrawn(r.m, logged)
	if result.noteWithdrawn(known.WithdrawnAt); !result.canvass.Certified {
		seal = known
	}
	result.Seal = &record.SignedSeal{Seal: seal, Hash: result.Seal.Hash, Statement: result.Seal.Statement}
	if c := result.Office.Count; c != nil {
		c.Withdrawn = known.Withdrawn
	}
}

func (q *question) await(ctx context.Context) {
	select {
	case <-q.done:
	case <-time.After(time.Until(q.began.Add(q.wait))):
	case <-ctx.Done():
	}
}

func (r *Result) noteWithdrawn(towns []int) {
	r.WithdrawnAt, r.withdrawnFor = nil, 0
	for _, town := range towns {
		r.WithdrawnAt, r.withdrawnFor = append(r.WithdrawnAt, r.m.Offices[town].ID), r.withdrawnFor+r.m.Electorate(town, r.referendum)
	}
}

// askAboutWithdrawal returns the latest question to an office, which is a new one if that is due.
func (r *Reader) askAboutWithdrawal(office int) *question {
	w := &r.withdrawals
	w.mu.Lock()
	defer w.mu.Unlock()
	if q := w.asked[office]; q != nil && (q.ended.IsZero() || time.Since(q.ended) < max(freshFor, time.Duration(len(r.m.Offices))*pauseByOffice)) {
		return q
	}
	q := &question{done: make(chan struct{}), began: time.Now(), wait: w.wait}
	if last := w.asked[office]; last != nil && last.ended.Sub(last.began) > w.wait {
		q.wait = 0 // nobody waits twice for a slow office
	}
	w.asked[office] = q
	go func() {
		defer close(q.done)
		w.room <- struct{}{}
		o, err := r.glances.get(context.Background(), key{office: office})
		<-w.room
		w.mu.Lock()
		defer w.mu.Unlock()
		if q.ended = time.Now(); err != nil {
			return
		}
		for _, referendum := range r.m.Offices[office].Questions() {
			if said := o.Says(r.m.Referenda[referendum].ID); said != nil {
				w.found[key{referendum, office}] = said
			}
		}
	}()
	return q
}
