package simulation_test

// This file has closes with the times that a plan gives by default, and what seals say of an evening.

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/shutting"
	"referendum/record"
	"referendum/voter"
)

const defaultLastCall, defaultOvertime, defaultPatience = 12 * time.Minute, 10 * time.Minute, 10 * time.Second

// shortPatience leaves few voters in line for an outage to cut off. It was the default of 0.11.0.
const shortPatience = 3500 * time.Millisecond

// expectDown wants a seal to list nothing after the start of the vote but an outage of its own, with both ends true within some time.
func expectDown(t *testing.T, s *simulation.Simulation, within time.Duration, o outage) {
	t.Helper()
	list := slices.DeleteFunc(s.Seal(leaf, 0).Evening.Since(federationtest.Opens), func(i shutting.Interruption) bool { return i.To < 10*sec })
	if len(list) != 1 || list[0].Cause != shutting.Down || (list[0].From-o.from).Abs() > within || (list[0].To-o.to).Abs() > within {
		t.Errorf("after the outage %v the seal lists %v", o, list)
	}
}

// These are the faults of TestRandomVillageClose. With these times the oracle excuses nothing but a mark that liars have caused.
// Each seed is played once, to save time.
func TestRandomVillageCloseWithDefaultTimes(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, closeVillageByDefault)
}

func closeVillageByDefault(t *testing.T, seed uint64) {
	x := drawVillage(seed)
	x.LastCall, x.Overtime, x.Extension, x.Stay = defaultLastCall, defaultOvertime, 0, seed%2 == 0
	x.Unexcused = true
	randomClose(t, seed, x)
}

// These are the faults of TestRandomClose.
func TestRandomCloseWithDefaultTimes(t *testing.T) {
	t.Parallel()
	withEachPatience(t, func(t *testing.T, seed uint64, patience time.Duration) {
		x := drawSetting(seed, false)
		x.LastCall, x.Overtime, x.Patience, x.Extension, x.Stay = defaultLastCall, defaultOvertime, patience, 0, seed%2 == 0
		x.Unexcused = true
		randomClose(t, seed, x)
	})
}

// withEachPatience plays each seed of the closes with the default patience, and with a short one.
func withEachPatience(t *testing.T, play func(t *testing.T, seed uint64, patience time.Duration)) {
	for _, patience := range []time.Duration{defaultPatience, shortPatience} {
		t.Run(patience.String(), func(t *testing.T) {
			closeSeeds.Each(t, func(t *testing.T, seed uint64) { play(t, seed, patience) })
		})
	}
}

// It is TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop with more time after last call. The office
// still cannot tell lost goodbyes from lost receipts, so its seal lists them as a report.
func TestLostGoodbyesDelayNoCalmOffice(t *testing.T) {
	t.Parallel()
	for _, lastCall := range []time.Duration{2 * time.Minute, defaultLastCall} {
		s := townCalling(t, lastCall)
		s.FillPool(leaf, 0, sec)
		var last []*simulation.Voter
		for range 5 {
			last = append(last, arriving(s, townLastCall-sec, 100*time.Millisecond))
		}
		if !s.RunUntil(townCloses, func() bool { return slices.ContainsFunc(last[1:], func(v *simulation.Voter) bool { return v.Done }) }) {
			t.Fatal("the last voters were not served")
		}
		cutVoters(s, 0, 5*sec)
		s.Pass(lastCall)
		expectSaved(t, s, last)
		if expectClosedBy(t, s, 0, townLastCall+lastCall); !slices.ContainsFunc(s.Seal(leaf, 0).Evening.Interruptions, isReport) {
			t.Errorf("the seal lists %v", s.Seal(leaf, 0).Evening)
		}
	}
}

func isReport(i record.Interruption) bool { return i.Cause == shutting.Reported }

// Nothing else shows this outage, so the seal's readers must be able to see when the voters stopped coming.
func TestASealSaysWhenItsLastVoterWasHeard(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		s := townCalling(t, defaultLastCall)
		s.FillPool(leaf, 0, sec)
		last := arriving(s, 10*sec, 20*time.Millisecond)
		if failsOver {
			failOver(s, 5*time.Minute)
		}
		s.Pass(defaultLastCall)
		expectSaved(t, s, []*simulation.Voter{last})
		if heard := s.Seal(leaf, 0).Evening.LastVoter.Sub(federationtest.Opens); heard != last.Arrives {
			t.Errorf("with a failover: %v, the last voter was heard after %v", failsOver, heard)
		}
	}
}

