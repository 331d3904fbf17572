// Package recordtest makes signed seals and declarations for tests of what
// reads them. Its functions panic on input that breaks a rule.
package recordtest

import (
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
)

// Sign has a majority of its office sign a seal.
func Sign(f *federationtest.Federation, seal *record.Seal) *record.SignedSeal {
	return must.Get(record.TrustSeal(f.Manifest, f.Majority(seal.Office, record.PurposeSeal, seal.Text(f.Manifest))))
}

// Sealed returns the seal of a municipal office in which every token was cast.
// No log stands behind its root.
func Sealed(f *federationtest.Federation, referendum, office int, counts ...uint64) record.Filling {
	return SealedTally(f, referendum, office, record.Tally{Counts: counts})
}

// SealedTally is Sealed for a whole tally, whose Tokens it fills in.
func SealedTally(f *federationtest.Federation, referendum, office int, tally record.Tally) record.Filling {
	seal := &record.Seal{Referendum: referendum, Office: office, Electorate: f.Manifest.Electorate(office, referendum), Tally: tally}
	seal.Tokens, seal.Size = seal.Saved(), seal.Saved()+min(seal.Saved(), 1)+seal.NotServed
	return record.Filling{Seal: Sign(f, seal)}
}

// Failed returns a declaration that the first two officials of the parent signed.
func Failed(f *federationtest.Federation, referendum, office int, reason string) record.Filling {
	d := must.Get(record.NewDeclaration(f.Manifest, referendum, office, reason))
	for i := 0; !d.Complete(); i++ {
		d = must.Get(d, d.Sign(f.Manifest, &f.Officials[f.Manifest.Offices[office].Parent][i]))
	}
	if parent := f.Manifest.Offices[office].Parent; d.NeedsStamp(f.Manifest, parent) {
		Stamp(f, &d.Document, parent, f.Manifest.Offices[parent].Keepers[0], 0)
	}
	return record.Filling{Declaration: d}
}

// Signed has the first two of an order's officials sign it.
func Signed(f *federationtest.Federation, o *record.Order) *record.Order {
	for i := 0; !o.Complete(); i++ {
		must.Do(o.Sign(f.Manifest, &f.Officials[o.Signers][i]))
	}
	return o
}

// Request returns a request, for all its office's referenda, of the credential at a place on a roll.
func Request(f *federationtest.Federation, office, place int) federation.Request {
	key := f.Credentials[office][place].Key()
	q := federation.Request{Credential: key.Public(), Lanes: f.Manifest.Offices[office].Lanes()}
	q.Signature = key.Sign(q.Digest(f.Manifest, office))
	return q
}

// RollUp returns, by office, what fills each slot of a referendum. It asks given
// about every office; where that is empty for a parent whose slots are all full,
// the parent seals them.
func RollUp(f *federationtest.Federation, referendum int, given func(office int) record.Filling) []record.Filling {
	m := f.Manifest
	all := make([]record.Filling, len(m.Offices))
	var visit func(office int)
	visit = func(office int) {
		var slots []record.Filling
		for _, child := range m.Offices[office].Children {
			visit(child)
			if !all[child].Empty() {
				slots = append(slots, all[child])
			}
		}
		if all[office] = given(office); all[office].Empty() && slots != nil && len(slots) == len(m.Offices[office].Children) {
			all[office].Seal = Sign(f, must.Get(record.Combine(m, referendum, office, slots)))
		}
	}
	visit(m.Referenda[referendum].District)
	return all
}
