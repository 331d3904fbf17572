package ballotbox

import (
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A paper ballot is for just the lanes whose closing time has not come. The log has no clock, and a
// refusal must be final although a copy of the order may be on its way into the log. So a replica's clock
// never refuses an order as late. The leader logs a lapse, and behind that every replica refuses it alike.

// paperDoubt is how long before a closing time another replica may take it to have come.
const paperDoubt = 5 * time.Second

// EntryFor returns what a leader proposes at some time for an order that has passed [Box.CheckOrder], if anything.
// It is record.ErrCannotAmend if the order is for paper, and leaves out a lane that will be open for a while.
func (b *Box) EntryFor(order *record.Order, now time.Time) ([]byte, error) {
	meant, open := order.Dispatch.Open, b.openAt(now)
	switch {
	case order.Cancel == nil || meant == 0 || meant == open:
		return OrderEntry(order), nil
	case meant&^open != 0:
		return wire.AppendU64(head(kindLapse, shuffle.RunID{}, 8), uint64(b.lastClosingBy(now).UnixMilli())), nil
	case b.openAt(now.Add(paperDoubt))&^meant != 0:
		return nil, b.otherLanes(meant, open)
	}
	return nil, nil
}

// catchUpPaper takes each order that has been applied. A lane in overtime can still be extended, and whoever
// has given up their code for the other lanes' paper ballots since its closing time is then owed its own too,
// unless their held lodgement has been saved there meanwhile.
func (b *Box) catchUpPaper(order *record.Order) {
	if order.Extend == nil {
		if order.Dispatch.Open != b.own().Lanes()&^b.closed {
			b.leftOut = append(b.leftOut, order)
		}
		return
	}
	extended := b.own().LanesOf(order.Extend.Referendum)
	for _, paper := range b.leftOut {
		voter, _ := b.roll.Index(paper.Cancel.Credential)
		owed := extended &^ (paper.Dispatch.Open | b.spent[voter])
		for lane := range owed.All() {
			b.enforce(paper, lane)
		}
		paper.Dispatch.Open |= owed
	}
}

// openAt returns the lanes that are not closed, and whose closing time is after a given one.
func (b *Box) openAt(now time.Time) federation.Lanes {
	open := b.own().Lanes() &^ b.closed
	for lane := range open.All() {
		if !now.Before(b.Closes(lane)) {
			open &^= b.own().LanesOf(b.own().Referenda[lane])
		}
	}
	return open
}

// lastClosingBy keeps the time at which a resident came out of the log.
func (b *Box) lastClosingBy(now time.Time) (last time.Time) {
	for lane := range b.own().Lanes().All() {
		if closes := b.Closes(lane); !closes.After(now) && closes.After(last) {
			last = closes
		}
	}
	return last
}

func readLapse(r *wire.Reader) time.Time { return time.UnixMilli(int64(r.U64())) }

// judgeLapse needs no clock, since no follower stores the entry early. The entry is its own effect.
func (b *Box) judgeLapse(entry []byte) []byte {
	if _, _, r := split(entry); !readLapse(r).After(b.lapsed) || r.Done() != nil {
		return nil
	}
	return entry
}
