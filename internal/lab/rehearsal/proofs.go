package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"referendum/api"
	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/report"
	"referendum/record"
	"referendum/shuffle"
)

// retryPause is the wait, in seconds, before an auditor asks an office again.
const retryPause = 0.25

// A batchKey names a run, or a stretch of an office's pool that is mixed in one batch.
type batchKey struct {
	office   int
	run      shuffle.RunID
	position int // the first of that stretch
}

func (r *run) batchOf(w *check.Witness, b check.Ballot) batchKey {
	if !b.Lodged {
		return batchKey{office: w.Office, run: b.Run}
	}
	position := w.Position(b)
	return batchKey{office: w.Office, position: position - position%r.Manifest.Mixing.Batch}
}

// A request asks one office for a batch, which proves some saved ballots.
type request struct {
	batchKey
	ballots []check.Ballot
	again   bool // they have been proven before
}

// fetchProofs plays this machine's share of the auditors for one referendum.
// If more proofs are asked for than there are ballots, it goes round again.
func (r *run) fetchProofs(ctx context.Context, total *record.SignedSeal) {
	proofs := r.Scenario.Auditors.Proofs
	wanted := r.share(proofs, total.Referendum+1) - r.share(proofs, total.Referendum)
	requests := r.sample(total, wanted)
	chains := map[int]func() (*record.SignedSeal, error){}
	for _, q := range requests {
		chains[q.office] = sync.OnceValues(func() (*record.SignedSeal, error) { return r.fetchChain(ctx, q.office, total) })
	}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	for i := 0; wanted > 0 && len(requests) > 0 && ctx.Err() == nil; i++ {
		q := requests[i%len(requests)]
		q.ballots, q.again = q.ballots[:min(len(q.ballots), wanted)], i >= len(requests)
		wanted -= len(q.ballots)
		r.auditors <- struct{}{}
		fetching.Go(func() {
			defer func() { <-r.auditors }()
			err := r.prove(ctx, q, chains[q.office])
			if ctx.Err() != nil {
				r.problem(fmt.Errorf("the proofs of %s were not all fetched in time", r.Manifest.Offices[q.office].ID))
			} else if err != nil {
				r.violation(check.Unproven(r.Scenario, check.Place{Office: q.office, Referendum: total.Referendum}, err))
			}
		})
	}
}

// shareAuditors gives this machine as large a share of the auditors as its
// voters have of the ballots.
func (r *run) shareAuditors() {
	r.votersIn = make([]struct{ here, everywhere int }, len(r.Manifest.Referenda))
	for office, arrivals := range r.Plan.Schedule {
		here := len(r.Plan.Party(r.Machine, office).Arrivals)
		for _, referendum := range r.Manifest.Offices[office].Referenda {
			r.votersIn[referendum].here += here
			r.votersIn[referendum].everywhere += len(arrivals)
		}
	}
	r.auditors = make(chan struct{}, max(r.share(r.Scenario.Auditors.Concurrency, len(r.votersIn)), 1))
}

// share returns the part of an amount that falls to this machine's ballots in
// the first so many referenda, rounded up.
func (r *run) share(amount, referenda int) int {
	var part, whole int
	for referendum, voters := range r.votersIn {
		if whole += voters.everywhere; referendum < referenda {
			part += voters.here
		}
	}
	return int(math.Ceil(float64(amount) * float64(part) / float64(max(whole, 1))))
}

// sample draws up to wanted of the saved ballots that a total counts, and puts
// them into requests in no order.
func (r *run) sample(total *record.SignedSeal, wanted int) (requests []request) {
	r.mu.Lock()
	witnesses := slices.Clone(r.witnesses)
	r.mu.Unlock()
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	byBatch := map[batchKey]request{}
	for _, w := range witnesses {
		for _, ballot := range w.Saved {
			if wanted > 0 && ballot.Referendum == total.Referendum && !leftOut(r.Manifest, total, w.Office) {
				key := r.batchOf(w, ballot)
				byBatch[key] = request{batchKey: key, ballots: append(byBatch[key].ballots, ballot)}
				wanted--
			}
		}
	}
	requests = slices.Collect(maps.Values(byBatch))
	rand.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	return requests
}

// fetchChain returns an office's seal, having followed it up to the total.
func (r *run) fetchChain(ctx context.Context, office int, total *record.SignedSeal) (*record.SignedSeal, error) {
	var seals []*record.SignedSeal
	for ; office != total.Office; office = r.Manifest.Offices[office].Parent {
		seal, err := insist(ctx, r, func() (*record.SignedSeal, error) { return r.client.Seal(ctx, office, total.Referendum) })
		if err != nil {
			return nil, err
		}
		r.sighted(seal)
		seals = append(seals, seal)
	}
	seals = append(seals, total)
	chain, err := record.CheckChain(r.Manifest, seals)
	if err == nil && !chain.Final {
		err = errors.New("the seals do not lead to the total")
	}
	return seals[0], err
}

func (r *run) prove(ctx context.Context, q request, chain func() (*record.SignedSeal, error)) error {
	began := r.Clock.Now()
	seal, err := chain()
	if err != nil {
		return err
	}
	if q.ballots[0].Lodged {
		q.run = r.mixedBatch(seal, q.position)
	}
	batch, err := r.fetchBatch(ctx, seal, q.run)
	if err != nil {
		return err
	}
	for _, ballot := range q.ballots {
		if proof, found := batch.Prove(ballot.Token); !found || !ballot.Is(proof.Ballot) {
			return fmt.Errorf("the office does not prove the ballot of token %x", ballot.Token[:])
		}
	}
	work := report.ProofWork{Fetched: int64(len(q.ballots)), From: began, To: r.Clock.Now()}
	if !q.again {
		work.Distinct, work.DistinctBy = work.Fetched, work.To
	}
	r.update(func(p *report.Partial) {
		p.Proofs.Add(work)
		p.Tally.Of(figures.ProofRequest).Add(work.To - began)
	})
	return nil
}

// insist repeats a call for as long as its data cannot be had.
func insist[T any](ctx context.Context, r *run, call func() (T, error)) (T, error) {
	for {
		value, err := call()
		if err == nil || !api.Absent(err) || !r.Clock.Await(ctx.Done(), r.Clock.Now()+retryPause) {
			return value, err
		}
	}
}
