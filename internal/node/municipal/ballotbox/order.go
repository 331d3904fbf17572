package ballotbox

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// OrderEntry returns the entry that carries out an officials' order.
func OrderEntry(order *record.Order) []byte {
	text := order.Dispatched()
	return append(head(kindOrder, shuffle.RunID{}, len(text)), text...)
}

// CarriedOut reports whether the log has this order with this dispatch, whoever signed it there.
// The lanes are part of that, since a held lodgement still counts in one that a lying leader has left out.
// One withdrawal is as good as another.
func (b *Box) CarriedOut(order *record.Order) bool {
	return b.orders[sentHash(order)] || order.Withdraw != nil && b.withdrawn()
}

func sentHash(order *record.Order) merkle.Hash {
	hash := order.Hash()
	return sha256.Sum256(wire.AppendU64(append(hash[:], order.Dispatch.Sender[:]...), uint64(order.Dispatch.Open)))
}

// CheckOrder says why an order cannot be carried out now, with record.ErrCannotAmend.
//
// An issued run has spent its members' entitlements, and a run with a cancelled member
// is void. So whichever of the two entries comes first wins, and no resident gets a
// token both for a credential and for its replacement. A saved lodgement bars the order
// likewise. A held one may never count, so the order withdraws it.
func (b *Box) CheckOrder(order *record.Order) error {
	if err := b.amendments.Check(order); err != nil || order.Withdraw != nil {
		return err
	}
	open, why := b.own().Lanes()&^b.closed, ""
	if order.Extend != nil {
		if open&b.own().LanesOf(order.Extend.Referendum) == 0 {
			why = "the office has closed this referendum"
		}
	} else if voter, _ := b.roll.Index(order.Cancel.Credential); open == 0 {
		why = "every referendum has closed"
	} else if b.spent[voter]&open != 0 {
		why = "the credential has voted"
	} else if meant := order.Dispatch.Open; meant&^b.openAt(b.lapsed) != 0 {
		return b.otherLanes(meant, b.openAt(b.lapsed))
	}
	if why != "" {
		return fmt.Errorf("%w: %s", record.ErrCannotAmend, why)
	}
	return nil
}

func (b *Box) otherLanes(meant, open federation.Lanes) error {
	return fmt.Errorf("%w: it is meant for %s, but what is open is %s", record.ErrCannotAmend, b.names(meant), cmp.Or(b.names(open), "nothing"))
}

func (b *Box) names(lanes federation.Lanes) string {
	var ids []string
	for _, referendum := range b.own().ReferendaOf(lanes) {
		ids = append(ids, b.manifest.Referenda[referendum].ID)
	}
	return strings.Join(ids, ", ")
}

func (b *Box) judgeOrder(f *finding) []byte {
	if f.order == nil || b.CheckOrder(f.order) != nil {
		return nil
	}
	return OrderEntry(f.order)
}

func (b *Box) applyOrder(r *wire.Reader) Event {
	order, err := record.OpenDispatched(b.manifest, r.Rest())
	if err != nil {
		r.Fail("%v", err)
		return Event{}
	}
	b.amendments.Apply(order)
	b.orders[sentHash(order)] = true
	// From here on, these are the lanes whose logs have it. Only paper can leave one out: a lost
	// letter whose lodgement stood could share a batch with its replacement, which no holder would record.
	if order.Cancel == nil || order.Cancel.Cause != record.Paper || order.Dispatch.Open == 0 {
		order.Dispatch.Open = b.own().Lanes() &^ b.closed
	}
	for lane := range order.Dispatch.Open.All() {
		b.enforce(order, lane)
	}
	b.catchUpPaper(order)
	return Event{Order: order}
}

// enforce makes an order stand in a lane.
func (b *Box) enforce(order *record.Order, lane int) {
	b.lanes[lane].Order(order)
	if order.Cancel != nil {
		voter, _ := b.roll.Index(order.Cancel.Credential)
		b.withdraw(voter, lane)
	}
}

// Electorate returns the number of entitled places.
func (b *Box) Electorate() int { return b.amendments.Electorate() }

// Closes returns a lane's closing time, with any extension.
func (b *Box) Closes(lane int) time.Time { return b.amendments.Closes(b.own().Referenda[lane]) }
