package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/guestbook"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
	"referendum/wire"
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

// A door is cut from all other servers until the total is out, and its voters give up as soon as they have a ticket, or after a while.
func TestATicketOutlastsWhateverBefallsItsDoor(t *testing.T) {
	t.Parallel()
	for at := range 3 {
		s := newTown(t, 1, 200, laterClose)
		useDoor(s, at)
		voters := addHonest(s, 20, 5*sec, 7*sec)
		s.After(6*sec, func() { s.Drop = peerMessagesOf(at) })
		ticketed := map[int]bool{}
		s.Tap(func(e world.Event) {
			if framed(world.FrameOut, protocol.KindTicket)(e) && protocol.ReadTicket(wire.NewReader(e.Body[1:])).Lanes != 0 && !ticketed[e.Address] {
				ticketed[e.Address] = true
				s.After(0, voters[e.Address].Quit)
			}
		})
		for _, v := range voters {
			s.After(v.Arrives+sec/2, v.Quit)
		}
		s.Pass(laterClose + time.Minute)
		s.Drop = nil
		finishVote(t, s)
		if listed := int(s.Seal(leaf, 0).NotServed); len(ticketed) == 0 || listed < len(ticketed) {
			t.Errorf("door %d gave %d tickets, and the seal lists %d voters", at, len(ticketed), listed)
		}
	}
}

// No message between the replicas arrives from just before her join, so only her own door knows of her when the power goes.
func TestAPowerCutForgetsNobodyWhoHasATicket(t *testing.T) {
	t.Parallel()
	for at := range 3 {
		t.Run(fmt.Sprint("door ", at), func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			useDoor(s, at)
			v := arriving(s, 2*sec, 20*time.Millisecond)
			s.Pass(2 * sec)
			cutPowerAfterTicket(t, s, v)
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

func TestALeaderCannotHideAVoterWhomAFollowerHasSeen(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, time.Minute)
	giveUpAtAFollower(s)
	expectListedDespiteALiar(t, s)
}

func TestALeaderCannotHideAVoterWhomAnAddedDoorHasSeen(t *testing.T) {
	t.Parallel()
	s := newLongCity(t)
	for _, v := range addHonest(s, 10, 2*sec, 2*sec) {
		s.After(2*sec+sec/2, v.Quit)
	}
	expectListedDespiteALiar(t, s)
}

// newLongCity returns a town that closes after a minute, and whose voters all go to its first added door.
func newLongCity(t *testing.T) *simulation.Simulation {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Mixing: townMixing, Referenda: []federation.DraftReferendum{hours{0, time.Minute}.referendum(0)},
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: cityRoll, Doors: 2}, {ID: "P"}},
	})})
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(e *voter.Effect) { e.To.Replica = 3 }}
	}
	return s
}

// cutPowerAfterTicket loses the messages between an office's servers from now until a voter has a ticket. Then
// all replicas lose their power for a while, and she gives up. Only her own door has known of her.
func cutPowerAfterTicket(t *testing.T, s *simulation.Simulation, v *simulation.Voter) {
	t.Helper()
	tickets := countTickets(s)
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
}

func TestAnAddedDoorThatOutlastsTheReplicasHandsInItsJoins(t *testing.T) {
	t.Parallel()
	s := newLongCity(t)
	v := arriving(s, 3*sec, 20*time.Millisecond)
	s.Pass(3 * sec)
	cutPowerAfterTicket(t, s, v)
	s.Pass(time.Minute)
	finishVote(t, s)
	expectSeal(t, s, 0, 0, 1)
}

// She begins in time, during an outage that lasts until after the closing time. Her join then meets a second one.
func TestAPowerCutAfterTheClosingTimeForgetsNobodyWhoHasATicket(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	useDoor(s, 2)
	v := arriving(s, townLastCall-sec, 20*time.Millisecond)
	failOffice(s, "kill", townLastCall-2*sec, townCloses+sec)
	s.Pass(townCloses + sec)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindDoor }
	awaitEvent(t, s, framed(world.FrameIn, protocol.KindJoin))
	cutPowerAfterTicket(t, s, v)
	s.Pass(time.Minute)
	finishVote(t, s)
	expectSeal(t, s, 0, 0, 1)
}

