package rehearsal

import (
	"context"

	"golang.org/x/sync/errgroup"

	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/timeline"
)

// This file gathers what one machine knows of where the time went.

// sampleEvery is the seconds between two readings of the machine's accounts.
const sampleEvery = 0.25

// followAccounts reads the machine's accounts until ctx ends, if it has replicas.
func (r *run) followAccounts(ctx context.Context) {
	if len(r.Plan.Replicas(r.Machine)) == 0 {
		return
	}
	trace := timeline.Trace{r.atFirst}
	trace[0].At = r.Clock.Reads(r.began)
	for more := true; more; {
		more = r.Clock.Await(ctx.Done(), r.Clock.Now()+sampleEvery)
		sample := timeline.Take(r.Fleet.Times())
		sample.At = r.Clock.Now()
		trace = append(trace, sample)
	}
	r.update(func(p *report.Partial) { p.Timeline.Trace = trace })
}

// readMetrics asks this machine's replicas what they have timed.
func (r *run) readMetrics(ctx context.Context) {
	var asking errgroup.Group
	asking.SetLimit(8)
	for _, id := range r.Plan.Replicas(r.Machine) {
		asking.Go(func() error {
			o := observer{replica: r.Manifest.Replica(id)}
			defer o.hangUp()
			return o.ask(ctx, []history.Answer{{Name: "/metrics"}}, func(a history.Answer) {
				r.update(func(p *report.Partial) { p.Timeline.AddMetrics(string(a.Body)) })
			})
		})
	}
	_ = asking.Wait() // a replica that is down is left out
}

// addSteps notes when this machine's replicas logged each step, and what the seals that it has audited say of the close.
func (r *run) addSteps(logs map[int][]string) {
	part, referendum := &r.partial.Timeline, timeline.Referendum(r.Scenario)
	for office, texts := range logs {
		for _, text := range texts {
			part.Office(office).AddLog(text, r.Scenario.Referenda[referendum].ID, r.Clock)
		}
		part.Office(office).Machines = []int{r.Machine}
	}
	for office := range r.Manifest.Offices {
		seal := r.audited[check.Place{Office: office, Referendum: referendum}]
		if seal == nil || r.Plan.Auditor(office) != r.Machine || !r.Manifest.Offices[office].Municipal() {
			continue
		}
		o := part.Office(office)
		o.Voters, o.Holders = int64(seal.Tokens), r.Manifest.Holders(office)
		for _, i := range seal.Evening.Interruptions {
			o.Interruptions = append(o.Interruptions, timeline.Interruption{Cause: i.Cause.String(), From: r.Clock.Reads(i.From), To: r.Clock.Reads(i.To)})
		}
	}
}
