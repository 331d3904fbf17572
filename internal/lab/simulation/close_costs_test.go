package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/holder"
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
	before, syncs, aboutRecords := recorded(), countSyncs(s), 0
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
	expect("syncs until the seal", *syncs, 150)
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

// The simulator has no connections, so this takes the first message for bulk between two replicas for a dial.
func TestALeaderDialsNoKeeperAtTheClose(t *testing.T) {
	t.Parallel()
	const closes, voters = 30 * time.Second, 100
	s, large := newUplinkTown(t, 1, 3, voters, closes), 0
	connected := map[[2]federation.ReplicaID]bool{}
	s.Tap(func(e world.Event) {
		if e.Kind != world.Sent || e.Message != host.KindCopy || e.Machine.Office != leaf || e.Peer.Office == leaf {
			return
		}
		way := [2]federation.ReplicaID{e.Machine, e.Peer}
		if s.Now() < closes {
			connected[way] = true
		} else if large++; !connected[way] {
			t.Errorf("%v dials %v", e.Machine, e.Peer)
		}
	})
	for i := range voters { // one at a time, so that no entry is large
		passUntil(s, time.Duration(i)*100*time.Millisecond)
		addPoolVoters(s, 1)
	}
	if passUntil(s, closes+time.Second); s.Seal(leaf, 0) == nil || large == 0 {
		t.Errorf("the seal is %v after %d large messages", s.Seal(leaf, 0), large)
	}
}

// The load of a close makes some keepers late, so large entries go to others, which pass them on within their offices.
func TestNobodyDialsAtTheCloseWhicheverKeeperIsLate(t *testing.T) {
	t.Parallel()
	for _, late := range recordedFederation.Manifest.KeeperOffices(leaf) {
		s, large := newRecordedVote(t), 0
		passUntil(s, heldCloses-5*time.Second)
		connected := map[[2]federation.ReplicaID]bool{}
		s.Tap(func(e world.Event) {
			switch way := [2]federation.ReplicaID{e.Machine, e.Peer}; {
			case e.Kind != world.Sent || e.Message != host.KindCopy:
			case s.Now() < heldCloses:
				connected[way], connected[[2]federation.ReplicaID{e.Peer, e.Machine}] = true, true
			case e.Machine.Office == e.Peer.Office && slices.Contains(way[:], s.Leader(e.Peer.Office).ID): // Raft's entries have opened that one
			default:
				if large++; !connected[way] {
					t.Errorf("while office %d is late, %v dials %v", late, e.Machine, e.Peer)
				}
			}
		})
		passUntil(s, heldCloses-time.Millisecond)
		s.Drop = func(e world.Event) bool {
			return e.Machine.Office == late && e.Peer.Office == leaf && e.Message == host.KindKeeper
		}
		if expectCountWithin(t, s, time.Second); large == 0 {
			t.Error("no entry was large")
		}
	}
}

// Each of a town's last batches fills its first window. While the recorders are slow to log one, the line is idle.
func TestNoQuestionWaitsForTheRecordsOfAnother(t *testing.T) {
	t.Parallel()
	const closes, voters, questions = 30 * time.Second, 100, 3
	s := newUplinkTown(t, questions, 3, voters, closes)
	addPoolVoters(s, voters)
	passUntil(s, closes-time.Millisecond)
	shown := map[int]bool{}
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindToHolder {
			if m, err := holder.ParseMessage(e.Body); err == nil && m.Topic == holder.Batch {
				shown[m.Referendum] = true
			}
		}
	})
	s.Drop = func(e world.Event) bool { return e.Machine.Office != leaf && e.Message == host.KindLog }
	if s.Pass(700 * time.Millisecond); len(shown) != questions {
		t.Errorf("only the batches of %v have been shown", shown)
	}
	s.Drop = nil
	finishVote(t, s)
}
