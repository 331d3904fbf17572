package ballotbox

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// orders are what the orders in the log have changed.
//
// An order stands in each lane that still takes orders and whose own rules allow it. Those are the
// rules by which auditors read that lane's record, so the two cannot differ.
type orders struct {
	roll  *federation.Roll
	lanes []laneOrders
	done  map[merkle.Hash]*record.Order // by sentHash

	cancelled  map[int]*record.Order  // by place on the roll, until it is undone
	issued     map[int]*record.Order  // by place in the reserve
	arrived    map[sig.PublicKey]bool // the former credentials of those who were admitted
	served     map[int]bool           // the places with paper keys that have got the ballots which they lacked
	barred     map[int]bar            // by the place of a paper key
	desks      map[sig.PublicKey]record.Delegation
	final      []*record.Order // those that changed a right to vote, and last any withdrawal
	withdrawal *record.Order
	withdrew   map[int][]string // by place; see [Box.Withdrew]

	refusedCards map[int]refusedCard // by place

	lapsed  time.Time       // the last closing time that the log knows to have come
	leftOut []*record.Order // orders for paper that left out a lane, as one in its overtime
}

type laneOrders struct {
	*record.Entitlements
	late []*record.Order // those after the close
	// registeredBy has for each place the position in final, from 1, of the registration that took it. It is nil before the first.
	registeredBy []uint32
}

func (b *Box) newOrders() orders {
	o := orders{
		roll: b.roll, done: map[merkle.Hash]*record.Order{}, desks: map[sig.PublicKey]record.Delegation{}, arrived: map[sig.PublicKey]bool{},
		cancelled: map[int]*record.Order{}, issued: map[int]*record.Order{}, served: map[int]bool{}, barred: map[int]bar{},
		withdrew: map[int][]string{}, refusedCards: map[int]refusedCard{},
	}
	for lane, referendum := range b.own().Referenda {
		voted := func(voter int) bool { return b.hasToken(voter, lane) }
		o.lanes = append(o.lanes, laneOrders{Entitlements: record.NewEntitlements(b.manifest, b.office, referendum, b.roll, voted)})
	}
	return o
}

// OrderEntry returns the entry that carries out an order.
func OrderEntry(order *record.Order) []byte {
	kind, text := kindOrder, order.Dispatched()
	if order.Withdraw != nil {
		kind = kindWithdrawal
	}
	return append(head(kind, shuffle.RunID{}, len(text)), text...)
}

// CarriedOut reports whether the log has this order, whoever signed it there. One withdrawal is as good as another.
// A delegation that has been revoked no longer counts, or officials would take the key for good.
func (b *Box) CarriedOut(order *record.Order) bool {
	if order.Delegate != nil && b.revoked(order.Delegate.Desk) {
		return false
	}
	if order.Withdraw != nil {
		return b.withdrawn() && !b.withdrewNothing()
	}
	return b.orders.done[sentHash(order)] != nil
}

func (b *Box) revoked(desk sig.PublicKey) bool {
	revocation, err := record.NewRevocation(b.manifest, b.office, record.Revocation{Desk: desk})
	return err == nil && b.CarriedOut(revocation)
}

// sentHash tells the copies of a cancellation apart by their dispatch. The lanes are part of that, since
// a held lodgement still counts in one that a lying leader has left out. An admission has a sender for each resident.
// No other order is new by its dispatch alone.
func sentHash(order *record.Order) merkle.Hash {
	hash := order.Hash()
	if order.Cancel == nil && order.Admit == nil {
		return hash
	}
	return sha256.Sum256(wire.AppendU64(append(hash[:], order.Dispatch.Sender[:]...), uint64(order.Dispatch.Open)))
}

// CheckOrder says why an order cannot be carried out now, with record.ErrCannotAmend.
func (b *Box) CheckOrder(order *record.Order) error {
	_, err := b.lanesFor(order)
	if err == nil && b.lacksCards(order) {
		return refuse("this key must show each card. A list of ids needs pollbook.csv. " +
			"A poll book of 0.9.0 has no column waiver: make a new key, and have officials delegate it --without-cards")
	}
	return err
}

// takingOrders returns the lanes whose online or paper polls are open, as far as the log knows.
func (b *Box) takingOrders() federation.Lanes { return b.own().Lanes()&^b.closed | b.PaperOpen() }

