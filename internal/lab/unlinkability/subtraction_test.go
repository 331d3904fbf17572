package unlinkability

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/lab/long"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
)

var storms = world.Seeds{From: 1, To: long.Pick[uint64](8, 40)}

func init() {
	flag.Var(&storms, "storms", "the storms in which to subtract batches, as FIRST-LAST or one number")
}

// A subtraction is what comes of comparing each two batches of a lane.
type subtraction struct {
	batches     int
	overlapping int // pairs that share a member
	exposed     int // those whose difference shows any count to the office
	control     int // those that show the choices of five members or fewer, with a holder's secrets too
}

func (s *subtraction) add(other subtraction) {
	*s = subtraction{s.batches + other.batches, s.overlapping + other.overlapping, s.exposed + other.exposed, s.control + other.control}
}

func (b *batch) cast() (ballots []record.Ballot) {
	for _, x := range b.ballots {
		ballots = append(ballots, x.Ballot)
	}
	return ballots
}

func shows(counts []int) bool { return slices.Max(counts) != simulation.Hidden }

func (v *vote) subtract(batches []*batch) subtraction {
	s := subtraction{batches: len(batches)}
	for i, a := range batches {
		for _, b := range batches[:i] {
			if a.lane != b.lane {
				continue
			}
			members, differ, choices := map[*person]int{}, 0, make([]int, record.Choices(v.Manifest, a.lane))
			for sign, side := range map[int]*batch{1: a, -1: b} {
				for _, m := range side.members {
					members[m.person] += sign
				}
			}
			for p, sign := range members {
				differ += sign * sign
				choices[v.Voters[p.address].Choices[a.lane]] += sign
			}
			if differ < len(members) {
				s.overlapping++
				s.exposed += int(truth(shows(v.Peel(office, a.cast(), b.cast(), elgamal.Office))))
			}
			if differ > 0 && differ <= 5 {
				s.control += int(truth(slices.Equal(choices, v.Peel(office, a.cast(), b.cast(), elgamal.Office, elgamal.Holders))))
			}
		}
	}
	return s
}

// strikeHandovers stops or cuts off the leader or the relay, now and then, just as a
// request to mix or its reply is on its way.
func (v *vote) strikeHandovers(until time.Duration) {
	v.Tap(func(e world.Event) {
		d, _ := protocol.ParseDispatch(e.Body)
		if e.Kind != world.Sent || e.Message != host.KindToOffice && e.Message != host.KindToRelay || v.Now() > until ||
			d.Topic != protocol.TopicMix && d.Topic != protocol.TopicMixed || !v.Chance(0.4) {
			return
		}
		m := v.machine(world.Pick(v.World, []federation.ReplicaID{e.Machine, e.Peer}))
		v.After(v.Between(0, 4*time.Millisecond), func() {
			mend := world.Pick(v.World, []func() func(){
				m.Pause, m.Isolate, func() func() { m.Kill(); return m.Start }, func() func() { m.CutPower(); return m.Start },
			})()
			v.After(v.Between(0, 2*downTime), mend)
		})
	})
}

// rerunWithoutOne holds a vote whose first batch is mixed, cannot be logged, and is run again without one voter.
func rerunWithoutOne() *vote {
	v, struck := newVote(setting{voters: 40, calm: true, steady: true}), false
	v.Tap(func(e world.Event) {
		if d, _ := protocol.ParseDispatch(e.Body); struck || e.Kind != world.Sent || e.Message != host.KindToOffice || d.Topic != protocol.TopicMixed {
			return
		}
		struck = true
		v.After(0, v.Voters[0].Quit)
		// Its death brings the others to the next leader together. Coming one by one, they would lodge.
		v.After(time.Second/10, v.machine(e.Peer).Kill)
		v.After(2*downTime, v.machine(e.Peer).Start)
		for _, other := range v.Offices[office] {
			if leader := v.machine(e.Peer); other != leader {
				v.After(2*downTime, v.Cut(leader, other))
			}
		}
	})
	return v.finish()
}

// An office that could read a batch, and then its rerun without one voter, would have that
// voter's choice. Failures give it such pairs. In the control it has a holder's secrets too.
func TestNoBatchCanBeSubtractedFromItsRerun(t *testing.T) {
	const stormy = 12 * time.Second
	var all subtraction
	var lock sync.Mutex
	t.Run("storms", func(t *testing.T) {
		storms.Each(t, func(t *testing.T, seed uint64) {
			v := newVote(setting{voters: 40 + 40*int(seed%2), seed: seed << 8, closes: 2 * stormy, calm: seed%4 > 0})
			v.strikeHandovers(stormy)
			storm := v.StartStorm(world.Pick(v.World, []time.Duration{time.Second / 10, time.Second / 3, time.Second}))
			v.Pass(stormy)
			storm.End()
			if err := v.Finish(3 * time.Minute); err != nil {
				t.Fatal(err)
			}
			found := v.subtract(v.officeView().batches)
			if found.exposed > 0 {
				t.Errorf("the office can read %+v", found)
			}
			lock.Lock()
			defer lock.Unlock()
			all.add(found)
		})
	})
	t.Logf("%+v", all)
	planned := rerunWithoutOne() // few storms have such a pair
	if found := planned.subtract(planned.officeView().batches); found.exposed > 0 {
		t.Errorf("of the planned pair the office can read %+v", found)
	} else if found.control == 0 {
		t.Error("there was nothing to subtract, even without the defence")
	}
	if found := defended().subtract(defended().officeView().batches); found.exposed > 0 {
		t.Errorf("in the large vote the office can read %+v", found)
	}
}
