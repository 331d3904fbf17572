package line

import (
	"math/rand/v2"
	"testing"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

func TestAnOfficeIsCalmAWayBackAfterAMajorityOfItsDoors(t *testing.T) {
	span := func(began, ended int) *door.Trouble {
		return &door.Trouble{Began: time.Duration(began) * time.Second, Ended: time.Duration(ended) * time.Second}
	}
	after := func(ended, length int) time.Duration {
		return time.Duration(ended)*time.Second + timing.WayBack(time.Duration(length)*time.Second, timing.Office{Replicas: 3})
	}
	for name, c := range map[string]struct {
		doors []*door.Trouble
		want  time.Duration
	}{
		"one has reported":                 {[]*door.Trouble{span(0, 0)}, never},
		"one is in trouble":                {[]*door.Trouble{span(0, 0), span(1, 1), span(10, 90)}, after(1, 0)},
		"all were down":                    {[]*door.Trouble{span(10, 20), span(10, 21), span(10, 50)}, after(21, 11)},
		"two restarted, and one knows why": {[]*door.Trouble{span(0, 30), span(0, 30), span(29, 30)}, after(30, 1)},
	} {
		g := newLostTime(timing.Office{Replicas: 3}, 0)
		copy(g.doors[:], c.doors)
		if got := g.owedUntil(0); got != c.want {
			t.Errorf("%s: calm at %v, want %v", name, got, c.want)
		}
	}
}

// Whatever the order of troubles, each that is known gets its whole way back, and no doubt changes what is owed or outlasts its limit.
func TestLostTimeIsMadeUpAndDoubtIsBounded(t *testing.T) {
	const lastCall, closes = 10 * time.Minute, 11 * time.Minute
	rng := rand.New(rand.NewPCG(1, 1))
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	for range 10_000 {
		breadth := timing.Office{Replicas: 3, Large: rng.IntN(2) == 0}
		g := newLostTime(breadth, 0)
		g.doors[0], g.doors[1] = new(door.Trouble), new(door.Trouble)
		now, back := lastCall-time.Minute, time.Duration(0)
		for range rng.IntN(8) {
			now += upTo(time.Minute)
			began, owed := now-upTo(40*time.Second), g.owedUntil(0)
			if rng.IntN(2) == 0 {
				g.owe(began, now)
				back = max(back, now+timing.WayBack(now-began, breadth))
			} else if g.doubt(began, now); g.owedUntil(0) != owed {
				t.Fatalf("a doubt has changed what is owed: %+v", g)
			}
		}
		if due := g.due(lastCall, closes, 0); due < back || due > max(closes, g.owedUntil(0))+timing.Doubt {
			t.Fatalf("voters are back at %v, and the close is due at %v: %+v", back, due, g)
		}
	}
}
