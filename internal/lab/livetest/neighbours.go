package livetest

import (
	"context"
	"slices"
	"sync"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/timing"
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

// Lodge has so many neighbours lodge and leave. It returns when each is saved or held.
func (f *Federation) Lodge(count int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var all sync.WaitGroup
	for range count {
		config := f.neighbour(nil)
		config.Lodge = true
		all.Go(func() {
			results, err := voter.Vote(ctx, config, native.Transport{Manifest: f.Manifest}, new(voter.Memory), nil)
			if err != nil || results[0].Err != nil {
				f.t.Errorf("a neighbour could not lodge: %v, %v", results, err)
			}
		})
	}
	all.Wait()
}

// Bustle fills Home's pools, and leads it to expect company. For some minutes a voter is then kept waiting for a batch.
func (f *Federation) Bustle() { f.Lodge(3 * Batch) }

// neighbour returns a new resident who chooses the first option of every referendum but some.
func (f *Federation) neighbour(leaveOut []int) voter.Config {
	config := must.Get(voter.NewConfig(f.Manifest, f.Resident()))
	for referendum := range f.Manifest.Referenda {
		if !slices.Contains(leaveOut, referendum) {
			config.Choices[referendum] = 0
		}
	}
	// Among quick neighbours, a voter whom a busy machine has made slow would be asked to lodge, and have no run.
	config.Work = timing.Slow
	return config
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
	results, err := voter.Vote(ctx, n.neighbour(n.leaveOut), native.Transport{Manifest: n.Manifest}, new(voter.Memory), func(p voter.Progress) {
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
