package voter

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// The office is serving throughout, with as many silent doors as it may have.
func TestEveryDialHasTimeForASlowLine(t *testing.T) {
	const step, roundTrip = 10 * time.Millisecond, 1500 * time.Millisecond
	rng := rand.New(rand.NewPCG(1, 1))
	for _, office := range []timing.Office{{Replicas: 3}, {Replicas: 5}, {Replicas: 3, Large: true}, {Replicas: 5, Doors: 2, Large: true}} {
		for silent := range office.MayBeDead() + 1 {
			d := dialer{office: office, out: new(outbox), random: rng.Uint64, replicas: make([]federation.ReplicaID, office.Replicas+office.Doors)}
			now := time.Duration(0)
			answered := func(c *call) bool { return c.replica >= silent && now-c.dialled >= 3*roundTrip }
			for ; now < time.Minute && !slices.ContainsFunc(d.calls, answered); now += step {
				for c := d.overdue(now); c != nil; c = d.overdue(now) {
					d.drop(c, now)
				}
				d.dial(now, func() []byte { return nil })
			}
			if most := time.Duration(silent)*timing.Stagger + 3*roundTrip + 2*step; now > most {
				t.Errorf("%+v with %d silent doors: the first frame came after %v, want %v", office, silent, now, most)
			}
		}
	}
}
