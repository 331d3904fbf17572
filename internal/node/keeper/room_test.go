package keeper_test

import (
	"testing"

	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
)

func TestAKeeperThatIsShortOfItsOwnRoomStillAnswersAClaim(t *testing.T) {
	t.Parallel()
	m, b := town.Manifest, newBench(t, 1, roomy)
	b.machine.CutPower()
	b.machine.Disk.Restore(nil)
	b.machine.Disk.Capacity = m.OwnRoom(m.Top, 0) / 2
	b.machine.Start()
	if a := b.send(keeper.Tell{Goal: keeper.Goal{Note: noteOf(keeping.ClaimOf(2))}}); a.Memory.Claim.Term != 2 {
		t.Errorf("it answers %+v", a)
	}
}
