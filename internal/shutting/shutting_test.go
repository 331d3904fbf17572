package shutting_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	. "referendum/internal/shutting"
	"referendum/internal/timing"
)

const sec = time.Second

var small = timing.Office{Replicas: 3}

// Seals of version 5 are audited by these numbers. verifier/test/shutting.test.js has the same cases.
func TestWhenTheDoorsShut(t *testing.T) {
	const short, usual = 8 * sec, 12 * time.Minute
	large := timing.Office{Replicas: 5, Doors: 3, Large: true}
	for name, c := range map[string]struct {
		office        timing.Office
		closes        time.Duration
		list          List
		shuts, madeUp time.Duration
	}{
		"nothing happens":                        {small, short, nil, short, 5 * sec},
		"an outage over last call":               {small, short, List{{Down, -4 * sec, 6 * sec}}, 30 * sec, 30 * sec},
		"the same with the usual times":          {small, usual, List{{Down, -4 * sec, 6 * sec}}, usual, 30 * sec},
		"a failover at the closing time":         {small, usual, List{{Down, usual, usual}}, usual + 24*sec, usual + 24*sec},
		"a stall behind shut doors":              {small, short, List{{Down, short + sec, short + 2*sec}}, short, 5 * sec},
		"one before they have shut":              {small, short, List{{Down, -4 * sec, 6 * sec}, {Down, 29 * sec, 30 * sec}}, 54 * sec, 54 * sec},
		"a large office is full":                 {large, short, List{{Full, 0, 3 * sec}}, 37 * sec, 37 * sec},
		"voters are cut off for long":            {small, usual, List{{CutOff, -sec, 900 * sec}}, 919200 * time.Millisecond, 919200 * time.Millisecond},
		"only latecomers are":                    {small, usual, List{{CutOff, 5 * sec, 900 * sec}}, usual, 5 * sec},
		"they are while others are on their way": {small, short, List{{Down, 0, 0}, {CutOff, 6 * sec, 60 * sec}}, 79200 * time.Millisecond, 79200 * time.Millisecond},
		"they still are at a failover":           {small, short, List{{CutOff, 6 * sec, 60 * sec}, {Down, 9 * sec, 9 * sec}}, 79200 * time.Millisecond, 79200 * time.Millisecond},
		"a report of latecomers at one":          {small, usual, List{{Down, usual, usual}, {Reported, usual + sec, 900 * sec}}, usual + 24*sec, usual + 24*sec},
		"a report at a calm office":              {small, short, List{{Reported, -sec, 200 * sec}}, 100 * sec, 219200 * time.Millisecond},
		"the same with the usual times, too":     {small, usual, List{{Reported, -sec, usual}}, usual, usual + 19200*time.Millisecond},
		"it has run out by a failover":           {small, usual, List{{Reported, -sec, 900 * sec}, {Down, usual, usual}}, usual + 24*sec, 919200 * time.Millisecond},
		"a report after a failover":              {small, usual, List{{Down, 0, 0}, {Reported, sec, 900 * sec}}, usual, 919200 * time.Millisecond},
		"the same with short times":              {small, short, List{{Down, 0, 0}, {Reported, sec, 900 * sec}}, 108 * sec, 919200 * time.Millisecond},
		"a report after a long outage":           {small, usual, List{{Down, 0, 700 * sec}, {Reported, 701 * sec, 900 * sec}}, 824 * sec, 919200 * time.Millisecond},
	} {
		if v := (Rule{Office: c.office, Closes: c.closes}).Judge(c.list); v.Shuts != c.shuts || v.MadeUp != c.madeUp {
			t.Errorf("%s: %+v, want %v and %v", name, v, c.shuts, c.madeUp)
		}
	}
}

func TestANewLeaderMakesUpForTroubleBehindShutDoors(t *testing.T) {
	if v := (Rule{Office: small, Closes: 8 * sec, AllKnownSince: 10 * sec}).Judge(List{{Down, 9 * sec, 10 * sec}}); v.Shuts != 34*sec {
		t.Errorf("%+v", v)
	}
}

func TestAReportHasItsOldLimitUnderAnEarlierManifest(t *testing.T) {
	if v := (Rule{Office: small, Closes: 600 * sec, Lenient: true}).Judge(List{{Reported, -sec, 900 * sec}}); v.Shuts != 700*sec {
		t.Errorf("%+v", v)
	}
}

// Whatever the order in which they come, no interruption shortens a wait, each of the office's own gets its whole way
// back unless the leader saw it begin behind shut doors, reports cost a limited time, and the list stays short and in order.
func TestAnInterruptionCanOnlyAddTime(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	for range 10_000 {
		rule := Rule{Office: timing.Office{Replicas: 3, Large: rng.IntN(2) == 0}, Closes: upTo(3 * time.Minute), AllKnownSince: time.Hour}
		if rng.IntN(2) == 0 {
			rule.AllKnownSince = upTo(4 * time.Minute)
		}
		var list List
		span, longest := time.Minute<<rng.IntN(5), sec<<rng.IntN(7)
		back, lastSure, before := LongAgo, LongAgo, rule.Judge(nil)
		for range rng.IntN(1 << rng.IntN(8)) {
			from := upTo(span) - time.Minute
			i := Interruption{Cause: Cause(rng.IntN(len(Causes))), From: from, To: from + upTo(longest)}
			list = list.With(i, rule.Office)
			if i.Cause == Full || i.Cause == Down && i.From <= max(before.Shuts, before.MadeUp, rule.AllKnownSince) {
				back = max(back, i.Back(rule.Office))
			}
			for _, listed := range list {
				if listed.Cause != Reported {
					lastSure = max(lastSure, listed.To)
				}
			}
			after := rule.Judge(list)
			if after.Shuts < max(before.Shuts, back) || after.MadeUp < before.MadeUp || after.Shuts > max(rule.Closes, lastSure+40*sec)+timing.Doubt {
				t.Fatalf("with %v added to make %v, %+v became %+v", i, list, before, after)
			}
			if before = after; len(list) > MaxListed || !slices.IsSortedFunc(list, func(a, b Interruption) int { return int(a.From - b.From) }) {
				t.Fatalf("the list is %v", list)
			}
		}
	}
}
