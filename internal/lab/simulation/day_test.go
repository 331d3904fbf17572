package simulation_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/internal/base/must"
	"referendum/internal/lab/habits"
	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/voter"
)

// A visitor is a voter with the habits of a person with a phone.
type visitor struct {
	*habits.Person
	voter *simulation.Voter
	sim   *simulation.Simulation
	stop  func() // the timer at which the page is closed
}

// addVisitors has some of the roll come at the given times.
func addVisitors(s *simulation.Simulation, arrivals []time.Duration) (people habits.Tally) {
	visitors := map[*simulation.Voter]*visitor{}
	for _, at := range arrivals {
		plan := honest(s, leaf, len(s.Voters), 0)
		v := &visitor{Person: habits.NewPerson(s.Rand), sim: s, stop: func() {}}
		plan.Arrives, plan.Watch = at, v.watch
		v.voter = s.AddVoter(plan)
		visitors[v.voter], people = v, append(people, v.Person)
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if visitor := visitors[v]; visitor != nil {
			visitor.Open(s.Now())
			visitor.await()
		}
		return session
	}
	return people
}

func (v *visitor) watch(_ *simulation.Voter, p voter.Progress) {
	switch {
	case p.Stage == voter.Receipted:
		v.stop()
		v.Serve(v.sim.Now())
	case p.Stage == voter.Invited:
		v.Invite(v.sim.Now())
		v.await()
	case p.Stage == voter.Queued && !p.Gathering.IsZero():
		v.Tell(v.sim.Now(), v.sim.Now()+p.Gathering.Sub(v.sim.Wall()))
		v.await()
	}
}

// await closes the page when the person's patience ends.
func (v *visitor) await() {
	v.stop()
	v.stop = v.sim.After(v.Leaves()-v.sim.Now(), func() {
		if back, returns := v.Close(v.sim.Now()); returns && !v.voter.Done {
			v.voter.Returns = back - v.sim.Now()
			v.voter.Vanish()
		} else {
			v.voter.Quit()
		}
	})
}

// playDay takes one office through a day of some length. The fault is set up before it begins.
func playDay(t testing.TB, seed uint64, roll int, length time.Duration, fault func(*simulation.Simulation)) habits.Tally {
	s := newTown(t, seed, roll, length)
	people := addVisitors(s, habits.Arrivals(s.Rand, int(habits.Turnout*float64(roll)), length-townMixing.LastCall))
	fault(s)
	if err := s.Finish(patience); err != nil {
		t.Error(err)
	}
	return people
}

// BenchmarkDay plays twelve hours at every office of scenarios/region.csv, with real
// replicas, clients and cryptography, and prints a table by size of roll. An
// iteration takes about 30 minutes of processor time, and 13 GB on six cores.
func BenchmarkDay(b *testing.B) {
	rows := must.Get(csv.NewReader(bytes.NewReader(must.Get(os.ReadFile("../../../scenarios/region.csv")))).ReadAll())
	var rolls []int
	for _, row := range rows {
		if roll, err := strconv.Atoi(row[len(row)-1]); err == nil { // neither the heading nor a parent
			rolls = append(rolls, roll)
		}
	}
	playDays(b, rolls, calm, 0, 600, 2500, 10_000, 30_000, 60_000)
}

// playDays plays twelve hours at some offices, and prints a row for each class of
// roll. The classes begin at the given sizes.
func playDays(b *testing.B, rolls []int, fault func(*simulation.Simulation), from ...int) {
	rolls = slices.Sorted(slices.Values(slices.Repeat(rolls, b.N)))
	classes := make([]habits.Tally, len(from))
	var mutex sync.Mutex
	var offices errgroup.Group
	offices.SetLimit(runtime.GOMAXPROCS(0))
	for i, roll := range slices.Backward(rolls) {
		offices.Go(func() error {
			day := playDay(b, uint64(i), roll, 12*time.Hour, fault)
			next, _ := slices.BinarySearch(from, roll+1)
			mutex.Lock()
			defer mutex.Unlock()
			classes[next-1] = append(classes[next-1], day...)
			return nil
		})
	}
	_ = offices.Wait() // playDay reports its own errors
	fmt.Print(habits.Table(from, classes))
}

// BenchmarkVillages plays twelve hours at twelve small offices, for choosing how gatherings are timed.
func BenchmarkVillages(b *testing.B) {
	for name, fault := range map[string]func(*simulation.Simulation){"calm": calm, "failovers": failovers(30 * time.Minute)} {
		b.Run(name, func(b *testing.B) {
			playDays(b, []int{150, 286, 422, 574, 706, 882, 1049, 1216, 1571, 1990, 2989, 4110}, fault, 0)
		})
	}
}

// failovers kills the leader at random, about once in every gap, and starts it again.
func failovers(gap time.Duration) func(*simulation.Simulation) {
	return func(s *simulation.Simulation) {
		for at := s.Between(0, 2*gap); at < s.Manifest.Referenda[0].Closes.Sub(s.Wall()); at += s.Between(time.Minute, 2*gap) {
			s.After(at, func() {
				if m := s.Leader(leaf); m != nil {
					m.Kill()
					s.After(5*time.Second, m.Start)
				}
			})
		}
	}
}

// relaysDown stops all the relays between two times.
func relaysDown(from, to time.Duration) func(*simulation.Simulation) {
	return func(s *simulation.Simulation) {
		for _, m := range relaysOf(s) {
			s.After(from, m.Kill)
			s.After(to, m.Start)
		}
	}
}

func calm(*simulation.Simulation) {}

func TestThoseWhoKeepTheirTimeAreServed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		roll   int
		length time.Duration
		fault  func(*simulation.Simulation)
		onPage time.Duration // for 99 in 100
	}{
		{"the smallest village", 150, time.Hour, calm, habits.Patience},
		{"a village", 600, 2 * time.Hour, calm, habits.Patience},
		{"a village whose leaders fail", 600, 2 * time.Hour, failovers(10 * time.Minute), habits.Patience},
		{"a town that is quiet only at times", 2000, 20 * time.Minute, calm, habits.Patience},
		// Some come to a gathering in vain, and so pay for two.
		{"a town whose relays are down for a while", 2000, 20 * time.Minute, relaysDown(5*time.Minute, 7*time.Minute), 2 * habits.Patience},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			day := playDay(t, 1, c.roll, c.length, c.fault)
			t.Log(habits.Table([]int{0}, []habits.Tally{day}))
			if keepers := day.Keepers(); keepers.Served() < 99 || keepers.OnPage(99) > c.onPage || day.Untold() > timing.LongWait {
				t.Errorf("want 99%% of the keepers served, with at most %v on the page, and nobody untold for over %v", c.onPage, timing.LongWait)
			}
		})
	}
}
