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
		v := &visitor{Person: new(habits.Person), sim: s, stop: func() {}}
		plan.Arrives, plan.Watch, plan.LeavesHeld = at, v.watch, true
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
	switch p.Stage {
	case voter.Receipted, voter.Lodged, voter.Pooled:
		v.stop()
		v.Serve(v.sim.Now())
	case voter.Invited:
		v.Invite(v.sim.Now())
		v.await()
	}
}

// await closes the page when the person's patience ends.
func (v *visitor) await() {
	v.stop()
	v.stop = v.sim.After(v.Leaves()-v.sim.Now(), func() {
		v.Close(v.sim.Now())
		v.voter.Quit()
	})
}

// playDay takes one office through a day of some length. The fault is set up before it begins.
func playDay(t testing.TB, seed uint64, roll int, length time.Duration, fault func(*simulation.Simulation)) habits.Tally {
	return playVote(t, newTown(t, seed, roll, length), habits.Turnout, fault)
}

// playVote has a share of a town's roll come while its vote is open.
func playVote(t testing.TB, s *simulation.Simulation, turnout float64, fault func(*simulation.Simulation)) habits.Tally {
	roll, length := s.Manifest.Offices[leaf].Electorate, s.Manifest.Referenda[0].Closes.Sub(s.Wall())
	people := addVisitors(s, habits.Arrivals(s.Rand, int(turnout*float64(roll)), length-townMixing.LastCall))
	fault(s)
	if err := s.Finish(patience); err != nil {
		t.Error(err)
	} else if s.Seal(leaf, 0).Tokens == 0 {
		for _, p := range people {
			p.Served = false // its ballot was only held
		}
	}
	return people
}

// BenchmarkDay plays twelve hours at every office of scenarios/region.csv, with real
// replicas, clients and cryptography, and prints a table by size of roll. An
// iteration takes over an hour of processor time, and 70 GB on three cores unless GOMEMLIMIT is set.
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

// BenchmarkMonth plays a vote of 27 days, in which 17% of the roll vote online.
func BenchmarkMonth(b *testing.B) {
	for _, roll := range []int{600, 20_000} {
		b.Run(strconv.Itoa(roll), func(b *testing.B) {
			for seed := range uint64(b.N) {
				fmt.Print(habits.Table([]int{roll}, []habits.Tally{playVote(b, newTown(b, seed, roll, 27*24*time.Hour), 0.17, calm)}))
			}
		})
	}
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

func TestEveryoneIsCountedAfterOneVisit(t *testing.T) {
	t.Parallel()
	const brief = 12 * time.Second
	for _, c := range []struct {
		name   string
		roll   int
		length time.Duration
		fault  func(*simulation.Simulation)
		joint  float64       // the least share that shuffles
		onPage time.Duration // for 99 in 100
	}{
		{"the smallest village", 150, time.Hour, calm, 0, brief},
		{"a village whose leaders fail", 600, 2 * time.Hour, failovers(10 * time.Minute), 0, brief},
		{"a town that is busy at times", 4000, 8 * time.Minute, calm, 0.5, brief},
		{"a village", 600, 2 * time.Hour, calm, 0, brief},
		{"a town that is quiet only at times", 2000, 20 * time.Minute, calm, 0, brief},
		// They are also its only keepers, so it saves nothing meanwhile.
		{"a town whose relays are down for a while", 2000, 20 * time.Minute, relaysDown(5*time.Minute, 7*time.Minute), 0, habits.Patience},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newTown(t, 1, c.roll, c.length)
			day := playVote(t, s, habits.Turnout, c.fault)
			if t.Log(habits.Table([]int{0}, []habits.Tally{day})); t.Failed() {
				return
			}
			if day.OnPage(99) > c.onPage {
				t.Errorf("want at most %v on the page", c.onPage)
			}
			if seal := s.Seal(leaf, 0); seal.Saved() != uint64(len(day)) || float64(seal.Joint()) < c.joint*float64(len(day)) {
				t.Errorf("%d of %d are counted, and %d have shuffled jointly", seal.Saved(), len(day), seal.Joint())
			}
		})
	}
}
