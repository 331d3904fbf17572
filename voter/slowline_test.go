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
			d := dialer{pace: pace{office: office}, out: new(outbox), random: rng.Uint64, replicas: make([]federation.ReplicaID, office.Replicas+office.Doors)}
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

func TestALongSearchGivesEveryDoorTimeForAVerySlowLine(t *testing.T) {
	const step, dial = 50 * time.Millisecond, timing.DialLimit - time.Second
	rng := rand.New(rand.NewPCG(1, 1))
	for _, office := range []timing.Office{{Replicas: 3}, {Replicas: 5}, {Replicas: 3, Large: true}, {Replicas: 5, Doors: 2, Large: true}} {
		for range 30 {
			d := dialer{pace: pace{office: office}, out: new(outbox), random: rng.Uint64, replicas: make([]federation.ReplicaID, office.Replicas+office.Doors)}
			ends, dead := time.Duration(rng.Int64N(int64(5*time.Minute))), rng.Perm(len(d.replicas))[:rng.IntN(office.MayBeDead()+1)]
			limit := ends + time.Duration((len(dead)+1)*(pausesPerLongDial+2))*office.Pause(time.Hour) + dial
			now := time.Duration(0)
			answered := func(c *call) bool { return !slices.Contains(dead, c.replica) && now-max(c.dialled, ends) >= dial }
			for ; !slices.ContainsFunc(d.calls, answered); now += step {
				if now > limit {
					t.Fatalf("%+v with the dead doors %v: no connection %v after an outage of %v", office, dead, now-ends, ends)
				}
				for c := d.overdue(now); c != nil; c = d.overdue(now) {
					d.drop(c, now)
				}
				d.dial(now, func() []byte { return nil })
			}
		}
	}
}

func TestEveryDialHasTimeForALineThatHasConnectedBefore(t *testing.T) {
	const took = 3 * 2500 * time.Millisecond
	d := dialer{pace: pace{office: timing.Office{Replicas: 3}}, out: new(outbox), random: func() uint64 { return 1 }, replicas: make([]federation.ReplicaID, 3)}
	d.dial(0, func() []byte { return nil })
	d.connected(d.calls[0], took)
	for now := took; now < 5*time.Minute; now += 50 * time.Millisecond {
		for c := d.overdue(now); c != nil; c = d.overdue(now) {
			if d.drop(c, now); now-c.dialled <= took {
				t.Fatalf("the dial at %v had only %v", c.dialled, now-c.dialled)
			}
		}
		d.dial(now, func() []byte { return nil })
	}
}
