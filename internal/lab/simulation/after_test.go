package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
)

// A join can name any run as the one that its voter was last in. That must earn it nothing.

func TestDropoutCannotWipeItsStrikesByNamingAnIssuedRun(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 700, 30*time.Second)
	addHonest(s, 600, time.Second, 20*time.Second)
	p, delayed := newPest(s, 0), false
	p.frame = func(kind protocol.Kind, body []byte) []byte {
		if kind == protocol.KindRefusal {
			delayed = delayed || must.Get(protocol.CheckRefusal(s.Manifest, leaf, body, nil)).Code == protocol.Backoff
		}
		return nil
	}
	s.Tap(func(e world.Event) {
		if p.after == nil && framed(world.FrameOut, protocol.KindMixed)(e) {
			_, body := protocol.Split(e.Body)
			x := must.Get(protocol.ParseMixed(body))
			p.after = &protocol.After{Run: x.Run, Place: slices.Collect(x.Members.All())[0]}
			p.dial()
		}
	})
	if finishVote(t, s); !delayed {
		t.Error("it left run after run unfinished, and was never delayed")
	}
}

func TestVoterCannotStartShortBatchesByNamingAVoidRun(t *testing.T) {
	t.Parallel()
	batches := func(after *protocol.After) int {
		s, runs := newTown(t, 1, 1500, 30*time.Second), map[shuffle.RunID]bool{}
		addHonest(s, 600, 6*time.Second, 12*time.Second)
		p := newPest(s, 0)
		p.after = after
		for at := 6 * time.Second; at < 12*time.Second; at += 100 * time.Millisecond {
			s.After(at, func() { s.After(90*time.Millisecond, p.dial().Close) })
		}
		s.Tap(func(e world.Event) {
			if framed(world.FrameOut, protocol.KindMixed)(e) {
				runs[shuffle.RunID(e.Body[1:])] = true
			}
		})
		finishVote(t, s)
		return len(runs)
	}
	if usual, got := batches(nil), batches(&protocol.After{Run: shuffle.RunID{31: 1}}); got > usual+1 {
		t.Errorf("%d batches, where there are usually %d", got, usual)
	}
}
