package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
)

func TestAReplacedOfficialAmendsNoServer(t *testing.T) {
	t.Parallel()
	r := newReshuffle(t, newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour}))
	m, server := r.Manifest, r.Offices[leaf][2]
	server.Kill()
	timely, _ := r.Federation.Amendment(server.ID, "moved.invalid:7100")
	must.Do(m.AmendWithinLimit(m.EncodeAmendments(timely)))
	each(slices.Concat(r.Offices...), tellOfAmendments)
	r.Pass(time.Second)
	r.replace()
	r.Pass(time.Second)
	late, _ := r.Federation.Amendment(server.ID, "thief.invalid:7100")
	if err := m.AmendWithinLimit(m.EncodeAmendments(late)); !errors.Is(err, federation.ErrReplaced) || m.Replica(server.ID) != timely.Replica {
		t.Errorf("the server is at %s: %v", m.Replica(server.ID).Address, err)
	}
}

func TestOnlyTheTrueSealCountsOnceAllKeysAreReplaced(t *testing.T) {
	t.Parallel()
	for name, at := range map[string]time.Duration{"while it is open": time.Second, "at the close": heldCloses - 2*time.Second, "after the seal": heldCloses + overtime + 5*time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, poolFederation)
			addPoolVoters(v.Simulation, federation.MinFloor)
			passUntil(v.Simulation, at)
			for _, m := range v.Offices[leaf] {
				v.amend(m)
				v.Pass(2 * time.Second)
			}
			finish(t, v.Simulation)
			v.Pass(3 * time.Second)
			if err := v.Manifest.CheckSeal(record.PurposeSeal, v.Slot(leaf, 0).Seal.Statement, nil); err != nil {
				t.Error(err)
			}
			if v.Manifest.CheckSeal(record.PurposeSeal, v.frozen.Majority(leaf, record.PurposeSeal, []byte("another")), nil) == nil {
				t.Error("the thief's seal passes")
			}
		})
	}
}
