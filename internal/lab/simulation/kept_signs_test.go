package simulation_test

// This file has closes in which something follows the sign of an outage, and must not wipe it out.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/voter"
)

func TestOthersWhoGetThroughAfterAFailoverEndNoWaitForStragglers(t *testing.T) {
	t.Parallel()
	const fails, closes = townLastCall - 13*sec, townLastCall + 40*sec
	s := townCalling(t, closes-townLastCall)
	s.FillPool(leaf, 0, sec)
	addHonest(s, 18, fails, townLastCall)
	cutVoters(s, fails, closes-3*sec, addHonest(s, 9, townLastCall+2*sec, townLastCall+3*sec)...)
	failOver(s, townLastCall-sec/2)
	s.Pass(closes)
	expectSaved(t, s, s.Voters)
}

func TestASlowVotersOwnGapReplacesNoLull(t *testing.T) {
	t.Parallel()
	const fails, closes = townLastCall - 15*sec, townLastCall + 6*sec
	for early := 3 * sec; early < 7*sec; early += sec / 2 {
		t.Run(fmt.Sprint(early), func(t *testing.T) {
			t.Parallel()
			s := townCalling(t, closes-townLastCall)
			s.FillPool(leaf, 0, sec)
			addHonest(s, 16, fails, townLastCall)
			cutVoters(s, fails, townLastCall+2600*time.Millisecond, arriving(s, townLastCall-early, slowLine))
			s.Pass(closes)
			expectSaved(t, s, s.Voters)
		})
	}
}

// Six are cut off between their ballots and their receipts.
func TestASecondFailoverForgetsNoOutage(t *testing.T) {
	t.Parallel()
	const closes = townLastCall + 30*sec
	s := townCalling(t, closes-townLastCall)
	s.FillPool(leaf, 0, sec)
	cut := sync.OnceFunc(func() {
		cutVoters(s, 300*time.Millisecond, closes+4*sec-s.Now())
		failOver(s, 18*sec)
		failOver(s, 28*sec)
	})
	for range 6 {
		arriving(s, 4*sec, 400*time.Millisecond).Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging {
				cut()
			}
		}
	}
	addHonest(s, 15, townLastCall-sec, townLastCall)
	s.Pass(closes)
	expectSaved(t, s, s.Voters)
}
