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
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// These lies still work. journal/collusion.md says why no honest party can stop them.

// The leader says that a run is void, and has it counted. Its voters take that for no
// answer, and get the receipts of that very run from the next leader.
func TestARunThatWasCalledOffCountsOnceAndGivesItsReceipts(t *testing.T) {
	t.Parallel()
	s, told := newTown(t, 1, 200, townCloses), map[*simulation.Voter]shuffle.RunID{}
	fillPoolFirst(t, s)
	l, voters := lyingLeader(s), addLastCrowd(s)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return hideVoids(edited{session, func(e *voter.Effect) {
			if e.Action == voter.Report && e.Progress.Stage == voter.Voided && told[v] == (shuffle.RunID{}) {
				told[v] = e.Progress.Run
			}
		}})
	}
	l.swapReceipts(false, func(_ sig.PublicKey, void protocol.Void) [][]byte { return [][]byte{void.Frame()} })
	s.Run(townCloses + time.Minute)
	if len(told) != len(voters) {
		t.Fatalf("only %d of %d voters have heard the lie", len(told), len(voters))
	}
	expectSeal(t, s, 0, len(voters), 0)
	for _, v := range voters {
		if v.Done && v.Results[0].State != voter.Saved {
			t.Fatalf("a voter whose ballot counts is told %+v", v.Results)
		}
	}
	s.WrapHost, s.WrapNode = nil, nil
	s.Offices[leaf][0].Kill()
	s.Offices[leaf][0].Start()
	s.Run(time.Minute)
	expectSaved(t, s, voters)
	for _, v := range voters {
		if v.Results[0].Receipt.Cast.Run != told[v] {
			t.Fatal("a voter's receipt is not of the run that was called off")
		}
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
