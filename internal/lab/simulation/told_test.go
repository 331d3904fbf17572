package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// keptWaiting is a session that reaches no replica for a while, as at an
// overloaded office.
type keptWaiting struct{ dawdler }

func (k *keptWaiting) Start(now time.Duration) []voter.Effect {
	k.held = boaster(k.Session, k.wait).Start(now)
	return []voter.Effect{{Action: voter.SetTimer, At: now + k.wait}}
}

// A boaster adds to the time for which its joins say that it has been trying.
func boaster(session simulation.Session, waited time.Duration) simulation.Session {
	return edited{session, func(e *voter.Effect) {
		if kind, body := protocol.Split(e.Data); e.Action == voter.Dial && kind == protocol.KindJoin {
			join := must.Get(protocol.ParseJoin(body))
			join.Waited += waited
			e.Data = join.Frame()
		}
	}}
}

func keepWaiting(s *simulation.Simulation, voters []*simulation.Voter, wait time.Duration) {
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if slices.Contains(voters, v) {
			return &keptWaiting{dawdler{Session: session, wait: wait}}
		}
		return session
	}
}

// expectTold ends a vote whose lane misses its floor. Those who began by last call or are held must be listed and told
// stranded, and the rest closed. But a punctual voter whom the office first meets after the close is unheard, and leaves a notice.
func expectTold(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter, unmet ...*simulation.Voter) {
	t.Helper()
	finishVote(t, s)
	listed, noticed := must.Get(s.NotServed(leaf, 0)), must.Get(s.KeptOut(leaf, 0))
	for _, v := range voters {
		want := protocol.Closed
		switch isPunctual := v.Arrives <= townLastCall; {
		case isPunctual && slices.Contains(unmet, v):
			want = protocol.Unheard
		case isPunctual || v.Results[0].Receipt != nil:
			want = protocol.Stranded
		}
		expectRefusal(t, v, 0, want)
		isListed, isNoticed := listed[v.Credential.Public()], noticed[v.Credential.Public()]
		if isListed != (want == protocol.Stranded) || isNoticed != (want == protocol.Unheard) {
			t.Errorf("voter %d is listed: %v, and in the notices: %v", v.Number, isListed, isNoticed)
		}
	}
}

// aroundLastCall sends a near voter and a far one just before last call, and two more just after. A door
// cannot know how a round trip divides between the two ways, so just after means by half of one.
func aroundLastCall(s *simulation.Simulation) []*simulation.Voter {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 600 * time.Millisecond} {
		arriving(s, townLastCall-50*time.Millisecond, roundTrip)
		arriving(s, townLastCall+50*time.Millisecond+roundTrip/2, roundTrip)
	}
	return s.Voters[len(s.Voters)-4:]
}

func TestWaitToGetInDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"none": 0, "past last call": 3 * time.Second, "nearly to the close": 6 * time.Second, "past the close": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 40, townCloses)
			voters := aroundLastCall(s)
			if keepWaiting(s, voters, wait); wait > townMixing.LastCall {
				expectTold(t, s, voters, voters...)
			} else {
				expectTold(t, s, voters)
			}
		})
	}
}

func TestThoseWhoAreTooFewAfterAVerdictAreServed(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	voters[0].Offence = shuffle.WrongVector
	for _, v := range voters[1:15] { // so many that the rest are too few
		v.Returns, v.Watch = townCloses, func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Voided {
				v.Vanish()
			}
		}
	}
	expectSaved(t, s, voters[15:])
}

func TestChangeOfLeaderDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"back at once": 0, "back after the close": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 40, townCloses)
			voters := aroundLastCall(s)
			for _, v := range voters {
				leaveWithTicket(s, v, townLastCall+wait)
			}
			s.After(townLastCall+2*time.Second, func() { s.Leader(leaf).Kill() })
			expectTold(t, s, voters)
		})
	}
}

// A voter's word decides how they are refused, and never who is served.
func TestStatedWaitMovesNobodyForward(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, 60*time.Second)
	voters := addHonest(s, 40, 20*time.Second, 21*time.Second)
	keepWaiting(s, addHonest(s, 1, 0, time.Second), 22*time.Second)
	addHonest(s, 60, 48*time.Second, 51*time.Second)
	waits := timeWaits(s, voters)
	expectSaved(t, s, s.Voters)
	if least := slices.Min(*waits); least < townMixing.Patience-time.Second {
		t.Errorf("a short batch started after %v", least)
	}
}

func TestWayToTheLeaderDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, townCloses)
	useDoor(s, 2)
	s.After(townLastCall-100*time.Millisecond, func() { s.After(700*time.Millisecond, s.Leader(leaf).Pause()) })
	expectTold(t, s, aroundLastCall(s))
}

