package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
)

// A join can say that its voter has answered a run, in any term. That must earn it nothing.

func TestDropoutCannotWipeItsStrikesByClaimingToHaveAnswered(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 700, 30*time.Second)
	addHonest(s, 600, time.Second, 20*time.Second)
	p, runs := newPest(s, 0), 0
	p.frame = func(kind protocol.Kind, _ []byte) []byte {
		if kind == protocol.KindInvitation {
			runs++
		}
		return nil
	}
	s.Tap(func(e world.Event) {
		if p.term == 0 && framed(world.FrameOut, protocol.KindReceipts)(e) {
			p.term = must.Get(protocol.ParseReceipts(e.Body[1:])).Run.Term()
			p.dial()
		}
	})
	if finishVote(t, s); runs == 0 || runs > 2 {
		t.Errorf("it left %d runs unfinished", runs)
	}
}

func TestVoterCannotStartShortBatchesByNamingAnEarlierTerm(t *testing.T) {
	t.Parallel()
	batches := func(term uint64) int {
		s, runs := newBusyTown(t, 1, 1500, 30*time.Second), map[shuffle.RunID]bool{}
		addHonest(s, 600, 6*time.Second, 12*time.Second)
		s.After(time.Second, func() { // so that there is an earlier term
			s.Offices[leaf][0].Kill()
			s.Offices[leaf][0].Start()
		})
		// Each is left out once it has spoilt a run. All but the first name the term only from their second join on.
		for i := range 8 {
			p := newPest(s, i)
			p.waited = 12 * time.Second // so that its visit seems older than the election
			if i == 0 {
				p.term = term
			}
			for at := 6*time.Second + time.Duration(i)*600*time.Millisecond; at < 12*time.Second; at += 100 * time.Millisecond {
				s.After(at, func() {
					s.After(90*time.Millisecond, p.dial().Close)
					p.term = term
				})
			}
		}
		s.Tap(func(e world.Event) {
			if framed(world.FrameOut, protocol.KindReceipts)(e) {
				runs[shuffle.RunID(e.Body[1:])] = true
			}
		})
		finishVote(t, s)
		return len(runs)
	}
	if usual, got := batches(0), batches(1); got > usual+1 {
		t.Errorf("%d batches, where there are usually %d", got, usual)
	}
}
