package ballotbox

import (
	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// noteCards keeps which places the latest order, a registration, has taken in a lane. They are in the order of its cards.
func (b *Box) noteCards(order *record.Order, lane int, taken []int) {
	l := &b.orders.lanes[lane]
	if l.registeredBy == nil {
		l.registeredBy = make([]uint32, b.roll.Len())
	}
	for i, card := range order.Register.Cards {
		if len(taken) > 0 && b.roll.Key(taken[0]) == card {
			order.Took[i] |= federation.Lane(lane)
			l.registeredBy[taken[0]], taken = uint32(len(b.orders.final)), taken[1:]
		} else if voter, onRoll := b.roll.Index(card); onRoll && l.Entitled(voter) {
			refused := b.orders.refusedCards[voter]
			refused.late |= federation.Lane(lane) & b.closed &^ refused.lanes
			refused.lanes |= federation.Lane(lane)
			b.orders.refusedCards[voter] = refused
		}
	}
}

// A refusedCard says in which lanes a published registration has passed over a card, since its resident had voted online.
type refusedCard struct {
	lanes federation.Lanes
	late  federation.Lanes // those in which the first to do so came after the close
}

// hasVoted returns the lanes in which no order may cancel a place. That is more than [Box.Spent] only
// while a loss has a lodgement held once more. An audit would take its card before any later order.
func (b *Box) hasVoted(voter int) federation.Lanes {
	return b.spent[voter] | b.orders.refusedCards[voter].lanes
}

// takeRefusedCard does what an audit will do with the card of a resident whose lodgement will be in no batch.
func (b *Box) takeRefusedCard(voter, lane int) {
	refused := b.orders.refusedCards[voter]
	if !refused.lanes.Has(lane) {
		return
	}
	b.orders.lanes[lane].TakeCard(voter, refused.late.Has(lane))
	if !refused.late.Has(lane) {
		b.lanes[lane].TakeCard()
	}
}

// lacksCards reports whether an order is a registration on the mere word of a desk whose word is not enough.
func (b *Box) lacksCards(order *record.Order) bool {
	return order.Register != nil && order.Waivers == nil && b.orders.desks[order.Register.Desk].NeedsCards
}

// PaperIn returns the lanes in which a place votes on paper.
func (b *Box) PaperIn(voter int) federation.Lanes {
	return b.lanesWhere(voter, func(a *record.Entitlements, voter int) bool { return a.Cause(voter) == record.Paper })
}

// RegisteredForPaper returns how many vote on paper in a lane, and whether no entry can change that any more.
// After late paper polls have closed, that takes the entry of [Box.LapseEntry].
func (b *Box) RegisteredForPaper(lane int) (n uint64, final bool) {
	total, _ := b.Amended(lane)
	return b.manifest.PaperAtStart(b.office, b.own().Referenda[lane]) + total.Paper, !b.takingOrders().Has(lane)
}

// ComesTooLate reports whether an order is a true desk's registration that can never take a card. It is answered without
// an entry, since an earlier reading of its tray may have taken some, and the clerk may not have heard so.
// A lane in overtime does not count as closed here, because an extension can open its paper polls again.
func (b *Box) ComesTooLate(order *record.Order) bool {
	if order.Register == nil || order.Office != b.office || b.takingOrders()&order.Register.Lanes != 0 {
		return false
	}
	_, delegated := b.orders.desks[order.Register.Desk]
	return delegated && !b.revoked(order.Register.Desk)
}

// Cards says what became of each card of a registration. It returns nil unless that is carried out or comes too late.
// Only the one registration that took a card in a lane ever has it as registered there.
func (b *Box) Cards(sent *record.Order) []api.Card {
	order := b.orders.done[sentHash(sent)]
	if order == nil && b.ComesTooLate(sent) {
		order = &record.Order{Register: sent.Register, Took: make([]federation.Lanes, len(sent.Register.Cards))}
	}
	if order == nil {
		return nil
	}
	cards := make([]api.Card, len(order.Took))
	for i, credential := range order.Register.Cards {
		cards[i] = api.Card{}
		asked := order.Register.Lanes
		if voter, onRoll := b.roll.Index(credential); onRoll {
			asked &= b.own().LanesAt(voter)
		}
		for lane := range asked.All() {
			fate := api.CardFate{Outcome: api.Registered}
			if !order.Took[i].Has(lane) {
				fate = b.passedOver(order, credential, lane)
			}
			cards[i][b.manifest.Referenda[b.own().Referenda[lane]].ID] = fate
		}
	}
	return cards
}

// passedOver says why a registration has not taken a card in a lane.
func (b *Box) passedOver(order *record.Order, credential sig.PublicKey, lane int) api.CardFate {
	l := &b.orders.lanes[lane]
	switch voter, onRoll := b.roll.Index(credential); {
	case !onRoll:
	case l.registeredBy != nil && l.registeredBy[voter] != 0:
		first := b.orders.final[l.registeredBy[voter]-1].Register
		if first.Tray == order.Register.Tray {
			return api.CardFate{Outcome: api.Repeated}
		}
		return api.CardFate{Outcome: api.SecondCard, Desk: b.orders.desks[first.Desk].Name}
	case b.hasVoted(voter).Has(lane):
		return api.CardFate{Outcome: api.VotedOnline}
	case l.Cause(voter) != "":
		return api.CardFate{Outcome: api.WasCancelled, Cause: l.Cause(voter)}
	case l.Entitled(voter) && !order.Dispatch.Open.Has(lane):
		return api.CardFate{Outcome: api.PollsClosed}
	}
	return api.CardFate{Outcome: api.NoVote}
}
