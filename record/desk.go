package record

import (
	"bytes"
	"fmt"
	"strings"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

const (
	delegationLabel   = "referendum delegation v1"
	revocationLabel   = "referendum revocation v1"
	registrationLabel = "referendum registration v1"

	// purposeRegistration is all that a desk's key is ever checked for, so it can sign no other order.
	purposeRegistration sig.Purpose = "registration"

	// MaxDesks is how many keys one office's officials can delegate in one vote.
	MaxDesks = 4096
	// MaxCards is the most cards in one registration.
	MaxCards = 256
	// MaxOrderSize bounds an order with all its signatures. Only a registration can exceed MaxDocumentSize.
	MaxOrderSize = 20 << 10
)

// A Delegation lets a desk's key register residents for paper, and do nothing else.
type Delegation struct {
	Desk sig.PublicKey
	Name string // it is published, and has the form of an id
	// NeedsCards has the office take only registrations that come with their cards' waivers.
	NeedsCards bool
}

// A Revocation ends a delegation for good. What the desk has registered stands.
type Revocation struct{ Desk sig.PublicKey }

// A Registration is a desk's word that it has the cards of some residents, who vote on paper. In each
// referendum it takes those whose credentials are good there and have not voted, and passes over the others.
type Registration struct {
	Desk  sig.PublicKey
	Lanes federation.Lanes
	// Tray stands for the pile that the cards came from. It tells a pile that is read again from a second card.
	Tray merkle.Hash
	// Nonce is drawn at random, so that an office's answer is about this reading of the cards alone.
	Nonce merkle.Hash
	// Cards are credentials in ascending order, which says nothing about the order of the envelopes.
	Cards []sig.PublicKey
}

// checkDesk makes sure that an office has a clerk's desk. The orders of this file and the next came with it.
func checkDesk(m *federation.Manifest, office int) error {
	switch {
	case m.Version < federation.LodgingVersion:
		return malformed("a vote under a manifest of version %d takes no such order", m.Version)
	case !m.HasOffice(office) || !m.Offices[office].Municipal():
		return malformed("only an office that takes votes has a roll")
	}
	return nil
}

func orderHeading(m *federation.Manifest, label string, office int) []byte {
	return fmt.Appendf(nil, "%s\nmanifest %x\noffice %s\n", label, m.Hash[:], m.Offices[office].ID)
}

// orderHeading reads what the function of that name wrote.
func (p *textParser) orderHeading(label string) (office int) {
	p.opening(label)
	return p.key("office").office()
}

func (p *textParser) publicKey(key string) sig.PublicKey { return sig.PublicKey(p.key(key).hash()) }

// has reports whether a key comes next.
func (p *textParser) has(key string) bool { return p.err == nil && strings.HasPrefix(p.rest, key+" ") }

// NewDelegation returns an order to a municipal office that nobody has signed yet.
func NewDelegation(m *federation.Manifest, office int, d Delegation) (*Order, error) {
	if err := checkDesk(m, office); err != nil {
		return nil, err
	}
	if err := federation.CheckID(d.Name); err != nil {
		return nil, malformed("the desk's name: %v", err)
	}
	body := fmt.Appendf(orderHeading(m, delegationLabel, office), "desk %x\nname %s\n", d.Desk[:], d.Name)
	if d.NeedsCards {
		body = append(body, "needs cards\n"...)
	}
	return newOrder(m, &Order{Office: office, Delegate: &d}, body)
}

func readDelegation(p *textParser) (*Order, error) {
	office := p.orderHeading(delegationLabel)
	d := Delegation{Desk: p.publicKey("desk"), Name: p.key("name").word()}
	d.NeedsCards = p.has("needs") && p.key("needs").word() == "cards"
	if p.err != nil {
		return nil, p.err
	}
	return NewDelegation(p.m, office, d)
}

// NewRevocation returns an order to a municipal office that nobody has signed yet.
func NewRevocation(m *federation.Manifest, office int, r Revocation) (*Order, error) {
	if err := checkDesk(m, office); err != nil {
		return nil, err
	}
	return newOrder(m, &Order{Office: office, Revoke: &r}, fmt.Appendf(orderHeading(m, revocationLabel, office), "desk %x\n", r.Desk[:]))
}

func readRevocation(p *textParser) (*Order, error) {
	office := p.orderHeading(revocationLabel)
	r := Revocation{Desk: p.publicKey("desk")}
	if p.err != nil {
		return nil, p.err
	}
	return NewRevocation(p.m, office, r)
}

// NewRegistration returns an order to a municipal office that the desk has yet to sign.
func NewRegistration(m *federation.Manifest, office int, r Registration) (*Order, error) {
	switch err := checkDesk(m, office); {
	case err != nil:
		return nil, err
	case r.Lanes == 0 || r.Lanes&^m.Offices[office].Lanes() != 0:
		return nil, malformed("a registration must be for some of the office's referenda")
	case len(r.Cards) == 0 || len(r.Cards) > MaxCards:
		return nil, malformed("a registration has from 1 to %d cards", MaxCards)
	}
	body := fmt.Appendf(orderHeading(m, registrationLabel, office), "desk %x\nlanes %d\ntray %x\nnonce %x\n", r.Desk[:], r.Lanes, r.Tray[:], r.Nonce[:])
	for i, card := range r.Cards {
		if i > 0 && bytes.Compare(r.Cards[i-1][:], card[:]) >= 0 {
			return nil, malformed("a card is repeated or out of order")
		}
		body = fmt.Appendf(body, "card %x\n", card[:])
	}
	document := Document{Signers: office, desk: &r.Desk, purpose: purposeRegistration, body: body}
	return &Order{Document: document, Office: office, Register: &r}, nil
}

func readRegistration(p *textParser) (*Order, error) {
	office := p.orderHeading(registrationLabel)
	r := Registration{Desk: p.publicKey("desk"), Lanes: federation.Lanes(p.key("lanes").number()), Tray: p.key("tray").hash(), Nonce: p.key("nonce").hash()}
	for p.has("card") {
		r.Cards = append(r.Cards, p.publicKey("card"))
	}
	if p.err != nil {
		return nil, p.err
	}
	return NewRegistration(p.m, office, r)
}

// Registration is [Box.Order] for a registration that has taken some cards in this referendum.
func (b *Box) Registration(o *Order, taken int) {
	b.Order(o)
	b.seal.Paper += uint64(taken)
}

// TakeCard counts one more card for a registration that the box has already; see [Entitlements.TakeCard].
func (b *Box) TakeCard() { b.seal.Paper++ }