// The other two replicas keep the log going, so this door's voters need not wait for its disk.
func TestAHangingDiskHoldsNoVoterBackForLong(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	useDoor(s, 2)
	arriving(s, 2*sec, 20*time.Millisecond)
	s.Pass(2 * sec)
	resume, tickets := s.Offices[leaf][2].Disk.Hang(), countTickets(s)
	awaitEvent(t, s, framed(world.FrameIn, protocol.KindJoin))
	if s.Pass(timing.Leeway); *tickets == 0 {
		t.Error("her door has been silent for longer than a run allows")
	}
	resume()
	addHonest(s, 39, sec, 2*sec)
	expectSaved(t, s, s.Voters)
}

// Ten voters come in each second, so the book is never empty. A join stays there until its entry counts, and until the next look.
func TestTheBookOfABusyDoorStaysSmall(t *testing.T) {
	t.Parallel()
	const voters, recordSize = 600, 149
	s := newTown(t, 1, 1000, 2*time.Minute)
	addHonest(s, voters, sec, time.Minute)
	s.Pass(time.Minute)
	const most = 10 * int((timing.Unkept+2*timing.QueuedEvery)/sec)
	if records := len(s.Offices[leaf][0].Disk.Bytes(guestbook.File)) / recordSize; records == 0 || records > most {
		t.Errorf("after %d voters the file has %d records", voters, records)
	}
}

// Their joins lie unread in the doors that stand still, and then seem to have had round trips of 20 s. In some of
// these runs a voter reports a lull too, so that the office has to make up the whole pause.
func TestAPausedDoorDoesNotPassForASlowLine(t *testing.T) {
	t.Parallel()
	const from, to = cityLastCall - 2*sec, cityLastCall + 18*sec
	for seed := range uint64(15) {
		s := newCity(t, 3*seed, 3)
		addHonest(s, 20, 2*sec, cityLastCall)
		addHonest(s, 20, cityLastCall-sec, cityLastCall)
		s.Pass(from)
		each(append(s.Offices[leaf][1:2:2], s.Doors[leaf]...), func(m *world.Machine) { s.After(to-from, m.Pause()) })
		s.Pass(to - from)
		limit := to + timing.WayBack(timing.MostBackOff, protocol.Breadth(&s.Manifest.Offices[leaf])) + 2*sec
		if !s.RunUntil(limit-s.Now(), func() bool { return s.Seal(leaf, 0) != nil }) {
			t.Errorf("seed %d: the pause has cost more than the longest way back: %+v", 3*seed, simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0].Shutting)
		}
	}
}

