package report

import (
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
)

const town, otherTown = 10, 11

// visit adds a voter of the built-in scenario, who gets the same receipt twice.
func visit(p *Partial, office int, arrival, served float64, c figures.Circumstances) {
	receipt := record.Receipt{Statement: federation.Statement{Body: make([]byte, 36)}}
	got := history.Event{At: served, What: history.Receipted, Signed: receipt.Encode()}
	v := &history.Voter{
		Office: office, Kind: scenario.Honest, Choices: map[int]int{0: 0}, Dials: 3,
		Arrival: arrival, Began: arrival, Ended: served, Events: []history.Event{got, got},
	}
	p.Tally.AddStory(figures.Tell(must.Get(p.Scenario.Load()), v), c, figures.NewQueue())
}

func TestReceiptsOfAFailedOfficeAreShownBesideTheShare(t *testing.T) {
	both := partials(t)
	for i := range 150 {
		visit(both[i%2], town, float64(i)/10, 16, figures.Circumstances{})
	}
	for i := range 50 {
		visit(both[i%2], otherTown, 14, 16, figures.Circumstances{Failed: true, InNoTotal: []int{0}})
	}
	r, s := must.Get(Merge(both)), must.Get(both[0].Scenario.Load())
	want := Counted{
		All: Share{200, 150, 0.75}, InNoTotal: 50, WorstOffice: s.Offices[otherTown].ID, AtWorst: Share{50, 0, 0},
		WorstFrom: 5, WorstSpan: Share{150, 100, 0.666667},
	}
	if r.Voters.Share != 1 || r.Counted != want {
		t.Errorf("%v voted, and counted is %#v", r.Voters.Share, r.Counted)
	}
}

func TestTheWorstTenSecondsOfABacklogShowAStall(t *testing.T) {
	both := partials(t)
	for i := range 500 { // 20 a second from 5 s on, but none from 10 to 18 s
		at := 5 + float64(i)/20
		if at >= 10 {
			at += 8
		}
		visit(both[i%2], town, 0, at, figures.Circumstances{})
	}
	// The last batch is no backlog.
	if b := must.Get(Merge(both)).Busiest; b.Served != 500 || b.DialsPerServed != 3 || b.Backlog != 28 || b.PerSecond != 14.285714 || b.Worst != 4 {
		t.Errorf("%#v", b)
	}
}
