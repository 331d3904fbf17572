package ballotbox

import (
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A paper ballot is for just the lanes whose paper polls have not closed. The log has no clock, and a
// refusal must be final although a copy of the order may be on its way into the log. So a replica's clock
// never refuses an order as late. The leader logs a lapse, and behind that every replica refuses it alike.
// Where the paper polls outlast the online ones, the lapse is also what closes the town's last poll, for good.

// paperDoubt is how long before a closing time another replica may take it to have come.
const paperDoubt = 5 * time.Second

// EntryFor returns what a leader proposes at some time for an order that has passed [Box.CheckOrder], if anything.
// It is record.ErrCannotAmend if the order is for paper, and leaves out a lane that will be open for a while.
func (b *Box) EntryFor(order *record.Order, now time.Time) ([]byte, error) {
	lanes, err := b.lanesFor(order)
	if err != nil {
		return nil, err
	}
	if order.Withdraw != nil {
		return b.withdrawalEntry(order, now)
	}
	meant, open := order.Dispatch.Open, lanes&b.paperOpenAt(now)
	if order.Cancel == nil || meant == 0 {
		if order.Register == nil {
			lanes &= b.closed // such an order also stands in a lane in overtime
		}
		meant, open = lanes, lanes&open
	}
	switch {
	case meant == open:
		return OrderEntry(order), nil
	case meant&^open != 0:
		return b.LapseEntry(now), nil
	case lanes&b.paperOpenAt(now.Add(paperDoubt))&^meant != 0:
		return nil, b.otherLanes(meant, open)
	}
	return nil, nil
}

// LapseEntry returns the entry that tells the log which paper polls have closed by some time, or nil if it knows.
func (b *Box) LapseEntry(now time.Time) []byte {
	if b.PaperOpen()&^b.paperOpenAt(now) == 0 {
		return nil
	}
	return wire.AppendU64(head(kindLapse, shuffle.RunID{}, 8), uint64(b.lastClosingBy(now).UnixMilli()))
}

// catchUpPaper follows an extension. A lane in overtime can still be extended, and whoever has given up their
// letter for the other lanes' paper ballots since its closing time is then owed its own too, unless they have voted there.
func (b *Box) catchUpPaper(extended federation.Lanes) {
	for _, paper := range b.orders.leftOut {
		voter := b.placeOf(paper.Cancel.Credential)
		owed := extended & b.lanesWhere(voter, (*record.Entitlements).Entitled) &^ b.hasVoted(voter)
		for lane := range owed.All() {
			b.enforce(paper, lane)
		}
		paper.Dispatch.Open |= owed
	}
}

// PaperCloses returns when a lane's paper polls close. They close no earlier than the online ones.
func (b *Box) PaperCloses(lane int) time.Time { return b.orders.lanes[lane].LastPoll() }

// Over returns the lanes whose last poll, online or paper, has closed. No order stands in them any more, so none opens again.
func (b *Box) Over() federation.Lanes { return b.closed &^ b.PaperOpen() }

// PaperOpen returns the lanes whose paper polls are open, as far as the log knows.
func (b *Box) PaperOpen() federation.Lanes { return b.paperOpenAt(b.orders.lapsed) }

func (b *Box) paperOpenAt(now time.Time) (open federation.Lanes) {
	for lane, l := range b.orders.lanes {
		if now.Before(b.PaperCloses(lane)) && (l.TakesLateOrders() || !b.closed.Has(lane)) {
			open |= federation.Lane(lane)
		}
	}
	return open & b.own().QuestionLanes()
}

// lastClosingBy keeps the time at which a resident came out of the log.
func (b *Box) lastClosingBy(now time.Time) (last time.Time) {
	for lane := range b.own().QuestionLanes().All() {
		if closes := b.PaperCloses(lane); !closes.After(now) && closes.After(last) {
			last = closes
		}
	}
	return last
}

func readLapse(r *wire.Reader) time.Time { return time.UnixMilli(int64(r.U64())) }

func (b *Box) applyLapse(r *wire.Reader) (event Event) {
	waiting := b.waitingForPaper()
	b.orders.lapsed = readLapse(r)
	for lane := range (waiting &^ b.waitingForPaper()).All() {
		b.lanes[lane].Void(b.hasLost(lane))
		event.Lapsed = append(event.Lapsed, b.complete(lane))
	}
	return event
}

// NotServed returns the closed lanes in which a voter may be owed a paper ballot: those that list
// the voter, and those that could not count who was waiting and have no ballot of the voter's.
func (b *Box) NotServed(voter int) federation.Lanes {
	lanes := b.Listed(voter)
	for lane := range (b.closed &^ b.Spent(voter) &^ b.NotAsked(voter)).All() {
		if b.ends[lane].Uncounted {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// hasLost tells whether a voter whom a lane lists as not served has since voted on paper or been cancelled.
func (b *Box) hasLost(lane int) func(sig.PublicKey) bool {
	return func(credential sig.PublicKey) bool {
		voter, _ := b.roll.Index(credential)
		return !b.orders.lanes[lane].Entitled(voter)
	}
}

// waitingForPaper returns the closed lanes without a ballot that cannot be sealed yet. A seal tells the
// parent that all of a town's polls have closed, and any other lane's needs the all-clear for its count.
// Under an earlier manifest such a lane has always been sealed at once, and its paper polls cannot be extended.
func (b *Box) waitingForPaper() (lanes federation.Lanes) {
	for lane := range (b.closed & b.PaperOpen()).All() {
		if b.manifest.Version >= federation.LineageVersion && b.Tokens(lane) == 0 {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// judgeLapse needs no clock, since no follower stores the entry early. The entry is its own effect.
func (b *Box) judgeLapse(entry []byte) []byte {
	if _, _, r := split(entry); !readLapse(r).After(b.orders.lapsed) || r.Done() != nil {
		return nil
	}
	return entry
}
