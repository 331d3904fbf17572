package unlinkability

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/sig"
	"referendum/voter"
)

var trials = flag.Int("trials", 3, "batches in each case of random outages")

const (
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
	batches, split, strays, again, refused int
	lost                                   []int // the trials with a refusal
	why                                    error // of the last refusal
	err                                    error
	// later suspects the slower members of the ballots that came later or again,
	// and smaller the fastest and slowest members of those in a minority.
	later, smaller score
	times          []time.Duration
}

func (f *finding) add(v *vote, took time.Duration) {
	f.times, f.err = append(f.times, took), cmp.Or(f.err, v.Err())
	refused := f.refused
	for _, who := range v.Voters {
		if who.Done && who.Results[0].State == voter.Saved {
			continue
		}
		if f.refused++; who.Done {
			f.why = who.Results[0].Err
		}
	}
	if f.refused > refused {
		f.lost = append(f.lost, len(f.times)-1)
	}
	o := v.officeView()
	f.strays += o.strays
	for _, b := range o.batches {
		f.batches, f.again = f.batches+1, f.again+int(truth(len(b.ballots[0].arrivals) > 1))
		if !b.split() {
			continue
		}
		f.split++
		ranks := slowness(b)
		f.later.merge(v.score([]*batch{b}, bySlowness(func(_ *batch, x ballot) int { return x.last().bundle })))
		f.smaller.merge(v.score([]*batch{b}, func(b *batch, x ballot) func(member) float64 {
			return func(m member) float64 { return truth(2*b.part(x) < len(b.members)) * math.Abs(ranks[m.place]-0.5) }
		}))
	}
}

func (f *finding) String() string {
	slices.Sort(f.times)
	return fmt.Sprintf("%d of %d split (z = %.1f later, %.1f smaller); %d came again; %d refused in %d trials; median %v",
		f.split, f.batches, f.later.z(), f.smaller.z(), f.again, f.refused, len(f.lost), f.times[len(f.times)/2].Round(100*time.Millisecond))
}

// measure runs trials that are drawn from one stream of the seed.
func measure(trials int, stream uint64, draw func(*rand.Rand) trial) *finding {
	f, random, memo := new(finding), rand.New(rand.NewPCG(*seed, stream)), sig.NewMemo(1<<14)
	for range trials {
		c := draw(random)
		c.memo = memo
		f.add(c.run())
	}
	return f
}

// expectWhole measures a kind of trial without a very slow member, and with one. No
// token may come apart from its batch, and only a close may cost a ballot.
func expectWhole(t *testing.T, k trouble, stream uint64, draw func(random *rand.Rand, trip time.Duration) trial) {
	t.Helper()
	for _, trip := range []time.Duration{slowest, verySlow} {
		t.Run(fmt.Sprint(k.name, "/", trip), func(t *testing.T) {
			t.Parallel()
			f := measure(*trials, stream, func(random *rand.Rand) trial { return draw(random, trip) })
			if t.Log(f); f.split+f.strays > 0 || f.err != nil {
				t.Errorf("a token came apart from its batch, or a promise was broken: %v", f.err)
			}
			if f.refused > 0 && !k.closing {
				t.Errorf("ballots were lost in trials %v: %v", f.lost, f.why)
			}
		})
	}
}

func TestRandomOutages(t *testing.T) {
	stops, cuts := []fault{kill, dark}, []fault{cut, cutIn, cutOut}
	for _, k := range []trouble{
		{name: "one stops", relays: 1, faults: stops, most: long},
		{name: "two stop", relays: 2, faults: stops, most: long},
		{name: "three stop", relays: 3, faults: stops, most: long},
		{name: "one pauses", relays: 1, faults: []fault{pause}, most: long},
		{name: "three stop or pause", relays: 3, faults: []fault{kill, dark, pause}, most: long},
		{name: "cut from the office", relays: 1, faults: []fault{cutFromOffice}, most: 2 * long},
		{name: "cut from voters", relays: 1, faults: cuts, least: blink, most: long},
		{name: "cut for a blink", relays: 1, faults: cuts, most: blink},
		{name: "three of any kind", relays: 3, faults: append([]fault{kill, dark, pause, cutFromOffice}, cuts...), most: long},
		{name: "one stops near the close", relays: 1, faults: stops, most: long, closing: true},
		{name: "one stops or pauses at the close", relays: 1, faults: []fault{kill, dark, pause}, most: long, closing: true, last: true},
	} {
		expectWhole(t, k, uint64(k.relays), k.draw)
	}
}

func TestRandomOutagesAreCaughtWithoutTheDefence(t *testing.T) {
	t.Parallel()
	k := trouble{relays: 3, faults: []fault{kill, dark, cut, cutIn, cutOut}, least: blink, most: long}
	f := measure(max(*trials, 48), uint64(k.relays), func(random *rand.Rand) trial {
		c := k.draw(random, slowest)
		c.client = castAfterOutcome()
		return c
	})
	if t.Log(f); max(f.later.z(), f.smaller.z()) < 4 {
		t.Error("the analyses fail even without the defence")
	}
}
