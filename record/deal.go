package record

import (
	"bytes"
	"errors"
	"fmt"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
	"referendum/sig"
	"referendum/wire"
)

// PurposeDeal labels a holder's signatures on the body of a deal.
const PurposeDeal sig.Purpose = "deal"

const lockedSeedSize = 32 + sig.LockOverhead

// ErrFalseDeal means that a deal does not give a holder the secrets of its parts.
var ErrFalseDeal = errors.New("the deal does not give this holder the secrets of the holders' parts")

// A side is what the office, or its holders, make public of their secrets.
type side struct {
	parts      []elgamal.Part // by lane
	lodgingKey lodging.Key    // zero under a manifest without lodging
}

// A deal is the holders' side of one office's keys. All of it comes from one
// seed, which the dealer derives and every other holder gets under lock.
type deal struct {
	office, dealer int
	side
	seeds map[int][]byte // by holder
}

// Deal returns the body of a holder's deal for an office. It draws nothing, so each
// of the dealer's replicas makes the same one, and none needs to remember it.
func Deal(m *federation.Manifest, office, dealer int, secrets federation.Secrets) []byte {
	seed, exchange := dealersSeed(m, office, secrets), secrets.Exchange()
	body := appendSide(wire.AppendU32([]byte{version}, office), m, office, elgamal.Holders, seed)
	for _, holder := range m.Holders(office) {
		if holder != dealer {
			agreed, _ := exchange.Agree(m.Offices[holder].Exchange) // a key of small order is as if its holder told everyone
			body = seedLock(m, office, dealer, holder, agreed).Lock(body, m.Hash, seed[:])
		}
	}
	return body
}

func dealersSeed(m *federation.Manifest, office int, dealer federation.Secrets) [32]byte {
	return sig.Hash(m.Hash, "holders' seed", wire.AppendU32(nil, office), dealer.Shared[:])
}

func seedLock(m *federation.Manifest, office, dealer, holder int, agreed [32]byte) sig.Cipher {
	return sig.Hash(m.Hash, "seed lock", wire.AppendU32(wire.AppendU32(wire.AppendU32(nil, office), dealer), holder), agreed[:])
}

func derive(m *federation.Manifest, office, referendum int, side elgamal.Side, secret [32]byte) *elgamal.SecretPart {
	if m.IsTest(referendum) {
		return testPart(m, office, referendum, side)
	}
	return elgamal.Derive(secret, elgamal.Scope(m.Hash, office, referendum), side, Choices(m, referendum))
}

// appendSide appends the side that a secret gives.
func appendSide(b []byte, m *federation.Manifest, office int, whose elgamal.Side, secret [32]byte) []byte {
	for _, referendum := range m.Offices[office].Questions() {
		b = append(b, derive(m, office, referendum, whose, secret).Public()...)
	}
	if m.HasPools() {
		key := lodging.Derive(secret, m, office, whose).Public()
		b = append(b, key[:]...)
	}
	return b
}

func readSide(r *wire.Reader, m *federation.Manifest, office int) (s side) {
	for _, referendum := range m.Offices[office].Questions() {
		s.parts = append(s.parts, r.Take(elgamal.PartSize(Choices(m, referendum))))
	}
	if m.HasPools() {
		r.Fill(s.lodgingKey[:])
	}
	return s
}

// openDeal checks that a majority of one of the office's holders dealt this for it.
func openDeal(m *federation.Manifest, office int, s federation.Statement, memo *sig.Memo) (*deal, error) {
	if !m.HoldsFor(s.Office, office) {
		return nil, inconsistent("the dealer is none of the office's holders")
	}
	if err := m.CheckMajority(PurposeDeal, s, memo); err != nil {
		return nil, err
	}
	return parse("deal", s.Body, func(r *wire.Reader) *deal {
		if r.Version(version); r.U32() != office {
			r.Fail("it is for another office")
		}
		d := &deal{office: office, dealer: s.Office, side: readSide(r, m, office), seeds: map[int][]byte{}}
		for _, holder := range m.Holders(office) {
			if holder != d.dealer {
				d.seeds[holder] = r.Take(lockedSeedSize)
			}
		}
		return d
	})
}

// seed returns what a holder takes for the deal's seed. A lock that does not open leaves a wrong one.
func (d *deal) seed(m *federation.Manifest, holder int, secrets federation.Secrets) [32]byte {
	seed := dealersSeed(m, d.office, secrets)
	if holder != d.dealer {
		exchange := secrets.Exchange()
		agreed, _ := exchange.Agree(m.Offices[d.dealer].Exchange)
		opened, _ := seedLock(m, d.office, d.dealer, holder, agreed).Unlock(m.Hash, d.seeds[holder])
		copy(seed[:], opened)
	}
	return seed
}

func (d *deal) errFalse(m *federation.Manifest) error {
	return fmt.Errorf("the keys of %s, which %s dealt: %w", m.Offices[d.office].ID, m.Offices[d.dealer].ID, ErrFalseDeal)
}

// secretPart returns the holders' part of one lane's key, if the seed gives it.
func (d *deal) secretPart(m *federation.Manifest, lane int, seed [32]byte) (*elgamal.SecretPart, error) {
	referendum := m.Offices[d.office].Referenda[lane]
	part := derive(m, d.office, referendum, elgamal.Holders, seed)
	if !m.IsTest(referendum) && !bytes.Equal(part.Public(), d.parts[lane]) {
		return nil, d.errFalse(m)
	}
	return part, nil
}

// lodgingSecret returns the secret that opens deposits, if the seed gives it.
func (d *deal) lodgingSecret(m *federation.Manifest, seed [32]byte) (*lodging.Secret, error) {
	secret := lodging.Derive(seed, m, d.office, elgamal.Holders)
	if secret.Public() != d.lodgingKey {
		return nil, d.errFalse(m)
	}
	return secret, nil
}

func (d *deal) confirm(m *federation.Manifest, holder int, secrets federation.Secrets) error {
	seed := d.seed(m, holder, secrets)
	for lane := range d.parts {
		if _, err := d.secretPart(m, lane, seed); err != nil {
			return err
		}
	}
	if !m.HasPools() {
		return nil
	}
	_, err := d.lodgingSecret(m, seed)
	return err
}
