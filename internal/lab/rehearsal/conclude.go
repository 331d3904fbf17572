package rehearsal

import (
	"fmt"
	"slices"

	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/report"
	"referendum/record"
)

// conclude checks and counts all that this machine's voters saw.
func (r *run) conclude(logs *check.Logs) *report.Partial {
	p := r.partial
	circumstances := figures.Circumstances{Peak: r.Scenario.Peak(), Faults: r.faults}
	for office, stories := range r.stories {
		circumstances.Failed, circumstances.Pinned = r.writtenOff(office), r.Pins[r.Scenario.Offices[office].ID] > 0
		circumstances.FloorCame, circumstances.TooFew = r.floorCame(office)
		circumstances.InNoTotal = r.inNoTotal(office)
		queue := figures.NewQueue()
		for _, story := range stories {
			p.Tally.AddStory(story, circumstances, queue)
		}
		if r.Plan.Shared(office) {
			p.Queues[office] = queue
		} else {
			p.Tally.AddQueue(r.Scenario.Mixing, queue)
		}
	}
	for office, arrivals := range r.Plan.Schedule {
		if len(arrivals) > 0 && r.Plan.Auditor(office) == r.Machine && !r.writtenOff(office) {
			p.Tally.AddIdealFill(r.Scenario, office, arrivals)
		}
	}
	for at, seal := range r.audited {
		if r.Plan.Auditor(at.Office) == r.Machine {
			r.addTotal(at, seal, logs)
		}
	}
	judgement := r.checker.Voters(r.witnesses, check.Evidence{
		Logs: logs, Faults: r.faults,
		Audited: func(at check.Place) bool { return r.audited[at] != nil },
		Failed:  func(at check.Place) bool { return r.failed(at.Office, at.Referendum) },
	})
	p.Tally.Counts[figures.Lost] = judgement.Lost
	p.Claims, p.TurnedAway, p.Troubled = judgement.Claims, judgement.TurnedAway, judgement.Troubled
	serverLogs, err := r.Fleet.Logs()
	if err != nil {
		r.problem(fmt.Errorf("reading the replicas' logs: %w", err))
	}
	r.addSteps(serverLogs)
	broken := slices.Concat(judgement.Violations, r.checker.Answers(r.answers, r.audited), r.checker.ServerLogs(serverLogs, r.witnesses))

	// A replica may still crash, and so add to the problems: return a copy.
	r.mu.Lock()
	defer r.mu.Unlock()
	final := *p
	final.Manifest, final.Machine, final.Machines, final.Recount = r.Manifest.Hash, r.Machine, len(r.Plan.Hosts), judgement.Recount
	final.Violations, final.Problems = report.Shorten(slices.Concat(p.Violations, broken)), report.Shorten(slices.Clone(p.Problems))
	final.Whole = len(p.Problems) == 0
	return &final
}

// inNoTotal returns an office's referenda whose totals never came, or leave it out.
func (r *run) inNoTotal(office int) []int {
	return slices.DeleteFunc(slices.Clone(r.Manifest.Offices[office].Referenda), func(referendum int) bool { return r.owes(office, referendum) })
}

// floorCame returns when as many of an office's residents have come as a batch needs, unless too few ever do.
func (r *run) floorCame(office int) (at float64, tooFew bool) {
	residents := 0
	for _, arrival := range r.Plan.Schedule[office] {
		if arrival.Resident < r.Scenario.Offices[office].Electorate {
			residents++
		}
		if residents == r.Scenario.Mixing.Floor {
			return arrival.At, false
		}
	}
	return 0, true
}

func (r *run) addTotal(at check.Place, seal *record.SignedSeal, logs *check.Logs) {
	p := r.partial
	total := check.TotalOf(seal.Seal, r.Manifest.Referenda[at.Referendum].Opens)
	total.Listed = logs.NotServed(at)
	p.Totals[at] = total
	for _, members := range logs.Crowds(at) {
		for range members {
			p.Tally.Of(figures.Members).Add(float64(members))
		}
	}
	r.violation(r.checker.Batches(logs, at)...)
}
