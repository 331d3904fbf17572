package simulation_test

// This file has a door's lies about the line.

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// lure has one voter try the liar's door first.
func (l *liar) lure(victim *simulation.Voter) {
	l.s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == victim {
			return sideDoor(session, l.id.Replica)
		}
		return session
	}
}

// soothe takes a connection from the real code, and sends it the same frames every so often.
func (l *liar) soothe(conn host.Conn, frames ...[]byte) {
	if l.kept == nil {
		l.kept = map[host.Conn]bool{}
	}
	if l.kept[conn] {
		return
	}
	l.kept[conn] = true
	var repeat func()
	repeat = func() {
		for _, frame := range frames {
			l.host.Reply(conn, frame)
		}
		l.host.After(300*time.Millisecond, repeat)
	}
	repeat()
	l.host.After(0, func() { l.Disconnected(conn, host.Goodbye) })
}

// answerJoinsWith has a door pass on no join, and keep repeating a frame instead.
func (l *liar) answerJoinsWith(frame []byte) {
	l.takes = append(l.takes, func(conn host.Conn, _ []byte) []byte {
		l.soothe(conn, frame)
		return nil
	})
}

func TestADoorCannotKeepItsVotersOutOfTheLine(t *testing.T) {
	t.Parallel()
	queued := protocol.Queued{Waiting: 1}.Frame()
	putOff := func(wait time.Duration) func(*liar) {
		return func(l *liar) {
			l.answerJoinsWith(protocol.Refusal{Code: protocol.Backoff, RetryAfter: wait}.Frame(l.signer))
		}
	}
	for name, lie := range map[string]func(*liar){
		"it says queued":       func(l *liar) { l.answerJoinsWith(queued) },
		"it asks for joins":    func(l *liar) { l.answerJoinsWith(protocol.Frame(protocol.KindAgain, nil)) },
		"it puts off often":    putOff(time.Second),
		"it puts off for long": putOff(time.Hour),
		"it repeats a confirmation": func(l *liar) {
			l.replies = append(l.replies, func(conn host.Conn, frame []byte) []byte {
				if kind, _ := protocol.Split(frame); kind == protocol.KindConfirmation {
					l.soothe(conn, queued, frame)
				}
				return frame
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBusyTown(t, 1, 200, 45*time.Second)
			l, victim := lyingDoor(s), arriving(s, 3*time.Second, 50*time.Millisecond)
			addLastCrowd(s)
			l.lure(victim)
			lie(l)
			if s.Run(time.Minute); len(l.kept) == 0 || !hasVoted(victim) {
				t.Errorf("%s: after lies on %d connections the voter has: %+v", lieWorks, len(l.kept), victim.Results)
			}
		})
	}
}

func TestNobodyLeavesAnHonestDoor(t *testing.T) {
	t.Parallel()
	const closes = 5 * time.Minute
	mixing := townMixing
	mixing.Patience = closes
	s := townMixedBy(t, 1, 200, mixing, hours{0, closes})
	s.FillPool(leaf, 2*time.Second, 3*time.Second)
	voters := addHonest(s, protocol.MaxPlaces+1, 3*time.Second, 20*time.Second)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return sideDoor(session, v.Number%2)
	}
	voters[0].RoundTrip, voters[1].RoundTrip = timing.SlowLine, timing.SlowLine
	for _, v := range voters {
		joined := false
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if joined = joined || p.Stage == voter.Queued; joined && p.Stage == voter.Retrying {
				t.Errorf("at %v voter %d leaves its door: %v", s.Now(), v.Number, p.Err)
			}
		}
	}
	s.After(time.Minute, s.Offices[leaf][2].CutPower)
	if s.Run(closes / 2); saved(s) > 2 { // the slow ones lodge
		t.Fatal("the voters did not have to wait")
	}
	expectSaved(t, s, voters)
}

// The voter leaves the door after timing.Unconfirmed, and by then the office has closed.
func TestADoorCannotMakeAVoterMissTheClose(t *testing.T) {
	known.Bug(t, "door-delays-its-voters", "has only left a notice")
	s := newTown(t, 1, 200, townCloses)
	l, voters := lyingDoor(s), addLastCrowd(s)
	l.lure(voters[0])
	l.answerJoinsWith(protocol.Queued{Waiting: 1}.Frame())
	counts := countStages(voters[:1])
	if s.Run(2 * townCloses); !voters[0].Done && counts.most(voter.KeptOut) == 0 {
		t.Fatal("the door's voter is still waiting")
	}
	s.Run(time.Minute) // the door holds up the notice too
	if expectAccountedFor(t, s, voters); !t.Failed() && !hasVoted(voters[0]) {
		t.Error("the door's voter has only left a notice")
	}
}

