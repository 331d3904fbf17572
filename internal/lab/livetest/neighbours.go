package livetest

import (
	"context"
	"slices"
	"sync"

	"referendum/internal/base/must"
	"referendum/voter"
	"referendum/voter/native"
)

// KeepNeighbours keeps one voter too few for a full batch waiting at Home, until
// stop is called. Each votes for the first option of every referendum that it does not leave out.
func (f *Federation) KeepNeighbours(leaveOut ...int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	n := &neighbours{Federation: f, leaveOut: leaveOut}
	n.fill(ctx, Batch)
	stop = func() {
		cancel()
		n.all.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

type neighbours struct {
	*Federation
	leaveOut []int
	all      sync.WaitGroup

	mu              sync.Mutex
	present, wanted int
}

// fill takes how many voters the office needs. That is more than a batch once a run has lost
// many, as it does if neighbours are stopped in the middle of one.
func (n *neighbours) fill(ctx context.Context, needed int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.wanted = max(Batch, needed) - 1; n.present < n.wanted; n.present++ {
		n.all.Go(func() {
			for n.vote(ctx) && n.stays() {
			}
		})
	}
}

// stays reports whether a neighbour who has voted is to be followed by another.
func (n *neighbours) stays() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.present <= n.wanted {
		return true
	}
	n.present--
	return false
}

// vote reports whether a new resident's ballots were saved.
func (n *neighbours) vote(ctx context.Context) bool {
	config := must.Get(voter.NewConfig(n.Manifest, n.Resident()))
	for referendum := range n.Manifest.Referenda {
		if !slices.Contains(n.leaveOut, referendum) {
			config.Choices[referendum] = 0
		}
	}
	results, err := voter.Vote(ctx, config, native.Transport{Manifest: n.Manifest}, new(voter.Memory), func(p voter.Progress) {
		if p.Stage == voter.Queued {
			n.fill(ctx, p.Needed)
		}
	})
	if ctx.Err() != nil {
		return false
	}
	if err != nil || results[0].State != voter.Saved {
		n.t.Errorf("a neighbour could not vote: %v, %v", results, err)
		return false
	}
	return true
}