// lanesFor returns the lanes in which an order could stand now.
func (b *Box) lanesFor(order *record.Order) (federation.Lanes, error) {
	switch {
	case !b.manifest.Covers(order.Office, b.office):
		return 0, refuse("it is addressed to " + b.manifest.Offices[order.Office].ID)
	case b.withdrewNothing():
		return 0, refuse("every referendum has closed, and its count stands")
	case b.withdrawn():
		return 0, refuse(record.WithdrawnWords)
	case order.Withdraw != nil:
		return b.own().Lanes() &^ b.closed, nil
	case order.Extend != nil:
		return b.lanesToExtend(order)
	case b.issuesAgain(order):
		return 0, refuse("that letter of the reserve " + record.IssuedWords)
	case order.Admit != nil && b.orders.arrived[order.Admit.Formerly()]:
		return 0, refuse("the resident has been admitted already")
	case order.Reinstate != nil && b.omitsWithdrawn(order.Reinstate):
		return 0, refuse("it does not list every held ballot that was withdrawn: make the order anew")
	case isForPaperKey(order):
		return b.lanesOfPaperKey(order)
	case order.Cancel != nil:
		return b.lanesToCancel(order)
	case order.Register != nil:
		return b.allowing(order, b.PaperOpen()&order.Register.Lanes)
	}
	return b.allowing(order, b.takingOrders())
}

// lanesToExtend refuses a lane whose last poll has closed, since counts may be out on the strength of that.
func (b *Box) lanesToExtend(order *record.Order) (federation.Lanes, error) {
	lane := b.own().LanesOf(order.Extend.Referendum)
	if lane&b.Over() != 0 {
		return 0, refuse("the office has closed this referendum, online and on paper")
	}
	return b.allowing(order, lane)
}

// issuesAgain looks beyond each lane, since a letter that is good in only some is still one resident's.
func (b *Box) issuesAgain(order *record.Order) bool {
	spare, issues := order.Issues()
	place, onRoll := b.roll.Index(spare)
	return issues && onRoll && b.orders.issued[place] != nil
}

// allowing returns those of some lanes whose rules allow an order, or else why none does.
func (b *Box) allowing(order *record.Order, lanes federation.Lanes) (allowed federation.Lanes, why error) {
	for lane := range lanes.All() {
		switch err := b.orders.lanes[lane].Check(order); {
		case err == nil:
			allowed |= federation.Lane(lane)
		case why == nil || errors.Is(why, record.ErrNotAsked):
			why = err
		}
	}
	if allowed != 0 {
		return allowed, nil
	}
	return 0, cmp.Or(why, refuse("every referendum has closed"))
}

// lanesToCancel leaves out those in which the credential has voted.
//
// An issued run has spent its members' entitlements, and a run with a cancelled member
// is void. So whichever of the two entries comes first wins, and no resident gets a
// token both for a credential and for its replacement. A saved lodgement bars the order
// likewise. A held one may never count, so the order withdraws it.
func (b *Box) lanesToCancel(order *record.Order) (federation.Lanes, error) {
	lanes, err := b.allowing(order, b.takingOrders())
	if err != nil {
		return 0, err
	}
	voter, _ := b.roll.Index(order.Cancel.Credential)
	lanes &^= b.hasVoted(voter)
	switch meant, open := order.Dispatch.Open, lanes&b.PaperOpen(); {
	case b.orders.cancelled[voter] != nil:
		return 0, refuse("the credential is cancelled already")
	case lanes == 0 || b.hasVoted(voter)&^b.closed&reach(order) != 0:
		return 0, refuse("the credential has voted")
	case meant&^open != 0:
		return 0, b.otherLanes(meant, open)
	}
	return lanes, nil
}

// reach returns the lanes that a cancellation is for. Only paper can leave one out: a lost letter whose
// lodgement stood could share a batch with its replacement, which no holder would record.
func reach(order *record.Order) federation.Lanes {
	if order.Cancel != nil && order.Cancel.Cause == record.Paper && order.Dispatch.Open != 0 {
		return order.Dispatch.Open
	}
	return ^federation.Lanes(0)
}

func refuse(why string) error { return fmt.Errorf("%w: %s", record.ErrCannotAmend, why) }

