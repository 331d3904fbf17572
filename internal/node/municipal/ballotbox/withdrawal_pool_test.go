package ballotbox

import (
	"testing"

	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestBehindAWithdrawalNoLodgementIsTaken(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, poolFloor)
	l.lodge(1, 0, 5)
	order := must.Get(record.NewWithdrawal(poolTown().Manifest, 0, record.Withdrawal{Reason: "A misprint"}))
	l.add(OrderEntry(recordtest.Signed(poolTown(), order)))
	for lane, want := range []Pool{{Saved: poolFloor}, {Held: 5}} {
		l.lodge(lane, poolFloor, 2*poolFloor)
		l.expectPool(lane, want)
	}
}
