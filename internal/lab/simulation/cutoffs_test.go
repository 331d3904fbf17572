package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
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

// amendInVain amends some of a town's servers. What it returns makes that void, by a cutoff of the parent's that had crossed with it.
func (v amendedVote) amendInVain(servers []*world.Machine) (void func()) {
	m, parent := v.Manifest, v.Manifest.Offices[leaf].Parent
	board := federationtest.Succeed(m.FirstBoard(parent), 0, federationtest.Successor(0), v.Federation.Officials[parent][1:]...)
	cutoff, secrets := v.frozen.SignCutoff(parent, m.OfficialsCutoff(board, nil)), slices.Clone(v.Federation.Secrets[leaf])
	v.amendInTurn(servers)
	return func() {
		each(servers, (*world.Machine).Kill)
		copy(v.Federation.Secrets[leaf], secrets)
		must.Do(m.Amend(cutoff))
		each(slices.Concat(v.Offices...), tellOfAmendments)
		each(servers, (*world.Machine).Start)
	}
}

func (v amendedVote) amendInTurn(servers []*world.Machine) {
	for _, m := range servers {
		v.amend(m)
		v.Pass(2 * time.Second)
	}
}

// Replica 0 keeps its key and its process, and only it reaches the holders and the parent.
func TestAnOfficeSignsAgainWhatAVoidKeyHasSigned(t *testing.T) {
	t.Parallel()
	for name, isDelayed := range deliveries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, poolFederation)
			addPoolVoters(v.Simulation, federation.MinFloor)
			v.Drop = isDelayed
			v.Pass(time.Second)
			void := v.amendInVain(v.Offices[leaf][1:])
			passUntil(v.Simulation, heldCloses+overtime+5*time.Second)
			void()
			v.Pass(3 * time.Second)
			v.Drop = func(e world.Event) bool { return isDelayed(e) && e.Machine.Office == leaf && e.Machine.Replica != 0 }
			finish(t, v.Simulation)
		})
	}
}

func TestKeysThatComeBackDisownNoTrueSeal(t *testing.T) {
	t.Parallel()
	v := newAmendedVote(t, 1, poolFederation)
	addPoolVoters(v.Simulation, federation.MinFloor)
	v.Pass(time.Second)
	v.amendInTurn(v.Offices[leaf])
	void := v.amendInVain(v.Offices[leaf])
	finish(t, v.Simulation)
	void()
	v.Pass(10 * time.Second)
	if err := v.Manifest.CheckSeal(record.PurposeSeal, v.Slot(leaf, 0).Seal.Statement, nil); err != nil {
		t.Error(err)
	}
	if v.Manifest.CheckSeal(record.PurposeSeal, v.frozen.Majority(leaf, record.PurposeSeal, []byte("another")), nil) == nil {
		t.Error("the thief's seal passes")
	}
}

// A test vote may never be counted, and a real count can wait long for its holders.
func TestAQuestionThatWaitsForItsCountLetsNoReplacedKeySeal(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"batch", "closing"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			v := newAmendedVote(t, 1, poolFederation)
			addPoolVoters(v.Simulation, federation.MinFloor)
			v.Drop = deliveries[step]
			passUntil(v.Simulation, heldCloses+5*time.Second)
			v.amendInTurn(v.Offices[leaf])
			v.Pass(3 * time.Second)
			if v.Manifest.CheckSeal(record.PurposeSeal, v.frozen.Majority(leaf, record.PurposeSeal, []byte("another")), nil) == nil {
				t.Error("the thief's seal passes")
			}
			v.Drop = nil
			finish(t, v.Simulation)
		})
	}
}