func TestAVoterWhoGetsThroughOnlyAfterTheCloseIsToldSo(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, townCloses)
	voters := aroundLastCall(s)
	for _, v := range voters {
		leaveWithTicket(s, v, townCloses+time.Second)
	}
	without := arriving(s, townLastCall-50*time.Millisecond, 20*time.Millisecond)
	keepWaiting(s, []*simulation.Voter{without}, 9*time.Second)
	expectTold(t, s, s.Voters, without)
}

// The first question misses its floor. Its seal counts once each voter who has lodged, and none who wanted only the second.
func TestTheSealCountsWhoWasNotServed(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*simulation.Simulation){
		"calm":                     func(*simulation.Simulation) {},
		"leader killed":            func(s *simulation.Simulation) { s.Leader(leaf).Kill() },
		"leader paused":            func(s *simulation.Simulation) { s.After(4*time.Second, s.Leader(leaf).Pause()) },
		"the voters' door is dark": func(s *simulation.Simulation) { s.Offices[leaf][2].CutPower() },
	} {
		t.Run(name, func(t *testing.T) {
			s := townWith(t, 1, 1000, hours{0, townCloses}, hours{0, townCloses})
			useDoor(s, 2)
			served := addHonest(s, 100, time.Second, 1200*time.Millisecond)
			for _, v := range served {
				delete(v.Choices, 0)
			}
			stranded := addHonest(s, 12, townLastCall-5*time.Second, townLastCall-time.Second)
			late := addHonest(s, 5, townLastCall+time.Second, townCloses)
			for _, v := range []*simulation.Voter{served[0], stranded[0]} {
				second := v.Plan
				second.Arrives = townLastCall - time.Second/2
				s.AddVoter(second)
			}
			s.After(townCloses-100*time.Millisecond, func() { fault(s) })
			expectSaved(t, s, served)
			expectTold(t, s, s.Voters[100:117])
			held := len(stranded)
			for _, v := range late {
				if refusalOf(v) == protocol.Stranded {
					held++
				}
			}
			expectSeal(t, s, 0, 0, held)
			if total := s.Seal(parent, 0); total.NotServed != uint64(held) {
				t.Errorf("the total has %d voters not served", total.NotServed)
			}
		})
	}
}

// Two devices take each other's place in turn. The one that is in line at the close
// came too late to count, and the one that asked in time is about to join again.
func TestTheSealCountsAVoterWhoWasJustToldToJoinAgain(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	inTime := arriving(s, townLastCall-time.Second, 20*time.Millisecond)
	late := inTime.Plan
	late.Arrives = townCloses - 300*time.Millisecond
	s.AddVoter(late)
	expectUnserved(t, s, []*simulation.Voter{inTime}, protocol.Stranded)
}

// The relays are away, and half of the voters begin again on a second device just before the closing time.
func TestNobodyIsToldOfTheHardStopBeforeIt(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	fillPoolForLastCall(s)
	inTime := slices.Clone(addLastCrowd(s))
	s.After(townCloses+time.Second, stopRelays(s))
	for _, v := range inTime[:20] {
		late := v.Plan
		late.Arrives = townCloses - 600*time.Millisecond
		s.AddVoter(late)
	}
	finishVote(t, s)
	expectSeal(t, s, 0, len(inTime), 0)
	if slices.ContainsFunc(s.Voters, func(v *simulation.Voter) bool { return refusalOf(v) == protocol.HardStop }) {
		t.Error("a voter was told of the hard stop")
	}
}

// The leader's word that a run is void is lost on the way to a door, and its refusal
// is not. The voter has been refused before, and so would ask no second replica.
func TestAVoterWhoMissesTheEndOfItsRunAsksAgain(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addHonest(s, 40, time.Second, 2*time.Second)
	voters[0].Offence = shuffle.WrongVector
	refused := false
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v != voters[1] {
			return session
		}
		return misheard{session, func(frame []byte) []byte {
			if kind, _ := protocol.Split(frame); !refused {
				refused = true
				return protocol.Refusal{Code: protocol.Closed}.Frame(s.Federation.Signer(leaf, 0))
			} else if kind == protocol.KindVoid {
				return nil
			}
			return frame
		}}
	}
	expectSaved(t, s, voters[1:])
}

// A misheard session gets other frames than were sent, or none.
type misheard struct {
	simulation.Session
	hear func([]byte) []byte
}

func (m misheard) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if frame = m.hear(frame); frame == nil {
		return nil
	}
	return m.Session.Frame(now, link, frame)
}
