package ballotbox

import (
	"fmt"
	"time"

	"referendum/record"
)

// Readers learn of a withdrawal from the seals, so it can stand only in lanes that have not closed. Yet it is
// the office's last order in every lane, since a correction goes by those before it. So it cannot come while
// a closed lane still takes paper ballots: it would shut those voters out of a result that stands.

// withdrawalEntry is [Box.EntryFor] for a withdrawal.
func (b *Box) withdrawalEntry(order *record.Order, now time.Time) ([]byte, error) {
	switch open := b.closed & b.PaperOpen() & b.paperOpenAt(now); {
	case open != 0:
		return nil, refuse(fmt.Sprintf("%s has closed online and can no longer be withdrawn, and no withdrawal is taken until its paper polls have closed", b.names(open)))
	case b.shutsOutPaper():
		return b.LapseEntry(now), nil
	}
	return OrderEntry(order), nil
}

func (b *Box) shutsOutPaper() bool { return b.closed&b.PaperOpen() != 0 }

func (b *Box) judgeWithdrawal(f *finding) []byte {
	if f.order == nil || f.order.Withdraw == nil || b.shutsOutPaper() {
		return nil
	}
	return b.judgeOrder(f)
}

// withdrewNothing reports whether a withdrawal came after every question's close. The office then
// shows its final orders, for a correction that other offices need, but confirms no withdrawal.
func (b *Box) withdrewNothing() bool {
	questions := b.own().QuestionLanes()
	return b.withdrawn() && questions != 0 && b.WithdrawnIn()&questions == 0
}
