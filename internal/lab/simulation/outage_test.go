package simulation_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/voter"
)

var outages = map[string]func(*world.Machine) (mend func()){
	"pause":   (*world.Machine).Pause,
	"isolate": (*world.Machine).Isolate,
	"kill": func(m *world.Machine) func() {
		m.Kill()
		return m.Start
	},
}

// The office goes once its log has the run and before any receipt, and is back after the
// close, or long after the hard stop. Those ballots were cast in time.
func TestAnIssuedRunHasItsReceiptsHoweverLateTheOfficeRecovers(t *testing.T) {
	t.Parallel()
	const closes = 15 * time.Second
	for name, fault := range outages {
		for _, back := range []time.Duration{closes + 4*time.Second, closes + 3*townMixing.Overtime} {
			t.Run(fmt.Sprintf("%s until %v", name, back), func(t *testing.T) {
				s := newBusyTown(t, 1, 40, closes)
				voters := addHonest(s, 40, time.Second, 2*time.Second)
				awaitDispatch(t, s, protocol.TopicMixed)
				s.Drop = func(e world.Event) bool { return e.Message == host.KindCosign }
				if err := s.Await("the entry", time.Second, func() bool { return simulation.NodeOn(s.Leader(leaf)).Status().Runs.Issued > 0 }); err != nil {
					t.Fatal(err)
				}
				for _, m := range s.Offices[leaf] {
					s.After(back-s.Now(), fault(m))
				}
				if s.Pass(back - s.Now()); saved(s) > 0 {
					t.Fatal("the outage came too late")
				}
				s.Drop = nil
				expectSaved(t, s, voters)
				expectSeal(t, s, 0, len(voters), 0)
			})
		}
	}
}

// A batch is on two disks. One is then wiped while the other is away, and must not
// help the replica that lacks the batch to lead.
func TestAWipedReplicaDoesNotVoteABatchAway(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters, office := addLastCrowd(s), s.Offices[leaf]
	s.Pass(townLastCall - time.Second)
	mend := s.Cut(office[0], office[2])
	if err := s.Await("the receipts", 6*time.Second, func() bool { return saved(s) == len(voters) }); err != nil {
		t.Fatal(err)
	}
	s.After(10*time.Second, office[0].Isolate())
	mend()
	office[1].Disk.Restore(nil)
	office[1].Start()
	s.RunUntil(time.Minute, func() bool { return s.Err() != nil || s.Seal(leaf, 0) != nil })
	if seal := s.Seal(leaf, 0); seal != nil && seal.Saved() < uint64(len(voters)) {
		t.Fatal("the seal lacks ballots that had receipts")
	}
	expectSaved(t, s, voters)
}

// The leader is cut off with the entry in its own log only, and is back once another has begun a term.
func TestADeposedLeaderIssuesNoRun(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters, r, proposed := addLastCrowd(s), newReader(s), false
	s.Drop = func(e world.Event) bool {
		proposed = proposed || r.mixed != nil && bytes.Contains(e.Body, ballotbox.IssueHead(r.mixed[0].Run))
		return proposed
	}
	if err := s.Await("the entry", time.Minute, func() bool { return proposed }); err != nil {
		t.Fatal(err)
	}
	first, mend := r.mixed[0].Run, s.Leader(leaf).Isolate()
	s.Drop = nil
	if err := s.Await("a new term", 5*time.Second, func() bool { return s.Running(leaf)[1].Replica().AppliedTerm > first.Term() }); err != nil {
		t.Fatal(err)
	}
	mend()
	expectSaved(t, s, voters)
	if _, err := s.Running(leaf)[0].Transcript(first); err == nil {
		t.Error("the run was issued in a later term")
	}
}

// followerOutages leave the leader running, and its voters with it.
var followerOutages = map[string]func(s *simulation.Simulation, m *world.Machine) (mend func()){
	"paused":   func(_ *simulation.Simulation, m *world.Machine) func() { return m.Pause() },
	"isolated": func(_ *simulation.Simulation, m *world.Machine) func() { return m.Isolate() },
	"deaf":     func(s *simulation.Simulation, m *world.Machine) func() { return s.Cut(s.Offices[leaf][0], m) },
	"apart": func(s *simulation.Simulation, m *world.Machine) func() {
		there, back := s.Cut(s.Offices[leaf][0], m), s.Cut(m, s.Offices[leaf][0])
		return func() { there(); back() }
	},
	"mute": func(s *simulation.Simulation, m *world.Machine) func() { return s.Cut(m, s.Offices[leaf][0]) },
}

func TestFollowersAwayAcrossTheCloseLoseNoBallot(t *testing.T) {
	t.Parallel()
	for name, fault := range followerOutages {
		for _, step := range steps {
			t.Run(name+" at "+step.name, func(t *testing.T) {
				t.Parallel()
				s := newBusyTown(t, 1, 200, townCloses)
				voters := addLastCrowd(s)
				step.await(t, s)
				for _, m := range s.Offices[leaf][1:] {
					s.After(townCloses+10*time.Second-s.Now(), fault(s, m))
				}
				expectSaved(t, s, voters)
				expectSeal(t, s, 0, len(voters), 0)
			})
		}
	}
}

