package recordtest

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
)

// A Desk makes the signed orders of one municipal office. It names credentials by their places on the roll.
type Desk struct {
	Key  sig.PrivateKey
	Tray merkle.Hash

	f      *federationtest.Federation
	office int
	nonces int
}

// NewDesk returns a desk whose key follows from a number.
func NewDesk(f *federationtest.Federation, office, number int) *Desk {
	return &Desk{Key: sig.NewKey(Secret("desk", office, number)), f: f, office: office}
}

func (d *Desk) key(place int) sig.PublicKey { return d.f.Rolls[d.office].Key(place) }

func (d *Desk) signed(order *record.Order, err error) *record.Order {
	return Signed(d.f, must.Get(order, err))
}

// Delegation returns that of the desk's key.
func (d *Desk) Delegation() *record.Order {
	return d.signed(record.NewDelegation(d.f.Manifest, d.office, record.Delegation{Desk: d.Key.Public(), Name: "post", NeedsCards: true}))
}

// Revocation returns that of the desk's key.
func (d *Desk) Revocation() *record.Order {
	return d.signed(record.NewRevocation(d.f.Manifest, d.office, record.Revocation{Desk: d.Key.Public()}))
}

// Registration returns a new one of some cards, for all of the office's referenda.
func (d *Desk) Registration(places ...int) *record.Order {
	return d.RegistrationFor(d.f.Manifest.Offices[d.office].Referenda, places...)
}

// RegistrationFor is Registration for some referenda.
func (d *Desk) RegistrationFor(referenda []int, places ...int) *record.Order {
	d.nonces++
	m := d.f.Manifest
	r := record.Registration{Desk: d.Key.Public(), Lanes: m.Offices[d.office].LanesOf(referenda...), Tray: d.Tray, Nonce: merkle.Hash(Secret(d.nonces))}
	for _, place := range places {
		r.Cards = append(r.Cards, d.key(place))
	}
	slices.SortFunc(r.Cards, func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	r.Cards = slices.Compact(r.Cards)
	order := must.Get(record.NewRegistration(m, d.office, r))
	must.Do(order.Sign(m, &d.Key))
	for _, card := range r.Cards {
		place, _ := d.f.Rolls[d.office].Index(card)
		key := d.f.Credentials[d.office][place].Key()
		order.Waivers = append(order.Waivers, key.Sign(federation.WaiverDigest()))
	}
	return order
}

// Cancellation returns that of a place, on the terms of c.
func (d *Desk) Cancellation(place int, c record.Cancellation) *record.Order {
	c.Credential = d.key(place)
	return d.signed(record.NewCancellation(d.f.Manifest, d.office, c))
}

// Replacement returns the cancellation of a lost letter.
func (d *Desk) Replacement(lost, spare int) *record.Order {
	return d.Cancellation(lost, record.Cancellation{Cause: record.Lost, Replacement: d.key(spare)})
}

// Listing returns a reinstatement that names the ballots which were withdrawn.
func (d *Desk) Listing(place, before int, withdrawn ...string) *record.Order {
	r := record.Reinstatement{Credential: d.key(place), Reinstated: before, Withdrew: &record.Withdrew{Names: withdrawn}}
	return d.signed(record.NewReinstatement(d.f.Manifest, d.office, r))
}

// Reinstatement returns that of a place which has had so many before.
func (d *Desk) Reinstatement(place, before int) *record.Order {
	return d.signed(record.NewReinstatement(d.f.Manifest, d.office, record.Reinstatement{Credential: d.key(place), Reinstated: before}))
}

// Admission returns that of a newcomer, or of a departure, which a majority of its office then signs.
func (d *Desk) Admission(spare int, departure *record.Departure) *record.Order {
	if departure != nil {
		departure.Signatures = d.f.Majority(departure.From, record.PurposeDeparture, departure.Body()).Signatures
	}
	return d.signed(record.NewAdmission(d.f.Manifest, d.office, record.Admission{Credential: d.key(spare), Departure: departure}))
}
