package unlinkability

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/internal/must"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/voter"
)

var trials = flag.Int("trials", 3, "batches in each case of random outages")

// An outage stops the relay at one place in a run's order, at a time from the
// run's first invitation.
type outage struct {
	place    int
	at, down time.Duration
	stop     func(*world.Machine) (resume func())
}

func kill(m *world.Machine) func() { m.Kill(); return m.Start }
func cut(m *world.Machine) func()  { m.CutPower(); return m.Start }

// withOutages holds a vote of one batch, and returns it with the time from its
// first invitation to its last receipt.
func withOutages(slowestTrip time.Duration, outages []outage) (v *vote, took time.Duration) {
	const size = 40
	v = newVote(setting{voters: size, steady: true})
	var invited time.Duration
	for place := range size {
		truth := v.observe(false)
		plan := simulation.Plan{
			Office: office, Place: place, Choices: voter.Choices{0: 0},
			Arrives: 10 * time.Second, RoundTrip: fastest + (slowest-fastest)*time.Duration(place)/size,
		}
		if place == 0 {
			plan.RoundTrip, plan.Arrives = slowestTrip, time.Second // a slow voter waits longer for a batch
		}
		plan.Watch = func(who *simulation.Voter, p voter.Progress) {
			truth(who, p)
			if p.Stage == voter.Receipted {
				took = v.Now() - invited
			}
			if p.Stage != voter.Invited || invited != 0 {
				return
			}
			invited = v.Now()
			for _, o := range outages {
				m := v.Offices[relayOffice][v.Manifest.RelayOrder(office, p.Run)[o.place].Replica]
				v.After(o.at, func() { v.After(o.down, o.stop(m)) })
			}
		}
		v.AddVoter(plan)
	}
	return must.Get(v, v.Finish(time.Minute)), took
}

func TestABatchStaysTogetherWhenRelaysFail(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	pause := (*world.Machine).Pause
	for name, outages := range map[string][]outage{
		"killed in the dial":           {{0, 0, 30 * s, kill}},
		"killed in the hold":           {{0, 700 * ms, 30 * s, kill}},
		"dark in the dial":             {{0, 0, 30 * s, cut}},
		"dark in the hold":             {{0, 700 * ms, 30 * s, cut}},
		"dark in a long hold":          {{0, 4 * s, 2 * s, cut}},
		"back from a kill in the dial": {{0, 0, 100 * ms, kill}},
		"back from dark in the dial":   {{0, 0, 100 * ms, cut}},
		"paused in the dial":           {{0, 200 * ms, 2700 * ms, pause}},
		"paused in the hold":           {{0, 700 * ms, 2500 * ms, pause}},
		"the fallback is back":         {{0, 300 * ms, 30 * s, cut}, {1, 0, 3100 * ms, kill}},
		"two are dark":                 {{0, 300 * ms, 30 * s, cut}, {1, 0, 30 * s, cut}},
		"each in turn":                 {{0, 300 * ms, s, kill}, {1, 1500 * ms, s, kill}, {2, 2700 * ms, s, kill}},
	} {
		for _, trip := range []time.Duration{slowest, 1500 * ms} {
			t.Run(fmt.Sprint(name, "/", trip), func(t *testing.T) {
				v, took := withOutages(trip, outages)
				t.Log("took", took)
				batches := v.officeView().batches
				if len(batches) != 1 || len(batches[0].members) != len(v.Voters) {
					t.Fatalf("the voters were not all in one batch")
				}
				if first := batches[0].ballots[0]; first.company != len(v.Voters) {
					t.Errorf("the first bundle had %d of %d ballots", first.company, len(v.Voters))
				}
				if len(outages) == 1 && trip == slowest && took > 7*s {
					t.Errorf("one outage kept ordinary voters for %v", took)
				}
			})
		}
	}
}

// drawOutages stops each of a run's first few relays at about the time that the batch may be there.
func drawOutages(random *rand.Rand, relays int, paused bool, trip time.Duration) []outage {
	upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	outages := make([]outage, relays)
	for i := range outages {
		outages[i] = outage{i, upTo(5*trip + time.Duration(3*i)*time.Second), upTo(6 * time.Second), kill}
		if random.IntN(2) == 1 {
			outages[i].stop = cut
		}
		if paused {
			outages[i].stop = (*world.Machine).Pause
		}
	}
	return outages
}

// A batch can still be split by a short pause, or if no relay stays up. Those
// cases are only counted, and must still save every ballot.
func TestRandomOutages(t *testing.T) {
	for _, c := range []struct {
		relays        int
		paused, whole bool
	}{{1, false, true}, {2, false, true}, {3, false, false}, {1, true, false}} {
		for _, trip := range []time.Duration{slowest, 1500 * time.Millisecond} {
			random, split, times := rand.New(rand.NewPCG(7, uint64(c.relays))), 0, []time.Duration{}
			for range *trials {
				v, took := withOutages(trip, drawOutages(random, c.relays, c.paused, trip))
				times = append(times, took)
				for _, b := range v.officeView().batches {
					split += int(truth(b.ballots[0].company != len(b.members)))
					if len(b.ballots) != len(b.members) {
						t.Errorf("%d members cast %d ballots", len(b.members), len(b.ballots))
					}
				}
			}
			slices.Sort(times)
			t.Logf("%d relays, paused %v, slowest %v: %d split; median %v", c.relays, c.paused, trip, split, times[len(times)/2])
			if c.whole && split > 0 {
				t.Error("a batch was split although one of its relays stayed up")
			}
		}
	}
}
