package gate

import (
	"math/rand/v2"
	"testing"
	"time"

	"referendum/internal/timing"
)

// passBehind has dials come at random, so many a second, and returns how many a second pass a valve.
func passBehind(v *valve, queue time.Duration, offered float64, span time.Duration) (passed float64) {
	random, p, share := rand.New(rand.NewPCG(1, 2)), pace{offered: offered}, 1.0
	if v.holds() {
		share = v.rate / offered
	}
	next := random.ExpFloat64() / offered
	for now := tick; now <= span; now += tick {
		came := 0
		for ; next < now.Seconds(); next += random.ExpFloat64() / offered {
			came++
		}
		passed += share * float64(came)
		p.next(observation{span: tick, accepted: came}, false)
		share = v.next(tick, p.offered, queue, false)
	}
	return passed / span.Seconds()
}

func TestAVillageVotesBehindAQueueThatHasAnotherCause(t *testing.T) {
	const offered = 0.1
	v := newValve(300)
	if passed := passBehind(&v, time.Second, offered, 10*time.Hour); passed < 0.9*offered {
		t.Errorf("%.3f of %v dials a second pass", passed, offered)
	}
}

func TestNoMoreDialsPassAQueueBecauseMoreAreWaiting(t *testing.T) {
	for queue, want := range map[time.Duration]float64{timing.LongQueue + halvingQueue: 10, 2 * time.Second: 2} {
		for _, offered := range []float64{100, 1000, 10_000} {
			v := newValve(10_000)
			passBehind(&v, queue, offered, time.Second)
			if passed := passBehind(&v, queue, offered, time.Minute); passed < 0.75*want || passed > 1.25*want {
				t.Errorf("behind a queue of %v, %.1f of %v dials a second pass", queue, passed, offered)
			}
		}
	}
}

func TestEachFurtherQueueHalvesTheDialsThatPass(t *testing.T) {
	const usual = 1000
	for halvings := range 6 {
		v := newValve(0)
		passBehind(&v, 0, usual, 10*time.Second)
		queue, want := timing.LongQueue+time.Duration(halvings)*halvingQueue, float64(int(usual)>>halvings)
		if passed := passBehind(&v, queue, usual, time.Minute); passed < 0.9*want || passed > 1.1*want {
			t.Errorf("behind a queue of %v, %.0f of %d dials a second pass", queue, passed, usual)
		}
	}
}

func TestADoorWhoseLinkHasRoomOpensAsSoonAsItsReplicaServes(t *testing.T) {
	const offered = 400
	for queue, opens := range map[time.Duration]bool{0: true, timing.ShortQueue: false} {
		v := newValve(1000)
		if share := v.next(tick, offered, queue, true); share*offered != leastRate {
			t.Errorf("at its start %.2f of the dials pass", share)
		}
		if share := v.next(tick, offered, 0, false); share == 1 != opens {
			t.Errorf("after a start behind a queue of %v, %.2f of the dials pass", queue, share)
		}
	}
}

func TestACrowdIsLetInLittleByLittleOnceTheQueueHasGone(t *testing.T) {
	const offered = 250
	v := newValve(10_000)
	passBehind(&v, 2*time.Second, offered, 10*time.Second)
	if passed := passBehind(&v, 0, offered, 2*time.Second); passed > offered/10 {
		t.Errorf("%.0f dials a second pass at first", passed)
	}
	if passBehind(&v, 0, offered, 6*time.Second); v.holds() {
		t.Errorf("after 8 s only %.0f dials a second pass", v.rate)
	}
}
