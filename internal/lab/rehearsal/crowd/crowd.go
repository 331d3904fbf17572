// Package crowd simulates voters. Each is the real client, with real
// cryptography and TLS, behind a network path of its own. The voters of one
// process share a [sig.Memo], which changes no byte that they send.
package crowd

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/sig"
	"referendum/voter"
)

// memoCapacity holds the checks of some seconds of a process's voters.
const memoCapacity = 1 << 17

// A Crowd is the voters of one process.
type Crowd struct {
	scenario *scenario.Scenario
	manifest *federation.Manifest
	clock    history.Clock
	history  *history.Writer
	memo     *sig.Memo
	cuts     map[int]cuts // by office
	cache    cache
}

// New returns a Crowd that writes what its voters see to a history.
func New(s *scenario.Scenario, m *federation.Manifest, clock history.Clock, to *history.Writer) *Crowd {
	return &Crowd{scenario: s, manifest: m, clock: clock, history: to, memo: sig.NewMemo(memoCapacity), cuts: cutsOf(s, clock)}
}

// A comer is a voter who has yet to sign in.
type comer struct {
	office int
	scenario.Arrival
	stock *voter.Stock // may be nil
}

// Run starts each voter at their time, however slow the system is, and returns
// when all have finished. Once ctx ends, the rest are recorded as abandoned.
func (c *Crowd) Run(ctx context.Context, parties []plan.Party) {
	var comers []comer
	for _, party := range parties {
		for _, arrival := range party.Arrivals {
			comers = append(comers, comer{office: party.Office, Arrival: arrival})
		}
	}
	slices.SortFunc(comers, func(a, b comer) int { return cmp.Compare(a.At, b.At) })
	if c.scenario.Room != nil && len(parties) > 0 {
		following, stop := context.WithCancel(ctx)
		defer stop()
		go c.cache.follow(following, c.manifest.Offices[parties[0].Office].WaitingRoom)
	}
	c.stock(ctx, comers)
	var visits sync.WaitGroup
	for i, next := range comers {
		comers[i].stock = nil
		c.clock.Await(ctx.Done(), next.At-c.scenario.Lead())
		visits.Go(func() { c.play(ctx, next) })
	}
	visits.Wait()
}
