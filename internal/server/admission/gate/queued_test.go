package gate

import (
	"math/rand/v2"
	"testing"
	"time"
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

func TestNoMoreDialsPassALongQueueBecauseMoreAreWaiting(t *testing.T) {
	for _, offered := range []float64{100, 1000, 10_000} {
		v := newValve(10_000)
		passBehind(&v, 2*time.Second, offered, time.Second)
		if passed := passBehind(&v, 2*time.Second, offered, time.Minute); passed < 1.5 || passed > 2.5 {
			t.Errorf("%.1f of %v dials a second pass", passed, offered)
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
