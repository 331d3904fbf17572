package unlinkability

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/voter"
)

var trials = flag.Int("trials", 3, "batches in each case of random outages")

const (
	// blink is the longest cut that can fall between a relay's echoes.
	blink = 100 * time.Millisecond
	long  = 6 * time.Second
)

// A trouble is a kind of random trial.
type trouble struct {
	name   string
	relays int
	faults []fault
	// An outage lasts from least to most, and half are in the first quarter of that range.
	least, most time.Duration
	closing     bool // the batch sets out shortly before the close
	last        bool // and as late as the office allows
	whole       bool // no batch may be split
}

// draw strikes each of a run's first few relays at about the time that the batch may be there.
func (k trouble) draw(random *rand.Rand, trip time.Duration) trial {
	upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	c := trial{slowest: trip}
	for i := range k.relays {
		down := k.least + time.Duration(math.Pow(random.Float64(), 2)*float64(k.most-k.least))
		c.outages = append(c.outages, outage{i, upTo(6*trip + time.Duration(3*i)*time.Second), down, k.faults[random.IntN(len(k.faults))]})
	}
	if k.last {
		c.left = 3*time.Second + 5*trip + upTo(2*time.Second+5*trip)
	} else if k.closing {
		c.left = 5*time.Second + 5*trip + upTo(3*time.Second+10*trip)
	}
	return c
}

// A finding is what the office makes of the batches of many trials.
type finding struct {
	batches, split, refused int
	// slowestApart counts the batches whose slowest member was in a part of fewer
	// than 10, and anyApart is the mean of that count over all members.
	slowestApart, anyApart float64
	// later suspects the slower members of the ballots that came later or again,
	// and smaller the fastest and slowest members of those in a minority.
	later, smaller score
	times          []time.Duration
}

func (f *finding) add(v *vote, took time.Duration) {
	f.times = append(f.times, took)
	for _, who := range v.Voters {
		f.refused += int(truth(who.Results[0].State != voter.Saved))
	}
	for _, b := range v.officeView().batches {
		f.batches++
		// Ballots that never reach the office show it nothing, if half the batch does.
		if size := b.part(b.ballots[0]); size == len(b.ballots) && 2*size >= len(b.members) {
			continue
		}
		f.split++
		ranks := slowness(b)
		last := slices.MaxFunc(b.members, func(a, b member) int { return int(a.roundTrip - b.roundTrip) })
		for _, x := range b.ballots {
			apart := truth(b.part(x) < 10)
			f.anyApart += apart / float64(len(b.members))
			f.slowestApart += apart * truth(v.owners[x.Token] == last.credential)
		}
		f.later.merge(v.score([]*batch{b}, bySlowness(func(b *batch, x ballot) int { return slices.Max(b.bundles[x.Token]) })))
		f.smaller.merge(v.score([]*batch{b}, func(b *batch, x ballot) func(member) float64 {
			return func(m member) float64 { return truth(2*b.part(x) < len(b.members)) * math.Abs(ranks[m.place]-0.5) }
		}))
	}
}

func (f *finding) String() string {
	slices.Sort(f.times)
	return fmt.Sprintf("%d of %d split; apart: the slowest %.0f, any member %.1f; z = %.1f later, %.1f smaller; %d refused; median %v",
		f.split, f.batches, f.slowestApart, f.anyApart, f.later.z(), f.smaller.z(), f.refused, f.times[len(f.times)/2].Round(100*time.Millisecond))
}

func (k trouble) measure(trip time.Duration, trials int, plain bool) *finding {
	f, random := new(finding), rand.New(rand.NewPCG(*seed, uint64(k.relays)))
	for range trials {
		c := k.draw(random, trip)
		c.plain = plain
		f.add(c.run())
	}
	return f
}

// The kinds that are not whole are those of which docs/privacy.md says that they
// can split a batch. They are measured, and must still save every ballot that
// has time to come.
func TestRandomOutages(t *testing.T) {
	stops, cuts := []fault{kill, dark}, []fault{cut, cutIn, cutOut}
	for _, k := range []trouble{
		{name: "one stops", relays: 1, faults: stops, most: long, whole: true},
		{name: "two stop", relays: 2, faults: stops, most: long, whole: true},
		{name: "three stop", relays: 3, faults: stops, most: long, whole: true},
		{name: "one pauses", relays: 1, faults: []fault{pause}, most: long, whole: true},
		{name: "three stop or pause", relays: 3, faults: []fault{kill, dark, pause}, most: long, whole: true},
		{name: "cut from the office", relays: 1, faults: []fault{cutFromOffice}, most: 2 * long, whole: true},
		{name: "cut from voters", relays: 1, faults: cuts, least: blink, most: long},
		{name: "cut for a blink", relays: 1, faults: cuts, most: blink},
		{name: "three of any kind", relays: 3, faults: append([]fault{kill, dark, pause, cutFromOffice}, cuts...), most: long},
		{name: "one stops near the close", relays: 1, faults: stops, most: long, closing: true, whole: true},
		{name: "one stops or pauses at the close", relays: 1, faults: []fault{kill, dark, pause}, most: long, closing: true, last: true, whole: true},
	} {
		for _, trip := range []time.Duration{slowest, verySlow} {
			t.Run(fmt.Sprint(k.name, "/", trip), func(t *testing.T) {
				t.Parallel()
				f := k.measure(trip, *trials, false)
				if t.Log(f); k.whole && f.split > 0 {
					t.Error("a batch was split")
				}
				if f.refused > 0 && !k.closing {
					t.Error("a ballot was lost")
				}
			})
		}
	}
}

func TestRandomOutagesAreCaughtWithoutTheDefence(t *testing.T) {
	t.Parallel()
	k := trouble{relays: 3, faults: []fault{kill, dark, cut, cutIn, cutOut}, least: blink, most: long}
	f := k.measure(slowest, max(*trials, 48), true)
	if t.Log(f); max(f.later.z(), f.smaller.z()) < 4 {
		t.Error("the analyses fail even without the defence")
	}
}
