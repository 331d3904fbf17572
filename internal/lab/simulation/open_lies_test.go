package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/sig"
	"referendum/voter"
)

// These lies still work. journal/collusion.md says why no honest party can stop them.

func TestNoRunThatWasCalledOffCounts(t *testing.T) {
	known.Bug(t, "called-off-run-counts", "were told that it was called off")
	t.Parallel()
	s, told := newTown(t, 1, 200, townCloses), map[*simulation.Voter]bool{}
	fillPoolFirst(t, s)
	l, voters := lyingLeader(s), addLastCrowd(s)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return hideVoids(edited{session, func(e *voter.Effect) {
			if e.Action == voter.Report && e.Progress.Stage == voter.Voided {
				told[v] = true
			}
		}})
	}
	l.swapReceipts(false, func(_ sig.PublicKey, void protocol.Void) [][]byte { return [][]byte{void.Frame()} })
	s.Run(townCloses + time.Minute)
	if s.Running(leaf)[1].Status().Runs.Issued > 0 && len(told) == len(voters) {
		t.Error("a run counts, whose voters were told that it was called off")
	}
}

// The leader drops a run that is mixed, and a colluder casts one of its ballots in the next.
func TestNobodyCastsACopyOfAStrangersBallot(t *testing.T) {
	known.Bug(t, "strangers-ballot-is-copied", "the copy counts")
	t.Parallel()
	s := newBusyTown(t, 1, 1000, townCloses)
	l, r := lyingLeader(s), newReader(s)
	addHonest(s, 100, time.Second, 1200*time.Millisecond)
	addHonest(s, 99, 4*time.Second, 4200*time.Millisecond)
	l.on(protocol.TopicMixed, func(_ federation.ReplicaID, d *protocol.Dispatch) bool { return d.Run != r.mixed[0].Run })
	s.Run(4 * time.Second)
	copied := ballotsIn(s, 0, r.mixed[0])[0]
	newColluder(s, 0, copied.Token, copied.Envelope(s.Manifest, leaf, sig.NewSealer(s.NewRand(), s.Manifest.Offices[leaf].Gateway))).dial()
	if s.Run(townCloses + time.Minute); s.Seal(leaf, 0).Saved() > uint64(len(s.Voters)+len(s.Fillers)) {
		t.Error("the copy counts")
	}
}

func TestARelayThatSaysFalselyThatItHasLostARunIsBlamed(t *testing.T) {
	known.Bug(t, "relay-spoils-unblamed", "nobody blames it")
	t.Parallel()
	var log strings.Builder
	s, lies := newBusyTown(t, 1, 200, townCloses), 0
	s.Trace(&log)
	addLastCrowd(s)
	relayLies["it has lost the run"](lyingRelay(s), &lies)
	expectAllServed(t, s, &lies)
	hasAlarm := func(n simulation.Node) bool { return strings.Contains(n.Replica().Alarm, "relay") }
	if !strings.Contains(log.String(), "a relay gave a false reply") && !slices.ContainsFunc(s.Running(leaf), hasAlarm) {
		t.Error("the relay has spoilt a run, and nobody blames it")
	}
}