var (
	longOutages = flag.Bool("long-outages", false, "play TestLongOutages")
	inTowns     = flag.Bool("in-towns", false, "play it in towns, and not in villages")
)

// TestLongOutages is the measurement of journal/close-by-gaps.md. Each village has an outage over last call that lasts from
// 9 to 19 minutes. It logs how many punctual voters are unserved, and fails if the office's own failure has cost a vote.
func TestLongOutages(t *testing.T) {
	if !*longOutages {
		t.Skip("it needs -long-outages")
	}
	closeSeeds.Each(t, func(t *testing.T, seed uint64) {
		x, r := drawVillage(seed), rand.New(rand.NewPCG(seed, 9))
		if *inTowns {
			x = drawSetting(seed, false)
			x.Day, x.Spread, x.Cheats = 40*sec, oneOf(r, 15*sec, 38*sec), 0
		}
		x.Faults, x.LastCall, x.Overtime, x.Extension, x.Liars, x.Late, x.Stay = nil, defaultLastCall, defaultOvertime, 0, 0, 0, seed%2 == 0
		x.Questions, x.Gap, x.Later, x.Skips, x.Ends = 1, 0, 0, 0, 0
		e := newEvening(t, seed, x)
		kind := oneOf(r, "packets-stop", "packets-stop", "voters-cut", "voters-cut", "dark", "restart")
		at := e.Day - time.Duration(r.Int64N(int64(min(x.Spread, 6*sec))))
		lasts := 9*time.Minute + time.Duration(r.Int64N(int64(oneOf(r, 3*time.Minute, 10*time.Minute))))
		strike := func(name string, at, lasts time.Duration) {
			e.After(at, func() {
				for _, mend := range e.fail(name) {
					e.After(lasts, mend)
				}
			})
		}
		strike(kind, at, lasts)
		second := oneOf(r, "", "", "leader-kill", "power-cut")
		if second != "" && kind != "restart" {
			strike(second, oneOf(r, at+sec, at+5*time.Minute), 3*sec)
		}
		e.add(e.Crowd, max(e.Day-e.Spread, 2*sec), e.Day)
		if err := e.Finish(e.Overtime + 2*time.Minute); err != nil {
			t.Fatal(err)
		}
		seal, unserved := e.Seal(leaf, 0), 0
		for _, p := range e.people {
			if e.standingOf(p, 0) == owed && p.resultOf(0).State != voter.Saved && (seal.Tokens > 0 || !p.hasCast(0)) {
				unserved++
			}
		}
		t.Logf("LONG seed=%d kind=%s second=%s lasts=%.0f unserved=%d marked=%t %v", seed, kind, second, lasts.Seconds(), unserved, seal.IsMarked(), seal.Evening.Since(federationtest.Opens))
		if unserved > 0 && (kind == "restart" || kind == "dark") {
			t.Error("the office has not made up its own outage")
		}
	})
}

// The doors' reports reach the new leader only a slow round trip after its election, and that is after the hard stop.
func TestASealListsAnOutagePastTheHardStopHoweverSlowTheLinks(t *testing.T) {
	t.Parallel()
	s := townWithShortOvertime(t)
	s.FillPool(leaf, 0, sec)
	down := outage{from: townLastCall - 6*sec, to: townCloses + shortOvertime + 3*sec}
	failOffice(s, "kill", down.from, down.to)
	s.Pass(down.to - sec)
	s.Weather.Message = world.Delay{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}
	finishVote(t, s)
	if list := s.Seal(leaf, 0).Evening.Since(federationtest.Opens); !slices.ContainsFunc(list, func(i shutting.Interruption) bool {
		return i.Cause == shutting.Down && i.From <= down.from+2*sec && i.To >= down.to
	}) {
		t.Errorf("after the outage %v the seal lists %v", down, list)
	}
}
