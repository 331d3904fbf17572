package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
)

// All towns close at once, so the total waits for their work as much as for their rounds.
// This counts what one town's last batch and its count cost, over all machines.
func TestWhatACloseCosts(t *testing.T) {
	t.Parallel()
	s := newRecordedVote(t)
	passUntil(s, heldCloses-time.Millisecond)
	recorded := func() (entries int) {
		for _, office := range recordedFederation.Manifest.Recorders(leaf) {
			entries += int(simulation.NodeOn(s.Leader(office)).Replica().Applied)
		}
		return entries
	}
	before, syncs, aboutRecords := recorded(), 0, 0
	for _, office := range s.Offices {
		for _, m := range office {
			m.Disk.Mishap = func(_ string, op world.Op) world.Mishap {
				if op == world.Sync {
					syncs++
				}
				return world.None
			}
		}
	}
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && (aboutKeys(e) || e.Message == host.KindAmongHolders) {
			aboutRecords++
		}
	})
	expect := func(what string, got, most int) {
		if t.Logf("%d %s", got, what); got > most {
			t.Errorf("a close costs %d %s, and may cost %d", got, what, most)
		}
	}
	expectCountWithin(t, s, time.Second)
	expect("simulated milliseconds", int((s.Now() - heldCloses).Milliseconds()), 100)
	expect("syncs until the seal", syncs, 150)
	s.Pass(5 * time.Second) // in which recorders pass the batch on
	expect("entries of recorders", recorded()-before, 8)
	expect("messages to, from and among recorders", aboutRecords, 100)
}

// The leader's question can reach its followers before they have applied the close, and it asks again only after 200 ms.
func TestFollowersSignTheLastBatchUnasked(t *testing.T) {
	t.Parallel()
	s := newRecordedVote(t)
	passUntil(s, heldCloses-time.Millisecond)
	leader := s.Leader(leaf).ID
	s.Drop = func(e world.Event) bool { return e.Message == host.KindCosign && e.Machine == leader }
	expectCountWithin(t, s, 150*time.Millisecond)
}

// A recorder that has just answered, and then records nothing, costs one short pause.
func TestASpareStandsInForARecorderThatIsLate(t *testing.T) {
	t.Parallel()
	for _, late := range recordedFederation.Manifest.Recorders(leaf) {
		s := newRecordedVote(t)
		passUntil(s, heldCloses-time.Millisecond)
		s.Drop = func(e world.Event) bool {
			return e.Machine.Office == late && e.Peer.Office == late && e.Message == host.KindLog
		}
		expectCountWithin(t, s, 450*time.Millisecond)
	}
}
