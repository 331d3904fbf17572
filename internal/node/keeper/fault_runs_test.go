package keeper_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/keeper"
)

var faultSeeds = flag.Uint64("fault-seeds", 20, "how many seeds TestNoRunOfDiskFaultsHidesAForgottenTerm plays")

// A faultRun has leaders come and go with long drafts, while any write of the keeper may fail or lose its power.
type faultRun struct {
	*bench
	random *rand.Rand
	term   uint64
	log    log
	last   keeper.Answer
}

// nextMessages returns one or two claims or pieces. In place of either, the leader's log may grow.
func (r *faultRun) nextMessages(step int) (messages []any) {
	for range 1 + r.random.IntN(2) {
		switch r.random.IntN(5) {
		case 0:
			r.term++
			r.log = r.log[:max(1, len(r.log)-r.random.IntN(5))].with(r.term, fmt.Sprint("t", r.term))
			messages = append(messages, claim(r.term))
		case 1:
			r.log = r.log.with(r.term, strings.Repeat("x", []int{5, 900, 270 << 10}[r.random.IntN(3)]), fmt.Sprint(step), "z")
		default:
			has := r.last.Has
			from := min(int(has.Index), len(r.log))
			for from > 0 && (r.random.IntN(4) == 0 || r.log[from-1].Term != has.Term && from == int(has.Index)) {
				from--
			}
			messages = append(messages, r.log.tell(from, from+r.random.IntN(len(r.log)-from+1)))
		}
	}
	return messages
}

// step ends with the keeper's first answer after the faults. One write in so many goes wrong.
func (r *faultRun) step(t *testing.T, step, rate int) (a keeper.Answer) {
	disk := r.machine.Disk
	disk.Mishap = func(_ string, op world.Op) world.Mishap {
		if op != world.Read && r.random.IntN(rate) == 0 {
			return world.Mishap(1 + r.random.IntN(5))
		}
		return world.None
	}
	if said := r.send(r.nextMessages(step)...); said.Memory.Claim.Term > 0 {
		r.last = said
	}
	if r.random.IntN(2) == 0 {
		disk.Mishap = nil
	}
	if r.random.IntN(5) == 0 {
		r.machine.CutPower()
	}
	for tries := 0; a.Memory.Claim.Term == 0; tries++ {
		if tries == 10 {
			disk.Mishap = nil
		} else if tries > 200 {
			t.Fatal("the keeper gives no answer")
		}
		if r.machine.Program() == nil {
			r.machine.Start()
		}
		if r.machine.Program() != nil {
			a = r.send(keeper.Ask{})
		}
	}
	disk.Mishap = nil
	return a
}

// Seed 882 tears the move of a memory, and fails again in the next start.
func TestNoRunOfDiskFaultsHidesAForgottenTerm(t *testing.T) {
	for i := range *faultSeeds {
		seed := 882 + i
		r := faultRun{bench: newBench(t, seed, roomy), random: rand.New(rand.NewPCG(seed, 1)), term: 1, log: log{}.with(1, "first")}
		r.last = r.send(r.log.tell(0, 1))
		for step := range 40 {
			a := r.step(t, step, []int{4, 8, 20}[seed%3])
			was, is := r.last.Memory, a.Memory
			isSureAgain := !was.Known && is.Reached == was.Reached && is.Claim.Term != is.Reached.Term
			if a.Kept.Compare(r.last.Kept.Position) < 0 || is.Known && (is.Claim.Term < was.Claim.Term || isSureAgain) {
				t.Fatalf("seed %d, step %d: it said %+v, and now %+v", seed, step, r.last, a)
			}
			r.last = a
		}
	}
}
