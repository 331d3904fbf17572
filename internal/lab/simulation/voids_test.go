package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// This file has voters who would void the last run until its members give up.

// newHurriedTown has last call a second before the close, so that reruns fall after it.
func newHurriedTown(t *testing.T, questions int) *simulation.Simulation {
	mixing := townMixing
	mixing.LastCall = time.Second
	closes := hours{0, townLastCall + mixing.LastCall}
	return busyTownMixedBy(t, 1, 300, mixing, []hours{closes, closes, closes}[:questions]...)
}

// reconnect has a pest meet so many invitations by joining on a new connection.
func (p *pest) reconnect(times int) {
	p.frame = func(kind protocol.Kind, _ []byte) []byte {
		if kind == protocol.KindInvitation && times > 0 {
			times--
			p.waited += 10 * time.Second // so that no join is dated after the last
			p.s.After(300*time.Millisecond, func() { p.dial() })
		}
		return nil
	}
}

func expectFewVoids(t *testing.T, counts stages) {
	t.Helper()
	if voids := counts.most(voter.Voided); voids > 2 { // after which it lodges
		t.Errorf("a voter saw %d void runs", voids)
	}
}

func TestOneVoterWhoKeepsReconnectingStrandsNobody(t *testing.T) {
	t.Parallel()
	s := newHurriedTown(t, 3)
	voters := addHonest(s, 40, townLastCall-3*time.Second, townLastCall-time.Second)
	counts, p := countStages(voters), newPest(s, 0)
	p.reconnect(100)
	s.After(townLastCall-time.Second, func() { p.dial() })
	expectSaved(t, s, voters)
	expectFewVoids(t, counts)
}

// With no next offer a voter must join again after each void run.
func TestASpoiltDepositVoidsOneRunThoughEveryoneJoinsAgain(t *testing.T) {
	t.Parallel()
	s := newHurriedTown(t, 1)
	voters := addHonest(s, 41, townLastCall-3*time.Second, townLastCall-time.Second)
	voters[0].Offence = cheat.SpoiltDeposit
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return edited{session, func(e *voter.Effect) {
			if kind, body := protocol.Split(e.Data); e.Action == voter.Send && kind == protocol.KindAnswer {
				answer, _ := protocol.ParseAnswer(body)
				answer.Next = nil
				e.Data = answer.Frame()
			}
		}}
	}
	counts := countStages(voters[1:])
	expectSaved(t, s, voters[1:])
	expectFewVoids(t, counts)
}

// The office cannot help these voids. After six its voters turn to another door, and it waits for them.
func TestCheatsWhoJamInTurnStrandNobody(t *testing.T) {
	t.Parallel()
	s := newHurriedTown(t, 1)
	voters := addHonest(s, 47, townLastCall-3*time.Second, townLastCall-time.Second)
	for i, v := range voters[:7] {
		v.Offence, v.FairRuns = shuffle.WrongVector, i
	}
	expectSaved(t, s, voters[7:])
}

func TestASlowVoterCannotUseUpTheTimeUntilTheHardStop(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	fillPoolForLastCall(s)
	voters, hardStop := addLastCrowd(s), townCloses+townMixing.Overtime
	voters[0].RoundTrip = 2500 * time.Millisecond
	s.After(hardStop-2*time.Second, stopRelays(s))
	s.Pass(hardStop)
	expectSaved(t, s, voters[1:])
}

// The cheat has the last run moved on to the liar, who then bars honest voters.
func TestARelayAndACheatStrandNobody(t *testing.T) {
	t.Parallel()
	for liar := range 3 {
		for _, barred := range []int{1, 10, 20} {
			t.Run(fmt.Sprintf("relay %d bars %d", liar, barred), func(t *testing.T) {
				t.Parallel()
				s, lies := newBusyTown(t, 1, 200, townCloses), 0
				voters := addLastCrowd(s)
				voters[0].Offence = cheat.SpoiltDeposit
				newLiar(s, s.Manifest.Offices[leaf].Relays[liar]).callSpoilt(voters[1:1+barred], &lies)
				counts := countStages(voters[1:])
				expectSaved(t, s, voters[1:])
				expectFewVoids(t, counts)
			})
		}
	}
}
