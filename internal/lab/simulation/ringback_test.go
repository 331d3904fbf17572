package simulation_test

// This file has evenings that end with voters whose packets stop. Those who had finished before them are rung back.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
)

// townByDefault has the last call and the overtime that a plan gives by default, and a full pool.
func townByDefault(t *testing.T, seed uint64, patience time.Duration) *simulation.Simulation {
	mixing := townMixing
	mixing.LastCall, mixing.Overtime, mixing.Patience = defaultLastCall, defaultOvertime, patience
	s := townMixedBy(t, seed, 400, mixing, hours{0, defaultCloses})
	s.FillPool(leaf, 0, sec)
	return s
}

// loseGoodbyes has the packets of some voters stop for good as their receipts are sent.
func loseGoodbyes(s *simulation.Simulation, voters ...*simulation.Voter) {
	s.Tap(func(e world.Event) {
		for _, v := range voters {
			if e.Address == v.Number && (framed(world.FrameOut, protocol.KindLodged)(e) || framed(world.FrameOut, protocol.KindReceipts)(e)) {
				s.After(time.Millisecond, func() { s.CutVoter(v.Number) })
			}
		}
	})
}

func expectCleanAndOnTime(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	s.Pass(defaultCloses + 3*sec - s.Now())
	if seal := s.Seal(leaf, 0); seal == nil {
		t.Fatal("the office is still open")
	} else if seal.IsMarked() {
		t.Errorf("the seal has a mark, and lists %v", seal.Evening.Since(federationtest.Opens))
	}
}

// This is the worst calm evening: voters come until last call, and nobody after it. The packets of
// one in fifty stop for good while she votes, and those of as many once they have their receipts.
func TestOrdinaryEvenings(t *testing.T) {
	t.Parallel()
	withEachPatience(t, func(t *testing.T, seed uint64, patience time.Duration) {
		s, perSecond := townByDefault(t, seed, patience), []int{1, 5}[seed%2]
		voters := addHonest(s, 10*perSecond, townLastCall-10*sec, townLastCall)
		for _, v := range voters {
			if s.Chance(0.02) {
				s.After(v.Arrives+s.Between(3*v.RoundTrip/2, 3*v.RoundTrip), func() { s.CutVoter(v.Number) })
			}
		}
		var unlucky []*simulation.Voter
		for _, v := range voters {
			if s.Chance(0.02) {
				unlucky = append(unlucky, v)
			}
		}
		loseGoodbyes(s, unlucky...)
		expectCleanAndOnTime(t, s)
	})
}

// rushEndingWith returns a town whose rush ends before last call, and the voters who come last.
func rushEndingWith(t *testing.T, last int) (*simulation.Simulation, []*simulation.Voter) {
	s := townByDefault(t, 1, shortPatience)
	addHonest(s, 30, faintFails-8*sec, faintFails-2*sec)
	return s, addLastVoters(s, last)
}

func TestLostGoodbyesAtTheEndOfARushHoldNoTotalAndMarkNoSeal(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 2, 12} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			s, last := rushEndingWith(t, lost)
			loseGoodbyes(s, last...)
			expectCleanAndOnTime(t, s)
		})
	}
}

// The devices that answer may be on another network than those that do not.
func TestAnswersFromOneOfTwoNetworksEndNoDoubt(t *testing.T) {
	t.Parallel()
	s, _ := rushEndingWith(t, 1)
	var elsewhere []*simulation.Voter
	for i := 0; i < 30; i += 2 {
		elsewhere = append(elsewhere, s.Voters[i])
	}
	cutVoters(s, faintFails, defaultCloses+time.Minute, append(elsewhere, s.Fillers...)...)
	addHonest(s, 10, faintFails+sec, townLastCall)
	s.Pass(defaultCloses + time.Minute)
	expectSaved(t, s, s.Voters)
}

// The first dropout has the doors ring. The network fails under a later voter, and those answers must not be taken for news.
func TestEarlierAnswersEndNoLaterDoubt(t *testing.T) {
	t.Parallel()
	s := townByDefault(t, 1, shortPatience)
	loseGoodbyes(s, arriving(s, 2*sec, 20*time.Millisecond))
	addLastVoters(s, 1)
	cutUntilTheClose(s)
	expectMark(t, s, true)
}

