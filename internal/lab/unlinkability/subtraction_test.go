//go:build tworounds

package unlinkability

import (
	"flag"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
)

// About one storm in forty exposes a voter in the control, so it takes this many to rely on that.
const enoughStorms = 200

var storms = world.Seeds{From: 1, To: enoughStorms}

func init() {
	flag.Var(&storms, "storms", "the storms in which to subtract batches, as FIRST-LAST or one number")
}

// A subtraction is what comes of comparing each two batches of a lane.
type subtraction struct {
	batches     int
	overlapping int // pairs that share a member
	exposed     int // pairs that differ by at most five members, and whose difference is their choices
}

func (s *subtraction) add(other subtraction) {
	*s = subtraction{s.batches + other.batches, s.overlapping + other.overlapping, s.exposed + other.exposed}
}

func (v *vote) subtract(batches []*batch) subtraction {
	s := subtraction{batches: len(batches)}
	for i, a := range batches {
		for _, b := range batches[:i] {
			if a.lane != b.lane {
				continue
			}
			members, counts := map[*person]int{}, map[int]int{}
			for sign, side := range map[int]*batch{1: a, -1: b} {
				for _, m := range side.members {
					members[m.person] += sign
				}
				for _, x := range side.ballots {
					counts[x.Choice] += sign
				}
			}
			differ := 0
			for p, sign := range members {
				differ += sign * sign
				counts[v.Voters[p.address].Choices[a.lane]] -= sign
			}
			s.overlapping += int(truth(differ < len(members)))
			s.exposed += int(truth(differ > 0 && differ <= 5 && !slices.ContainsFunc(slices.Collect(maps.Values(counts)), func(n int) bool { return n != 0 })))
		}
	}
	return s
}

// strikeHandovers stops or cuts off the leader or the relay, now and then, just as a
// spare, a request for its key or the key is on its way.
func (v *vote) strikeHandovers(until time.Duration) {
	v.Tap(func(e world.Event) {
		d, _ := protocol.ParseDispatch(e.Body)
		if e.Kind != world.Sent || e.Message != host.KindToOffice && e.Message != host.KindToRelay || v.Now() > until ||
			!slices.Contains([]protocol.Topic{protocol.TopicMixed, protocol.TopicReveal, protocol.TopicKey}, d.Topic) || !v.Chance(0.4) {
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

// An office that reads a batch, and then its rerun without one voter, has that voter's
// choice. So no voter may be in two batches that the office can read, whatever fails.
// In the control it can read each spare as it comes, with no wait for the key.
func TestNoBatchCanBeSubtractedFromItsRerun(t *testing.T) {
	const stormy = 12 * time.Second
	var usual, control subtraction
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
			o := v.officeView()
			var unlocked []*batch
			for _, r := range o.runs {
				if r.spare != nil {
					unlocked = append(unlocked, o.open(r, v.spareKey(r.spare))...)
				}
			}
			found := v.subtract(o.batches)
			if found.overlapping > 0 {
				t.Errorf("the office can read %+v", found)
			}
			lock.Lock()
			defer lock.Unlock()
			usual.add(found)
			control.add(v.subtract(unlocked))
		})
	})
	if t.Logf("defended: %+v; control: %+v", usual, control); storms.To-storms.From+1 >= enoughStorms && (usual.batches == 0 || control.exposed == 0) {
		t.Error("there was nothing to subtract, even without the defence")
	}
	if found := defended().subtract(defended().officeView().batches); found.overlapping > 0 {
		t.Errorf("in the large vote the office can read %+v", found)
	}
}
