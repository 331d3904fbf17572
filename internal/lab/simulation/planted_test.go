package simulation_test

import (
	"testing"

	"referendum/internal/lab/planted"
	"referendum/internal/lab/simulation"
)

type patch = struct{ File, Old, New string }

// plantedBugs are compiled into a copy of this test by go's -overlay, so the
// product holds no hook for them. When the code under a patch changes, the patch
// must follow.
var plantedBugs = []struct {
	name    string
	found   error
	patches []patch
}{
	{"a receipt before majority sync", simulation.ErrEarlyReceipt, []patch{{
		"internal/node/replica/raft.go",
		"r.log.whenDurable(func() { r.deliver(m.GetResponses()...) })",
		"r.deliver(m.GetResponses()...)",
	}}},
	{"an old disk that goes on without what the witnesses know", simulation.ErrForked, []patch{{
		"internal/node/replica/panel.go", "p.floor = n.position", "",
	}}},
	// The term is not checked, and a deposed leader passes its proposals on.
	{"a run applied in a later term", simulation.ErrTwoOutcomes, []patch{
		{"internal/node/municipal/ballotbox/runs.go", " || c.Run.Term() != e.Term", ""},
		{
			"internal/node/replica/replica.go",
			"return ErrNotLeader\n\t}\n\treturn r.propose(data)",
			`return ErrNotLeader
			}
			for n := range time.Duration(20) {
				term := r.status.Term
				r.host.After(n*heartbeat, func() {
					if r.status.Term != term {
						r.Submit(data)
					}
				})
			}
			return r.propose(data)`,
		},
	}},
	{"a slot overwritten", simulation.ErrSlotChanged, []patch{{
		"internal/node/rollup/slots.go", "s.conflicts = append(s.conflicts, f.Seal)", "s.filling = f",
	}}},
	{"a token counted twice", simulation.ErrCountedTwice, []patch{{
		"record/box.go", "return l, at, TokenUsed", "return l, at, Fresh",
	}}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			report, found := planted.FirstLineWith(t, bug.found.Error(), planted.Build(t, bug.patches...),
				"-test.run", "TestStorm$", "-test.v", "-test.parallel", "1", "-test.timeout", "10m", "-seeds", "1-1000")
			if !found {
				t.Fatalf("no storm found that %v", bug.found)
			}
			t.Log(report)
		})
	}
}