// feignBlackout has a door send just what it would if the packets of five of its voters stopped just after they have joined.
func (l *liar) feignBlackout(firstPlace int) {
	l.reportStopped(firstPlace, firstPlace < 15) // five voters have really joined there, and a door has no other's signature
}

// reportStopped passes on punctual joins of five credentials, and then says that their packets have stopped.
func (l *liar) reportStopped(firstPlace int, signed bool) {
	s, lost := l.s, []door.Note{}
	offer := shuffle.Offer{Pad: sig.NewExchange([32]byte{1: 1}).Public}
	asked := federationtest.Opens.Add(min(s.Now(), townLastCall-sec)).UnixMilli()
	for place := firstPlace; place < firstPlace+5; place++ {
		join := protocol.Join{Credential: s.Federation.Rolls[leaf].Key(place), Lanes: federation.Lane(0), Offer: offer, Ticket: protocol.Ticket{Asked: asked}}
		if signed {
			join.Sign(s.Manifest, leaf, new(s.Federation.Credentials[leaf][place].Key()))
		}
		l.passOn(door.Stay(place), door.Arrival{Join: join, Voter: place, Began: asked})
		lost = append(lost, door.Note{Kind: door.Left, Stays: []door.Stay{door.Stay(place)}, Body: []byte(door.Stopped)})
	}
	s.After(sec/4, func() { l.tellLeader(lost...) })
}

// The office cannot know that the door lies, so it waits for a while. It must then close, and call nobody uncounted.
func TestOneDoorCannotHaveARollCalledUncounted(t *testing.T) {
	t.Parallel()
	const lies = townLastCall - 5*sec
	for name, lie := range map[string]func(*simulation.Simulation, *liar){
		"it reports a blackout": func(s *simulation.Simulation, l *liar) { s.After(lies, func() { l.feignBlackout(10) }) },
		"it reports one after another": func(s *simulation.Simulation, l *liar) {
			for i := range 200 {
				s.After(lies+time.Duration(i)*3*sec, func() { l.feignBlackout(10 + 5*(i%30)) })
			}
		},
		"a voter of another door loses its signal meanwhile": func(s *simulation.Simulation, l *liar) {
			arriving(s, sec, 20*time.Millisecond)
			cutVoters(s, lies+sec, townCloses+townMixing.Overtime)
			s.After(lies, func() { l.feignBlackout(10) })
		},
		"the leader fails meanwhile": func(s *simulation.Simulation, l *liar) {
			s.After(lies, func() { l.feignBlackout(10) })
			s.After(townCloses, func() { s.After(sec, outages["kill"](s.Offices[leaf][0])) })
		},
		"it reports trouble without end": func(s *simulation.Simulation, l *liar) {
			for at := lies; at < townCloses+townMixing.Overtime; at += sec {
				s.After(at, func() {
					l.tellLeader(door.Note{Kind: door.Troubled, Body: door.Trouble{Began: -time.Hour}.Encode(0)})
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTown(t, 1, 200, townCloses)
			l := lyingDoor(s)
			l.ignoreNotes(func(n door.Note) bool { return len(n.Stays) > 0 }) // or its own code would say that it has no such voters
			lie(s, l)
			if err := s.Await("the seal", 2*townMixing.Overtime, func() bool { return s.Seal(leaf, 0) != nil }); err != nil {
				t.Fatal(err)
			}
			uncounted, late := s.Seal(leaf, 0).Uncounted, closedAfter(s, townCloses)
			if t.Logf("the office closed %v late", late); uncounted > 0 || townCloses+late > lies+4*sec+2*time.Minute {
				t.Errorf("%s, and %d are uncounted", lieWorks, uncounted)
			}
		})
	}
}

// The joins are signed, so the leader waits for each of these voters as for any who has lost its connection.
func TestManyVotersWhoKeepLeavingHoldNoOfficeOpen(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	l := lyingDoor(s)
	l.ignoreNotes(func(n door.Note) bool { return len(n.Stays) > 0 })
	for i := range 200 {
		s.After(townLastCall-5*sec+time.Duration(i)*3*sec, func() { l.reportStopped(10+5*(i%30), true) })
	}
	if err := s.Await("the seal", 2*townMixing.Overtime, func() bool { return s.Seal(leaf, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	if uncounted := s.Seal(leaf, 0).Uncounted; uncounted > 0 {
		t.Fatalf("%d are uncounted", uncounted)
	}
	if late := closedAfter(s, townCloses); late > 2*time.Minute {
		t.Errorf("the office closed %v late", late)
	}
}
