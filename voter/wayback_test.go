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
	slack  time.Duration // of its voter
}

// search plays one voter who begins at time 0. It returns when a door has its join, and
// how many packets its dials took. A dial that is dropped is sent again each second.
func (o outage) search(office timing.Office, rng *rand.Rand) (joined time.Duration, packets int) {
	const step, roundTrip = 10 * time.Millisecond, 200 * time.Millisecond
	replicas := office.Replicas + office.Doors
	d := dialer{pace: pace{office: office, slackEnds: o.slack}, out: new(outbox), random: rng.Uint64, replicas: make([]federation.ReplicaID, replicas), next: rng.IntN(replicas)}
	for now := time.Duration(0); now < o.ends+time.Hour; now += step {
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
	return never, packets
}

func TestAVoterIsBackWithinTheTimeThatTheOfficeMakesUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		replicas := 3 + 2*rng.IntN(2)
		office := timing.Office{Replicas: replicas, Large: rng.IntN(2) == 0}
		if office.Large {
			office.Doors = rng.IntN(timing.DoorsTried + 1)
		}
		o := outage{ends: time.Duration(rng.Int64N(int64(100 * time.Millisecond << rng.IntN(11)))), silent: rng.IntN(2) == 0}
		o.dead = rng.Perm(replicas)[:rng.IntN(replicas/2+1)]
		for door := range rng.IntN(office.Doors + 1) {
			o.dead = append(o.dead, replicas+door)
		}
		if joined, _ := o.search(office, rng); joined > o.ends+timing.WayBack(o.ends, office) {
			t.Fatalf("%+v, of %+v: joined %v after its end, and the office waits %v", o, office, joined-o.ends, timing.WayBack(o.ends, office))
		}
	}
}

func TestAVoterWhoCannotGetInSendsFewPackets(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		large  bool
		length time.Duration
		most   int
	}{{false, 10 * time.Second, 27}, {true, 5 * time.Minute, 170}, {false, 5 * time.Minute, 300}} {
		if _, packets := (outage{ends: c.length, silent: true}).search(timing.Office{Replicas: 3, Large: c.large}, rng); packets > c.most {
			t.Errorf("%+v: %d packets", c, packets)
		}
	}
}

func TestAVoterWhomALargeOfficeDropsSoonFallsQuiet(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	// The last is that of the dial which gets in.
	if _, packets := (outage{ends: 12 * time.Second, silent: true}).search(timing.Office{Replicas: 3, Large: true}, rng); packets > 11+1 {
		t.Errorf("%d packets in 12 s", packets)
	}
}

const defaultLastCall = 10 * time.Minute

func TestAThriftyVoterIsBackBeforeItsOfficeCanClose(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		office := timing.Office{Replicas: 3 + 2*rng.IntN(2), Doors: rng.IntN(timing.DoorsTried + 1), Large: true}
		o := outage{ends: time.Duration(rng.Int64N(int64(defaultLastCall + time.Minute))), silent: true, slack: defaultLastCall - lastRounds}
		o.dead = rng.Perm(office.Replicas + office.Doors)[:rng.IntN(office.Replicas/2+1)]
		limit := o.ends + timing.WayBack(o.ends, office)
		if len(o.dead) > 0 {
			limit = max(limit, defaultLastCall)
		}
		if joined, _ := o.search(office, rng); joined > limit {
			t.Fatalf("%+v, of %+v: joined after %v", o, office, joined)
		}
	}
}

func TestAVoterSendsFewerPacketsWhileHerOfficeCannotClose(t *testing.T) {
	rng, office := rand.New(rand.NewPCG(1, 1)), timing.Office{Replicas: 3, Large: true}
	_, thorough := outage{ends: 5 * time.Minute, silent: true}.search(office, rng)
	_, thrifty := outage{ends: 5 * time.Minute, silent: true, slack: defaultLastCall - lastRounds}.search(office, rng)
	if t.Logf("%d packets, against %d", thrifty, thorough); thrifty > 73 || thorough > 146 {
		t.Fail()
	}
}

// More doors are silent to this voter than may be dead, so no time is promised.
func TestAVoterWhoReachesOnlyOneReplicaFindsIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, office := range []timing.Office{{Replicas: 3}, {Replicas: 5}, {Replicas: 3, Large: true}, {Replicas: 3, Doors: 1, Large: true}, {Replicas: 3, Doors: 2, Large: true}, {Replicas: 5, Doors: 1, Large: true}} {
		for range 100 {
			o := outage{ends: time.Duration(rng.Int64N(int64(time.Minute))), silent: true, dead: rng.Perm(office.Replicas + office.Doors)[1:]}
			if joined, _ := o.search(office, rng); joined > o.ends+2*timing.WayBack(time.Hour, office) {
				t.Fatalf("%+v, of %+v: joined %v after its end", o, office, joined-o.ends)
			}
		}
	}
}