// expectListedDespiteALiar ends a vote whose leader drops each join that the other doors pass on.
func expectListedDespiteALiar(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	l := lyingLeader(s)
	l.hears = append(l.hears, func(_ federation.ReplicaID, kind host.Kind, body []byte) []byte {
		term, notes, err := door.ParseNotes(body)
		if kind != host.KindDoor || err != nil {
			return body
		}
		return door.EncodeNotes(term, slices.DeleteFunc(notes, func(n door.Note) bool {
			return n.Kind == door.Joined || n.Kind == door.Entered || n.Kind == door.Unlogged
		}))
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

// Their door is cut off from the leader until after the close, and soon follows nobody. It still reaches the other follower.
func TestADoorWithoutALeaderHandsItsJoinsToThoseThatItReaches(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, laterClose)
	s.Pass(sec)
	s.Drop = func(e world.Event) bool {
		return e.Machine.Office == leaf && e.Peer.Office == leaf && e.Machine.Replica+e.Peer.Replica == 2
	}
	joinAndGiveUp(t, s, 2)
	s.Pass(laterClose + time.Minute)
	s.Drop = nil
	finishVote(t, s)
	expectCounts(t, s, 0, 0, len(s.Voters))
}

// An added door that hears both followers goes on giving tickets.
func TestAnAddedDoorWithoutALeaderHandsItsJoinsToThoseThatItReaches(t *testing.T) {
	t.Parallel()
	s := newLongCity(t)
	s.Pass(sec)
	leader := s.Leader(leaf).ID
	s.Drop = func(e world.Event) bool {
		return e.Machine.Office == leaf && e.Peer.Office == leaf && (e.Machine == leader && e.Peer.Replica == 3 || e.Peer == leader && e.Machine.Replica == 3)
	}
	s.Pass(sec / 2)
	tickets := countTickets(s)
	for _, v := range addHonest(s, 10, 0, 0) {
		s.After(sec/2, v.Quit)
	}
	if s.Pass(3 * time.Minute); *tickets != len(s.Voters) {
		t.Fatalf("%d voters got tickets", *tickets)
	}
	s.Drop = nil
	finishVote(t, s)
	expectCounts(t, s, 0, 0, len(s.Voters))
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

// This is the limit again. A door whose disk fails gives its ticket all the same, and only the leader's entry then keeps her join.
// If the office fails before that entry is written, nothing remembers her. But it serves her if she goes on trying.
func TestAVoterWhoseDoorCouldNotWriteIsServedOrListedAsBefore(t *testing.T) {
	t.Parallel()
	for _, reachesLeader := range []bool{true, false} {
		s := newTown(t, 1, 200, townCloses)
		failBooks(s)
		useDoor(s, 2)
		v, tickets := arriving(s, 2*sec, 100*time.Millisecond), countTickets(s)
		s.Pass(2 * sec)
		s.Drop = func(e world.Event) bool { return e.Message == host.KindDoor && !reachesLeader }
		if !s.RunUntil(sec, func() bool { return *tickets > 0 }) {
			t.Fatal("she got no ticket")
		}
		if s.Drop = nil; reachesLeader {
			failOffice(s, "kill", timing.Slack, 5*sec)
			s.After(sec, v.Quit)
			finishVote(t, s)
			expectSeal(t, s, 0, 0, 1)
		} else {
			failOffice(s, "kill", 0, 5*sec)
			addHonest(s, 39, 6*sec, 7*sec)
			expectSaved(t, s, s.Voters)
		}
	}
}

// Her join reaches the leader only after the doors have shut, while it waits for another voter's ballots.
func TestAJoinThatIsHandedInAfterTheDoorsHaveShutIsListed(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	useDoor(s, 2)
	s.After(2*sec+sec/2, arriving(s, 2*sec, 20*time.Millisecond).Quit)
	arriving(s, townLastCall-sec, 20*time.Millisecond)
	s.FillPool(leaf, 6*sec, 7*sec)
	lostUntil := map[door.Kind]time.Duration{door.Joined: 3 * sec, door.Entered: townCloses + sec, door.Unlogged: townCloses + sec, door.Answered: townCloses + 5*sec}
	s.Drop = func(e world.Event) bool {
		_, notes, _ := door.ParseNotes(e.Body)
		isLost := func(n door.Note) bool {
			return s.Now() < lostUntil[n.Kind] && (n.Kind != door.Answered || s.Now() > townLastCall-sec)
		}
		return e.Message == host.KindDoor && slices.ContainsFunc(notes, isLost)
	}
	s.Pass(townCloses + 5*sec)
	finishVote(t, s)
	expectCounts(t, s, 0, 1, 1)
}

// They come at the last moment, and give up at once. The leader takes the second of either follower, and their door is only one of those.
func TestALeaderCannotHideAVoterWhoComesJustBeforeTheClose(t *testing.T) {
	t.Parallel()
	for ignored := 1; ignored <= 2; ignored++ {
		s := newTown(t, 1, 200, townCloses)
		useDoor(s, 2)
		for _, v := range addHonest(s, 10, townLastCall-sec, townLastCall-sec) {
			s.After(townLastCall-sec/2, v.Quit)
		}
		ignoreSecondsOf(s, ignored)
		expectListedDespiteALiar(t, s)
	}
}

func ignoreSecondsOf(s *simulation.Simulation, replica int) {
	s.Drop = func(e world.Event) bool {
		_, notes, _ := door.ParseNotes(e.Body)
		return e.Message == host.KindDoor && e.Machine.Replica+e.Peer.Replica == replica &&
			slices.ContainsFunc(notes, func(n door.Note) bool { return n.Kind == door.Seconded })
	}
}

// Their own network keeps them out until 3 s before the closing time, which is too late for any join to be found missing.
func TestALeaderCannotHideAVoterBehindTheOtherFollowersSecond(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	const through = townCloses - 3*sec
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return sideDoor(boaster(session, through), 2)
	}
	for _, v := range addHonest(s, 2, through, through) {
		s.After(through+sec/2, v.Quit)
	}
	ignoreSecondsOf(s, 2)
	expectListedDespiteALiar(t, s)
}

// The lying leader is then switched off, and the next one closes.
func TestACloseCountsOnlyWithTheSecondsOfAMajority(t *testing.T) {
	t.Parallel()
	type seconds = []ballotbox.Second
	for name, entryOf := range map[string]func(*ballotbox.Close, seconds) []byte{
		"none":          func(c *ballotbox.Close, _ seconds) []byte { return c.Entry() },
		"its own":       func(c *ballotbox.Close, all seconds) []byte { return c.SecondedEntry(all[:1]) },
		"its own twice": func(c *ballotbox.Close, all seconds) []byte { return c.SecondedEntry(seconds{all[0], all[0]}) },
		"one without its requests": func(c *ballotbox.Close, all seconds) []byte {
			all[1].Requests = all[1].Requests[min(1, len(all[1].Requests)):]
			return c.SecondedEntry(all)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			giveUpAtAFollower(s)
			s.Drop = func(e world.Event) bool { // so the leader logs none of them
				_, notes, _ := door.ParseNotes(e.Body)
				return e.Message == host.KindDoor && e.Machine.Replica*e.Peer.Replica == 0 &&
					slices.ContainsFunc(notes, func(n door.Note) bool {
						return n.Kind == door.Joined || n.Kind == door.Entered || n.Kind == door.Unlogged
					})
			}
			lies := alterCloses(s, entryOf)
			if !s.RunUntil(townCloses+time.Minute, func() bool { return *lies > 0 }) {
				t.Fatal("the leader has not lied")
			}
			s.Pass(timing.Tick)
			if phase := simulation.NodeOn(s.Offices[leaf][1]).Status().Referenda[0].Phase; phase != api.Open {
				t.Fatal(lieWorks, "and the vote is", phase)
			}
			s.Offices[leaf][0].Kill()
			finishVote(t, s)
			expectCounts(t, s, 0, 0, len(s.Voters))
		})
	}
}

// laterClose is so long after the joins that the office does not wait for their voters.
const laterClose = 3 * time.Minute

func TestAPowerCutThatEndsOneDiskForgetsNobody(t *testing.T) {
	t.Parallel()
	cutPowerAfterJoins(t, func(replica, chosen int) bool { return replica == chosen })
}

func TestAPowerCutThatEndsTwoDisksForgetsNobody(t *testing.T) {
	t.Parallel()
	cutPowerAfterJoins(t, func(replica, chosen int) bool { return replica != chosen })
}

// cutPowerAfterJoins has the office lose its power a moment after some joins, whose voters never return.
// Some replicas come back without their disks. It tries each door, with each replica as the chosen one.
func cutPowerAfterJoins(t *testing.T, losesDisk func(replica, chosen int) bool) {
	for at := range 3 {
		for chosen := range 3 {
			t.Run(fmt.Sprint("door ", at, " disk ", chosen), func(t *testing.T) {
				s := newTown(t, 1, 200, laterClose)
				joinAndGiveUp(t, s, at)
				for i, m := range s.Offices[leaf] {
					if m.CutPower(); losesDisk(i, chosen) {
						m.Disk.Restore(nil)
					}
					s.After(3*sec, m.Start)
				}
				s.Pass(laterClose)
				finishVote(t, s)
				expectCounts(t, s, 0, 0, len(s.Voters))
			})
		}
	}
}

// joinAndGiveUp has five voters join at a door within 40 ms. It returns timing.Leeway after the last ticket, when they give up.
func joinAndGiveUp(t *testing.T, s *simulation.Simulation, door int) {
	t.Helper()
	useDoor(s, door)
	for i := range 5 {
		arriving(s, 5*sec+time.Duration(i)*10*time.Millisecond, 180*time.Millisecond)
	}
	s.Pass(5 * sec)
	if tickets := countTickets(s); !s.RunUntil(3*sec, func() bool { return *tickets >= len(s.Voters) }) {
		t.Fatal("they got no tickets")
	}
	s.Pass(timing.Leeway)
	for _, v := range s.Voters {
		v.Quit()
	}
}

// The leader and their door never come back, so the close rests on the books of the others.
func TestAMajorityOfFiveHasEachJoin(t *testing.T) {
	t.Parallel()
	for at := range 2 {
		for other := 1; other < 5; other++ {
			spec := newSpec(1, 5, 200, []int{40}, 1, hours{0, laterClose})
			spec.Mixing = townMixing
			s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
			joinAndGiveUp(t, s, at)
			s.Offices[leaf][0].Kill()
			s.Offices[leaf][other].Kill()
			s.Pass(laterClose)
			finishVote(t, s)
			expectCounts(t, s, 0, 0, len(s.Voters))
		}
	}
}

// peerMessagesOf picks those between one replica and the rest of the town.
func peerMessagesOf(replica int) func(world.Event) bool {
	return func(e world.Event) bool {
		return e.Message != 0 && e.Machine.Office == leaf && e.Peer.Office == leaf && (e.Machine.Replica == replica || e.Peer.Replica == replica)
	}
}

// One follower has stood still for a while, and comes back only as the leader fails for good.
func TestTheLeaderSendsItsOwnDoorsJoinsToAFollowerThatWorks(t *testing.T) {
	t.Parallel()
	for away := 1; away <= 2; away++ {
		s := newTown(t, 1, 200, laterClose)
		s.After(3*sec, func() {
			s.Drop = peerMessagesOf(away)
		})
		joinAndGiveUp(t, s, 0)
		s.Offices[leaf][0].Kill()
		s.Drop = nil
		s.Pass(laterClose)
		finishVote(t, s)
		expectCounts(t, s, 0, 0, len(s.Voters))
	}
}

// One follower is cut off as the first join comes, so the leader cannot know of it. The leader then fails for good.
func TestAFollowerThatHasJustBeenCutOffCostsNoJoin(t *testing.T) {
	t.Parallel()
	for away := 1; away <= 2; away++ {
		s := newTown(t, 1, 200, laterClose)
		s.Tap(func(e world.Event) {
			if framed(world.FrameIn, protocol.KindJoin)(e) {
				s.Drop = peerMessagesOf(away)
			}
		})
		joinAndGiveUp(t, s, 0)
		s.Offices[leaf][0].CutPower()
		s.Drop = nil
		s.Pass(laterClose)
		finishVote(t, s)
		expectCounts(t, s, 0, 0, len(s.Voters))
	}
}

// The leader hears nothing from just before their joins until after the close. The others replace it, and it never learns their term.
func TestADoorThatHearsNothingStillHandsInItsJoins(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, laterClose)
	s.Pass(sec)
	deaf := s.Offices[leaf][0]
	var mends []func()
	for _, office := range s.Offices {
		for _, m := range office {
			if m != deaf {
				mends = append(mends, s.Cut(m, deaf))
			}
		}
	}
	s.Pass(5 * sec)
	joinAndGiveUp(t, s, 0)
	s.Pass(laterClose + time.Minute)
	for _, mend := range mends {
		mend()
	}
	finishVote(t, s)
	expectCounts(t, s, 0, 0, len(s.Voters))
}

