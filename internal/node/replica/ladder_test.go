package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// TestRestoreToAnyStepOfAShrinkingList has six keepers leave one or two at a time until two are left, and some come back. The office
// is then put back to any of those times, and every keeper that is still away returns, with its old copy or with none.
// Those that have the newest entries are late. The group checks that nothing which counted is lost.
//
// Either one keeper is restored with the office, or three left at once and needed an order. Both together can lose entries.
func TestRestoreToAnyStepOfAShrinkingList(t *testing.T) {
	shareOfSeeds(6).Each(t, func(t *testing.T, seed uint64) {
		g, listed := newGroupOfSix(t, seed)
		kinds := append(slices.Sorted(maps.Keys(losses)), "restored", "restored", "restored")
		partner, hasOrders := world.Pick(g.World, listed), seed%3 == 0
		var away [][]*world.Machine
		var strikes, partnerStrikes []func()
		for range 3 + g.Rand.IntN(4) {
			strikes = append(strikes, losses[world.Pick(g.World, kinds)](g, g.machines))
			partnerStrikes = append(partnerStrikes, backUp(partner...))
			leaving := min(1+g.Rand.IntN(2), len(listed)-2)
			switch {
			case hasOrders && len(listed) > 4 && g.Chance(0.5):
				cutPower(slices.Concat(listed[:3]...)...)
				_, _ = g.order(listed[0][0], g.machines...)
				away, listed = append(away, listed[:3]...), listed[3:]
			case leaving == 0 || len(away) > 0 && g.Chance(0.25):
				g.Rand.Shuffle(len(away), func(i, j int) { away[i], away[j] = away[j], away[i] })
				start(away[0]...)
				listed, away = append(slices.Clone(listed), away[0]), away[1:]
			default:
				cutPower(slices.Concat(listed[:leaving]...)...)
				away, listed = append(away, listed[:leaving]...), listed[leaving:]
			}
			if m := world.Pick(g.World, slices.Concat(g.machines, slices.Concat(listed...))); g.Chance(0.5) {
				m.Kill()
				g.After(g.Between(0, 3*time.Second), m.Start)
			}
			g.keepBusy(200 * time.Millisecond)
			g.Run(world.Pick(g.World, []time.Duration{2700 * time.Millisecond, 4 * time.Second, 4 * time.Second}))
			g.keepBusy(g.Between(0, 500*time.Millisecond))
		}

		g.Run(3 * time.Second) // for the machine that was killed last
		before := len(g.committed)
		g.keepBusy(200 * time.Millisecond)
		wentOn := len(g.committed) > before // or else those who are away may have the only copies, and must keep them
		cutPower(g.machines...)
		g.Rand.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
		mend := g.sever(g.machines, slices.Concat(listed[:2]...))
		if !hasOrders {
			world.Pick(g.World, partnerStrikes)()
		}
		var emptied [][]*world.Machine
		for _, keeper := range away {
			if g.Chance(0.2) && wentOn {
				wipe(keeper...)
				emptied = append(emptied, keeper)
			}
		}
		start(g.keepers...)
		world.Pick(g.World, strikes)()
		g.keepBusy(5 * time.Second)
		mend()
		g.Run(10 * time.Second)
		for _, keeper := range emptied {
			if g.says("have lost their copies") {
				_, _ = g.order(keeper[0], g.machines...)
			}
		}
		g.commit(fmt.Sprint("after the loss at ", g.Now()))
		g.settle()
	})
}
