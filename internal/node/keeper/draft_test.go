package keeper_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
)

// long is an entry that makes a draft long by itself.
var long = strings.Repeat("x", 300<<10)

func claim(term uint64) keeper.Tell {
	return keeper.Tell{Goal: keeper.Goal{Note: noteOf(keeping.ClaimOf(term))}}
}

func TestLongDraftOutlastsClaimsAndPowerCuts(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}.with(1, "kept", long, "b", "c", "d")
	b.send(l[:1].tell(0, 1))
	b.send(l.tell(1, 2))
	b.send(l.tell(2, 3))
	b.machine.CutPower() // a start drops the draft's last write, which may not have been synced
	b.machine.Start()
	for term := uint64(2); term < 5; term++ {
		b.send(claim(term))
		b.expectToHold(l[:1])
		if a := b.send(keeper.Ask{}); a.Has != l[:2].end() || a.Memory.Claim.Term != term || !a.Memory.Known {
			t.Fatalf("after the claim of term %d it has %v, under the claim of term %d", term, a.Has.Position, a.Memory.Claim.Term)
		}
	}
	l = l.with(4, "e")
	b.send(l.tell(2, len(l)))
	b.expectToHold(l)
}

func TestLongRubbishUsesUpNoRoom(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}
	for term := uint64(1); term < 12; term += 2 {
		lie := l.with(term, "a", "b").tell(len(l), len(l))
		lie.Piece.Entries = log{}.with(term, long)
		exchange[keeper.Answer](b, follower, lie)
		l = l.with(term+1, "true")
		b.send(claim(term+1), l.tell(len(l)-1, len(l)))
		b.expectToHold(l)
	}
	if b.fileSize() > 20_000 {
		t.Errorf("the file has %d bytes", b.fileSize())
	}
}

// The new leader's log parts from the draft, whose end lies beneath the record of that leader's claim.
func TestNoMishapLosesAClaimUnnoticedWhileADraftIsCut(t *testing.T) {
	first := log{}.with(1, "kept", long, "never counts", "nor this")
	second := first[:2].with(2, "d")
	for _, mishap := range []world.Mishap{world.Fail, world.KillBefore, world.KillAfter, world.PowerCutBefore, world.PowerCutAfter} {
		for op := range 10 {
			t.Run(fmt.Sprint(mishap, " in ", op), func(t *testing.T) {
				b, left := newBench(t, uint64(op), roomy), op
				b.send(first[:1].tell(0, 1), first.tell(1, 3), claim(2))
				b.machine.Disk.Mishap = func(string, world.Op) world.Mishap {
					if left--; left == -1 {
						return mishap
					}
					return world.None
				}
				b.send(second.tell(2, 3))
				b.machine.Disk.Mishap = nil
				b.machine.CutPower()
				b.machine.Start()
				b.Run(time.Second)
				if a := b.send(keeper.Ask{}); a.Kept.Index == 0 || a.Memory.Known && a.Memory.Claim.Term != 2 {
					t.Fatalf("it says %+v", a)
				}
				b.send(second.tell(0, 3))
				b.expectToHold(second)
			})
		}
	}
}
