package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/guestbook"
	"referendum/protocol"
)

// countTickets counts the tickets that doors send from now on.
func countTickets(s *simulation.Simulation) *int {
	tickets := new(int)
	s.Tap(func(e world.Event) {
		if e.Kind == world.FrameOut && len(e.Body) > 0 && protocol.Kind(e.Body[0]) == protocol.KindTicket {
			*tickets++
		}
	})
	return tickets
}

// No message between the replicas arrives from just before her join, so only her own door knows of her when the power goes.
func TestAPowerCutForgetsNobodyWhoHasATicket(t *testing.T) {
	t.Parallel()
	for at := range 3 {
		t.Run(fmt.Sprint("door ", at), func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			useDoor(s, at)
			v, tickets := arriving(s, 2*sec, 20*time.Millisecond), countTickets(s)
			s.Pass(2 * sec)
			s.Drop = func(e world.Event) bool { return e.Message == host.KindLog || e.Message == host.KindDoor }
			if !s.RunUntil(sec, func() bool { return *tickets > 0 }) {
				t.Fatal("she got no ticket")
			}
			s.Drop = nil
			for _, m := range s.Offices[leaf] {
				m.CutPower()
				s.After(5*sec, m.Start)
			}
			s.After(sec, v.Quit)
			finishVote(t, s)
			expectSeal(t, s, 0, 0, 1)
		})
	}
}

// This is the limit. The office loses its power as it writes her join, and so has what it would have if she had never come.
// But then it has given her no ticket, and it serves her if she goes on trying.
func TestAJoinThatReachedNoDiskGotNoTicket(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	arriving(s, 2*sec, 20*time.Millisecond)
	tickets, isWriting := countTickets(s), false
	s.Offices[leaf][0].Disk.Mishap = func(file string, op world.Op) world.Mishap {
		if file != guestbook.File || op != world.Write || isWriting {
			return world.None
		}
		isWriting = true
		return world.PowerCutBefore
	}
	if !s.RunUntil(3*sec, func() bool { return isWriting }) || *tickets > 0 {
		t.Fatalf("she has %d tickets, and her join is being written: %v", *tickets, isWriting)
	}
	for _, m := range s.Offices[leaf] {
		m.CutPower()
		s.After(3*sec, m.Start)
	}
	addHonest(s, 39, 5*sec, 6*sec)
	expectSaved(t, s, s.Voters)
}

// giveUpAtAFollower has ten voters join at the door of replica 2, and give up half a second later.
func giveUpAtAFollower(s *simulation.Simulation) {
	useDoor(s, 2)
	for _, v := range addHonest(s, 10, sec, sec) {
		s.After(sec+sec/2, v.Quit)
	}
}

// The leader drops each join that the other doors pass on.
func TestALeaderCannotHideAVoterWhomAFollowerHasSeen(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, time.Minute)
	giveUpAtAFollower(s)
	l := lyingLeader(s)
	l.hears = append(l.hears, func(_ federation.ReplicaID, kind host.Kind, body []byte) []byte {
		term, notes, err := door.ParseNotes(body)
		if kind != host.KindDoor || err != nil {
			return body
		}
		return door.EncodeNotes(term, slices.DeleteFunc(notes, func(n door.Note) bool { return n.Kind == door.Joined || n.Kind == door.Unlogged }))
	})
	finishVote(t, s)
	if listed := s.Seal(leaf, 0).NotServed; listed != uint64(len(s.Voters)) {
		t.Errorf("%s, and %d are listed", lieWorks, listed)
	}
}

// Nothing from that door reaches the leader for half a minute. The other follower passes the joins on, and nobody is unseated.
func TestJoinsGetPastABadLinkToTheLeader(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, time.Minute)
	giveUpAtAFollower(s)
	s.Pass(sec / 2)
	term := simulation.NodeOn(s.Leader(leaf)).Status().Term
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindDoor && e.Machine.Replica+e.Peer.Replica == 2
	}
	s.Pass(30 * sec)
	s.Drop = nil
	if now := simulation.NodeOn(s.Leader(leaf)).Status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
	finishVote(t, s)
	expectSeal(t, s, 0, 0, len(s.Voters))
}

func failBooks(s *simulation.Simulation) {
	for _, m := range s.Offices[leaf] {
		m.Disk.Mishap = func(file string, op world.Op) world.Mishap {
			if file == guestbook.File && op != world.Read {
				return world.Fail
			}
			return world.None
		}
	}
}

// A door needs no disk to serve its voters.
func TestADoorWhoseBookCannotBeWrittenStillServes(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	failBooks(s)
	expectSaved(t, s, addLastCrowd(s))
}

// A door whose disk fails gives its ticket all the same, and only the leader's entry could then keep her join.
func TestAFailoverListsAVoterWhoseDoorCouldNotWrite(t *testing.T) {
	known.Bug(t, "failover-forgets-last-joins", "0 ballots and 0 voters not served, want 0 and 1")
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	failBooks(s)
	useDoor(s, 2)
	v, tickets := arriving(s, 2*sec, 100*time.Millisecond), countTickets(s)
	s.Pass(2 * sec)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindDoor }
	if !s.RunUntil(sec, func() bool { return *tickets > 0 }) {
		t.Fatal("she got no ticket")
	}
	s.Drop = nil
	failOffice(s, "kill", 0, 5*sec)
	s.After(sec, v.Quit)
	finishVote(t, s)
	expectSeal(t, s, 0, 0, 1)
}