func (b *Box) otherLanes(meant, open federation.Lanes) error {
	return refuse(fmt.Sprintf("it is meant for %s, but what is open is %s", b.names(meant), cmp.Or(b.names(open), "nothing")))
}

func (b *Box) names(lanes federation.Lanes) string {
	var ids []string
	for _, referendum := range b.own().ReferendaOf(lanes) {
		ids = append(ids, b.manifest.Referenda[referendum].ID)
	}
	return strings.Join(ids, ", ")
}

// judgeOrder takes no order twice. A second copy of a registration could take a card that the first passed over.
func (b *Box) judgeOrder(f *finding) []byte {
	if f.order == nil || b.CarriedOut(f.order) || b.CheckOrder(f.order) != nil {
		return nil
	}
	effect := *f.order
	effect.Waivers = nil // they are checked once
	return OrderEntry(&effect)
}

func (b *Box) applyOrder(r *wire.Reader) Event {
	var lanes federation.Lanes
	order, err := record.OpenDispatched(b.manifest, r.Rest())
	if err == nil {
		lanes, err = b.lanesFor(order)
	}
	if err != nil {
		r.Fail("%v", err)
		return Event{}
	}
	b.orders.done[sentHash(order)] = order
	if meant := reach(order); lanes&^meant != 0 {
		lanes, b.orders.leftOut = lanes&meant, append(b.orders.leftOut, order)
	}
	order.Dispatch.Open = lanes // from here on, those in which it stands
	if isForPaperKey(order) {
		b.applyToPaperKey(order)
		return Event{}
	}
	b.remember(order)
	for lane := range lanes.All() {
		b.enforce(order, lane)
	}
	if order.Extend != nil {
		b.catchUpPaper(lanes)
	}
	return Event{Order: order}
}

// remember keeps what an order means for the whole office.
func (b *Box) remember(order *record.Order) {
	o := &b.orders
	switch {
	case order.Extend != nil || order.Revoke != nil:
		return
	case order.Delegate != nil:
		o.desks[order.Delegate.Desk] = *order.Delegate
		return
	case order.Withdraw != nil:
		o.withdrawal = order
	case order.Register != nil:
		order.Took = make([]federation.Lanes, len(order.Register.Cards))
	case order.Cancel != nil:
		o.cancelled[b.placeOf(order.Cancel.Credential)] = order
	case order.Admit != nil:
		o.arrived[order.Admit.Formerly()] = true
	case order.Reinstate != nil:
		delete(o.cancelled, b.placeOf(order.Reinstate.Credential))
	}
	if spare, issues := order.Issues(); issues {
		o.issued[b.placeOf(spare)] = order
		b.forfeitSpare(b.placeOf(spare))
	}
	o.final = append(o.final, order)
}

// placeOf finds a credential that is known to be on the roll.
func (b *Box) placeOf(credential sig.PublicKey) int {
	voter, _ := b.roll.Index(credential)
	return voter
}

// enforce makes an order stand in a lane. A closed lane's sealed log never changes, but a lodgement that is held there still yields.
func (b *Box) enforce(order *record.Order, lane int) {
	l := &b.orders.lanes[lane]
	ended := l.Apply(order)
	if order.Register != nil {
		if len(ended) == 0 {
			return // so a pile that is read again adds nothing to the public record
		}
		b.noteCards(order, lane, ended)
	}
	switch {
	case b.closed.Has(lane):
		l.late = append(l.late, order)
	case order.Register != nil:
		b.lanes[lane].Registration(order, len(ended))
	default:
		b.lanes[lane].Order(order)
	}
	for _, voter := range ended {
		b.noteWithdrawn(order, voter, lane)
		b.withdraw(voter, lane)
	}
}

// LateOrders returns those that came to stand in a lane after its close. The slice is only ever appended to.
func (b *Box) LateOrders(lane int) []*record.Order { return b.orders.lanes[lane].late }

// Amended returns what all of a lane's orders have done, and what those after its close have.
func (b *Box) Amended(lane int) (total, late record.Amended) {
	return b.orders.lanes[lane].Counts()
}

// Closes returns a lane's closing time, with any extension.
func (b *Box) Closes(lane int) time.Time { return b.orders.lanes[lane].Closes() }
