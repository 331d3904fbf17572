package gate

import (
	"math"
	"slices"
	"testing"
	"time"
)

// tellCrowd has a door with room, whose window an overload has shut, answer a crowd that was not served. It returns how long
// that takes, up to ten minutes. Each voter makes three visits: for her refusal, to leave her notice, and to have that confirmed.
func tellCrowd(voters int, leads bool) (took time.Duration) {
	type guest struct {
		Visit
		leaves time.Duration
	}
	stays := []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 200 * time.Millisecond}
	w := window{size: leastWindow, inForce: true, haste: 1 / goodStay.Seconds()}
	var inHand []guest
	for visits := len(stays) * voters; visits > 0 && took < 10*time.Minute; took += tick {
		for ; visits > 0 && float64(len(inHand)) < w.limit(); visits-- {
			stay := stays[visits%len(stays)]
			inHand = append(inHand, guest{Visit{Load: len(inHand) + 1, Stay: stay, Told: true}, took + stay})
		}
		w.take(observation{span: tick, State: State{Load: len(inHand), Leads: leads, Closed: true}}, false)
		isDone := func(g guest) bool { return g.leaves <= took+tick }
		for _, g := range inHand {
			if isDone(g) {
				w.leave(g.Visit)
			}
		}
		inHand = slices.DeleteFunc(inHand, isDone)
	}
	return took
}

func TestACrowdThatWasNotServedIsSoonToldOfTheClose(t *testing.T) {
	for _, leads := range []bool{false, true} {
		if took := tellCrowd(44_000, leads); took > 20*time.Second {
			t.Errorf("leading: %t; it took %v", leads, took)
		}
	}
}

func TestAnswersWidenAWindowOnlyAfterTheCloseAndAsFarAsTheLinkCarriesThem(t *testing.T) {
	const eachSecond = 300
	for closed, want := range map[bool]float64{false: leastWindow, true: eachSecond * toldStay.Seconds()} {
		w := window{size: leastWindow, inForce: true}
		for range reviewEvery/tick - 1 {
			for range eachSecond * tick / time.Second {
				w.leave(Visit{Load: int(w.limit()), Stay: time.Millisecond, Told: true})
			}
			w.take(observation{span: tick, State: State{Load: int(w.limit()), Closed: closed}}, false)
		}
		if math.Round(w.limit()) != want {
			t.Errorf("closed: %t; the window is %.0f, want %.0f", closed, w.limit(), want)
		}
	}
}