// So many vote on the other network afterwards that the doors have kept nobody else.
func TestVotersWhoCameSinceAnswerForNoNetworkThatIsDown(t *testing.T) {
	t.Parallel()
	const closes, fails = defaultCloses + time.Minute, townLastCall + 41*sec
	mixing := townMixing
	mixing.LastCall, mixing.Overtime, mixing.Patience = defaultLastCall, defaultOvertime, shortPatience
	s := townMixedBy(t, 1, 400, mixing, hours{0, closes})
	s.FillPool(leaf, 0, sec)
	for range 12 {
		arriving(s, fails-180*time.Millisecond, 100*time.Millisecond)
	}
	cutVoters(s, fails, closes+time.Minute, addHonest(s, 34, fails+sec, fails+17*sec)...)
	addHonest(s, 10, fails+sec, fails+17*sec)
	s.Pass(closes + 2*time.Minute)
	expectSaved(t, s, s.Voters)
}

// The packets of the ring get through only long after they were sent, as behind a queue in which no dial can finish.
func TestLateAnswersEndNoDoubt(t *testing.T) {
	t.Parallel()
	s, _ := rushEndingWith(t, 4)
	finished := slices.Concat(s.Voters[:30], s.Fillers)
	cutVoters(s, faintFails, faintFails+20*sec)
	cutVoters(s, faintFails+20*sec, defaultCloses+time.Minute, finished...)
	s.Pass(defaultCloses + 2*time.Minute)
	expectSaved(t, s, s.Voters)
}

// The way loses all long packets. The ring's short ones pass, and the dials of those who are kept out get stuck at the doors.
func TestDialsThatGetStuckMarkTheSeal(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                string
		lostGoodbyes, stuck int
		heardSince, marked  bool
	}{
		{"after a last voter who has finished", 0, 2, false, true},
		{"after a doubt that the ring has ended", 1, 2, false, true},
		{"one is a dropout", 0, 1, false, false},
		{"a voter gets through afterwards", 0, 2, true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, last := rushEndingWith(t, 1)
			loseGoodbyes(s, last[:c.lostGoodbyes]...)
			for i := range c.stuck {
				s.After(faintFails+time.Duration(12+i)*sec, s.Offices[leaf][i].StickDial)
			}
			if c.heardSince {
				arriving(s, faintFails+time.Minute, 20*time.Millisecond)
			}
			if s.Pass(defaultCloses + 3*sec); c.lostGoodbyes > 0 {
				s.Pass(defaultOvertime) // a rush has ended with stopped packets, and that holds the doors
			}
			if seal := s.Seal(leaf, 0); seal.IsMarked() != c.marked {
				t.Errorf("the seal has cut-short %d, and lists %v", seal.CutShort, seal.Evening.Since(federationtest.Opens))
			}
		})
	}
}

// The way passes packets without data, and so the ring. The dials of those who are kept out are found only after the answers.
func TestDialsThatComeToNothingBringBackTheDoubtThatARingHasEnded(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []int{1, 4} {
		for _, mute := range []bool{false, true} {
			s, _ := rushEndingWith(t, cutOff)
			cutVoters(s, faintFails, mended, slices.Concat(s.Voters[:30], s.Fillers)...)
			addHonest(s, 10, faintFails+sec, townLastCall)
			if mute {
				each(s.Offices[leaf], func(m *world.Machine) { s.After(faintFails+15*sec, m.FailDial) })
			} else {
				s.After(faintFails+15*sec, s.Offices[leaf][1].StickDial)
			}
			s.Pass(mended + time.Minute)
			expectSaved(t, s, s.Voters)
		}
	}
}

func TestScannersOfPortsMarkNoSeal(t *testing.T) {
	t.Parallel()
	for lostGoodbyes, scans := range []int{20, 2} {
		s, last := rushEndingWith(t, 1)
		loseGoodbyes(s, last[:lostGoodbyes]...)
		for i := range scans {
			s.After(faintFails+time.Duration(15+i)*sec, s.Offices[leaf][0].FailDial)
		}
		expectCleanAndOnTime(t, s)
	}
}