// burnDown destroys all of the town's disks. Its replicas come back empty, and are rebuilt from the keepers.
func burnDown(s *simulation.Simulation) {
	for _, m := range s.Offices[leaf] {
		m.CutPower()
		m.Disk.Restore(nil)
		s.After(3*sec, m.Start)
	}
}

// Five voters join and give up. Another lodges her ballot, and as soon as that counts the office burns down.
func TestTheKeepersGetJoinsWithTheNextBallots(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, laterClose)
	joinAndGiveUp(t, s, 0)
	applied := simulation.NodeOn(s.Leader(leaf)).Replica().Applied
	arriving(s, 0, 20*time.Millisecond)
	if !s.RunUntil(sec, func() bool { return simulation.NodeOn(s.Leader(leaf)).Replica().Applied > applied }) {
		t.Fatal("her ballot is not in the log")
	}
	burnDown(s)
	s.Pass(laterClose)
	finishVote(t, s)
	expectCounts(t, s, 0, 0, len(s.Voters))
}

// She joins just after another's ballot, and gives up. No later ballot takes her join along.
func TestTheKeepersOfAnIdleOfficeGetJoinsWithinTenSeconds(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, laterClose)
	arriving(s, 5*sec, 20*time.Millisecond)
	v := arriving(s, 5*sec+sec/4, 180*time.Millisecond)
	s.Pass(5*sec + sec/4)
	awaitEvent(t, s, framed(world.FrameOut, protocol.KindTicket))
	v.Quit()
	s.Pass(timing.Unkept + 2*timing.Heartbeat)
	burnDown(s)
	s.Pass(laterClose)
	finishVote(t, s)
	expectCounts(t, s, 0, 0, len(s.Voters))
}

