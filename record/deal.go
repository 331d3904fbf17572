package record

import (
	"bytes"
	"errors"
	"fmt"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// PurposeDeal labels a holder's signatures on the body of a deal.
const PurposeDeal sig.Purpose = "deal"

const lockedSeedSize = 32 + sig.LockOverhead

// ErrFalseDeal means that a deal does not give a holder the secrets of its parts.
var ErrFalseDeal = errors.New("the deal does not give this holder the secrets of the holders' parts")

// A deal is the holders' side of one office's keys. All its parts come from one
// seed, which the dealer derives and every other holder gets under lock.
type deal struct {
	office, dealer int
	parts          []elgamal.Part // by lane
	seeds          map[int][]byte // by holder
}

// Deal returns the body of a holder's deal for an office. It draws nothing, so each
// of the dealer's replicas makes the same one, and none needs to remember it.
func Deal(m *federation.Manifest, office, dealer int, secrets federation.Secrets) []byte {
	seed, exchange := dealersSeed(m, office, secrets), secrets.Exchange()
	body := wire.AppendU32([]byte{version}, office)
	for _, referendum := range m.Offices[office].Referenda {
		body = append(body, derive(m, office, referendum, elgamal.Holders, seed).Public()...)
	}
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
	return elgamal.Derive(secret, elgamal.Scope(m.Hash, office, referendum), side, Choices(m, referendum))
}

func readParts(r *wire.Reader, m *federation.Manifest, office int) (parts []elgamal.Part) {
	for _, referendum := range m.Offices[office].Referenda {
		parts = append(parts, r.Take(elgamal.PartSize(Choices(m, referendum))))
	}
	return parts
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
		d := &deal{office: office, dealer: s.Office, parts: readParts(r, m, office), seeds: map[int][]byte{}}
		for _, holder := range m.Holders(office) {
			if holder != d.dealer {
				d.seeds[holder] = r.Take(lockedSeedSize)
			}
		}
		return d
	})
}

// secretPart returns what a holder knows of one lane's key.
func (d *deal) secretPart(m *federation.Manifest, lane, holder int, secrets federation.Secrets) (*elgamal.SecretPart, error) {
	seed := dealersSeed(m, d.office, secrets)
	if holder != d.dealer {
		exchange := secrets.Exchange()
		agreed, _ := exchange.Agree(m.Offices[d.dealer].Exchange)
		opened, _ := seedLock(m, d.office, d.dealer, holder, agreed).Unlock(m.Hash, d.seeds[holder])
		copy(seed[:], opened) // a lock that does not open leaves a wrong seed
	}
	part := derive(m, d.office, m.Offices[d.office].Referenda[lane], elgamal.Holders, seed)
	if !bytes.Equal(part.Public(), d.parts[lane]) {
		return nil, fmt.Errorf("the keys of %s, which %s dealt: %w", m.Offices[d.office].ID, m.Offices[d.dealer].ID, ErrFalseDeal)
	}
	return part, nil
}

func (d *deal) confirm(m *federation.Manifest, holder int, secrets federation.Secrets) error {
	for lane := range d.parts {
		if _, err := d.secretPart(m, lane, holder, secrets); err != nil {
			return err
		}
	}
	return nil
}