// Each leader in turn is struck, from just before last call until after the closing time.
func TestTicketsAreServedThroughFailoversAtLastCall(t *testing.T) {
	t.Parallel()
	for name, fault := range outages {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				s := newBusyTown(t, seed, 400, townCloses)
				voters := addHonest(s, 70, townLastCall-4*time.Second, townLastCall)
				for at := townLastCall - time.Second; at < townCloses+4*time.Second; at += 4 * time.Second {
					s.After(at+s.Between(0, time.Second), func() {
						if m := s.Leader(leaf); m != nil {
							s.After(2500*time.Millisecond, fault(m))
						}
					})
				}
				expectSaved(t, s, voters)
				expectSeal(t, s, 0, len(voters), 0)
			})
		}
	}
}

// A door dates a join while its office has no leader, and a wallet keeps that through a reload.
func TestTicketsAreGivenWithoutALeader(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	const back = townCloses + 20*time.Second
	for _, m := range s.Offices[leaf][:2] {
		s.After(10*time.Second, func() { s.After(back-s.Now(), outages["kill"](m)) })
	}
	for _, v := range voters[:20] {
		s.After(townCloses+5*time.Second, v.Vanish)
	}
	s.Pass(back)
	expectSaved(t, s, voters)
}

// It may have met the one dial of a voter who has been trying since last call.
func TestAQuickFailoverAtTheCloseCostsOneWayBack(t *testing.T) {
	t.Parallel()
	for _, served := range []bool{true, false} {
		s := newTown(t, 1, 200, townCloses)
		fillPoolForLastCall(s)
		voters, resume := addLastCrowd(s), func() {}
		if !served {
			resume = stopRelays(s)
		}
		s.Pass(townCloses - 100*time.Millisecond)
		s.Leader(leaf).Kill()
		for _, v := range voters {
			v.Returns = time.Second
			v.Vanish()
		}
		resume()
		if s.Pass(recovered(townLastCall, townCloses) + sec - s.Now()); served && s.Seal(leaf, 0) == nil {
			t.Error("there is no seal yet")
		}
		expectSaved(t, s, voters)
	}
}

// Nobody is left in line. Then ticket holders come back to an office
// that is still getting over one fault, and its leader fails at the close.
func TestTicketHoldersWhoComeBackBetweenTwoFaultsAreNotForgotten(t *testing.T) {
	t.Parallel()
	for _, n := range []int{5, 40} {
		s := newTown(t, 1, 200, townCloses)
		voters := addHonest(s, n, townLastCall-3*time.Second, townLastCall-time.Second)
		for _, v := range voters {
			leaveWithTicket(s, v, townCloses-1500*time.Millisecond)
		}
		s.Pass(townCloses - 3*time.Second)
		first := s.Leader(leaf)
		first.Kill()
		s.After(100*time.Millisecond, first.Start)
		s.Pass(3*time.Second - 20*time.Millisecond)
		if s.Leader(leaf).Kill(); n >= townMixing.Floor {
			expectSaved(t, s, voters)
		} else {
			expectUnserved(t, s, voters, protocol.Stranded)
		}
	}
}

// A replica that has just restarted is elected. Its follower sends it joins before it
// is ready, and so before its office has heard of the term.
func TestALeaderThatHasJustRestartedLosesNoJoin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newBusyTown(t, seed, 400, time.Minute)
		for _, v := range addHonest(s, 400, 6*time.Second, 9*time.Second) {
			v.Watch = func(v *simulation.Voter, p voter.Progress) {
				if p.Err != nil && strings.Contains(p.Err.Error(), "said nothing for a long time") {
					t.Errorf("seed %d: the leader never heard of voter %d", seed, v.Number)
				}
			}
		}
		s.Pass(5 * time.Second)
		first := s.Leader(leaf)
		first.Kill()
		s.After(2*time.Second, first.Start)
		s.Pass(1700 * time.Millisecond)
		s.After(7*time.Second, s.Leader(leaf).Pause())
		s.Pass(20 * time.Second)
	}
}

func TestNoRunStartsAfterTheHardStop(t *testing.T) {
	t.Parallel()
	for margin, served := range map[time.Duration]bool{-15 * time.Second: true, time.Second: false} {
		s := newTown(t, 1, 200, townCloses)
		fillPoolForLastCall(s)
		voters := addLastCrowd(s)
		back := townCloses + townMixing.Overtime + margin
		s.Pass(townLastCall)
		for _, m := range s.Offices[leaf] {
			s.After(back-s.Now(), outages["kill"](m))
		}
		if s.Pass(back - s.Now()); served {
			expectSaved(t, s, voters)
		} else {
			finishVote(t, s)
			if seal := s.Seal(parent, 0); seal.Ballots() != 0 || seal.Saved()+seal.NotServed+seal.Uncounted != 200 || s.Seal(leaf, 0).Closed.Sub(federationtest.Opens) > back+time.Second {
				t.Errorf("the seal does not own up at once: %+v", s.Seal(leaf, 0).Seal)
			}
			for _, v := range voters {
				expectRefusal(t, v, 0, protocol.HardStop)
			}
		}
	}
}
