package rehearsal

import (
	"context"

	"referendum/internal/base/self"
	"referendum/internal/lab/rehearsal/narrow"
	"referendum/internal/lab/rehearsal/report"
)

// loadWindow is how many seconds the peak of a machine's load is taken over.
const loadWindow = 3

// countPackets notes what the links with a limit have carried.
func (r *run) countPackets(ctx context.Context) {
	if len(r.Narrow) == 0 {
		return
	}
	traffic, err := narrow.Count(ctx, r.Narrow)
	if err != nil {
		r.problem(err)
	}
	r.update(func(p *report.Partial) { p.Packets = traffic })
}

// followLoad watches how busy this machine's cores are, until ctx ends.
func (r *run) followLoad(ctx context.Context) {
	load := report.Load{Machine: r.Machine, Host: r.Plan.Hosts[r.Machine].Name, Replicas: len(r.Plan.Replicas(r.Machine))}
	first := self.MachineTicks()
	for before := first; r.Clock.Await(ctx.Done(), r.Clock.Now()+loadWindow); {
		now := self.MachineTicks()
		if busy := now.BusySince(before); busy > load.Peak {
			load.Peak, load.PeakAt = busy, r.Clock.Now()
		}
		before = now
	}
	load.Mean = self.MachineTicks().BusySince(first)
	r.update(func(p *report.Partial) { p.Load = load })
}
