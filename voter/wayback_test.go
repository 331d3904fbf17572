package voter

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// An outage is an office none of whose doors takes a voter until some time, and a minority
// of whose doors never does.
type outage struct {
	ends   time.Duration
	silent bool // the doors drop dials, and do not refuse them
	dead   []int
}

// search plays one voter who begins at time 0. It returns when a door has its join, and
// how many packets its dials took. A dial that is dropped is sent again each second.
func (o outage) search(replicas int, rng *rand.Rand) (joined time.Duration, packets int) {
	const step, roundTrip = 10 * time.Millisecond, 200 * time.Millisecond
	d := dialer{out: new(outbox), random: rng.Uint64, replicas: make([]federation.ReplicaID, replicas), next: rng.IntN(replicas)}
	for now := time.Duration(0); ; now += step {
		for c := d.overdue(now); c != nil; c = d.overdue(now) {
			d.drop(c, now)
		}
		d.dial(now, func() []byte { return nil })
		for _, c := range slices.Clone(d.calls) {
			if (now-c.dialled)%time.Second != 0 {
				continue
			}
			packets++
			switch {
			case slices.Contains(o.dead, c.replica):
			case now >= o.ends && now+3*roundTrip < c.deadline:
				return now + roundTrip*5/2, packets
			case now < o.ends && !o.silent:
				d.drop(c, now) // as a browser sees it, which must allow for overload
			}
		}
	}
}

func TestAVoterIsBackWithinTheTimeThatTheOfficeMakesUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		replicas := 3 + 2*rng.IntN(2)
		o := outage{ends: time.Duration(rng.Int64N(int64(100 * time.Millisecond << rng.IntN(11)))), silent: rng.IntN(2) == 0}
		o.dead = rng.Perm(replicas)[:rng.IntN(replicas/2+1)]
		if joined, _ := o.search(replicas, rng); joined > o.ends+timing.WayBack(o.ends, replicas) {
			t.Fatalf("%+v, of %d replicas: joined %v after its end, and the office waits %v", o, replicas, joined-o.ends, timing.WayBack(o.ends, replicas))
		}
	}
}

func TestAVoterWhoCannotGetInSendsFewPackets(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for length, most := range map[time.Duration]int{10 * time.Second: 24, 5 * time.Minute: 170} {
		if _, packets := (outage{ends: length, silent: true}).search(3, rng); packets > most {
			t.Errorf("%d packets in %v, want at most %d", packets, length, most)
		}
	}
}