// loseNotes loses all notes of a kind, and returns when the first has been.
func loseNotes(t *testing.T, s *simulation.Simulation, kind door.Kind) {
	t.Helper()
	isLost := false
	s.Drop = func(e world.Event) bool {
		_, notes, _ := door.ParseNotes(e.Body)
		has := e.Message == host.KindDoor && slices.ContainsFunc(notes, func(n door.Note) bool { return n.Kind == kind })
		isLost = isLost || has
		return has
	}
	if !s.RunUntil(10*time.Minute, func() bool { return isLost }) {
		t.Fatal("no such note is sent")
	}
}

// One follower is dead, so the close needs the other's second. For 20 s all motions are lost, or all seconds are.
func TestACloseOutlastsLostMotionsAndSeconds(t *testing.T) {
	t.Parallel()
	for _, lost := range []door.Kind{door.Closing, door.Seconded} {
		s := newTown(t, 1, 200, laterClose)
		joinAndGiveUp(t, s, 2)
		s.Offices[leaf][1].Kill()
		loseNotes(t, s, lost)
		if s.Pass(20 * sec); s.Seal(leaf, 0) != nil {
			t.Fatal("it has closed without a second")
		}
		s.Drop = nil
		if !s.RunUntil(2*sec, func() bool { return s.Seal(leaf, 0) != nil }) {
			t.Errorf("notes of kind %d get through again, and there is no seal", lost)
		}
		finishVote(t, s)
		expectCounts(t, s, 0, 0, len(s.Voters))
	}
}
