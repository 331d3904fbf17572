package shuffle

import (
	"cmp"
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// The evidence of a jammed run is all that its voters said but their deposits, and
// the secret of its escrow key. It shows who drew which tag, and those tags never
// become tokens. It shows no choice.
type evidence struct {
	table
	roster *Roster
	escrow sig.Exchange
}

func (r *Run) evidence(secret [32]byte) []byte {
	secret = sig.Clamp(secret) // the one spelling that evidence may hold
	b := append(wire.AppendBytes(wire.AppendU8(nil, version), r.roster.Encode()), secret[:]...)
	return r.appendParts(b, func(b []byte, place int, p *part) []byte {
		b = append(append(b, p.escrow[:]...), p.commitSignature[:]...)
		if !r.members.Has(place) {
			return append(b, p.credential[:]...)
		}
		return p.opening.append(append(b, p.data...))
	})
}

// checkEvidence decodes evidence in which everything is signed by its place.
func checkEvidence(m *federation.Manifest, r *wire.Reader) (*evidence, error) {
	roster, err := ParseRoster(m, r.Bytes(r.Len()), nil)
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", cmp.Or(r.Err(), err))
	}
	var secret [32]byte
	r.Fill(secret[:])
	e := &evidence{newTable(roster), roster, sig.NewExchange(secret)}
	e.readParts(r, func(place int, p *part) {
		r.Fill(p.escrow[:])
		r.Fill(p.commitSignature[:])
		if !e.members.Has(place) {
			r.Fill(p.credential[:])
			return
		}
		p.data, p.opening = r.Take(e.VectorSize()), readOpening(r, p.lanes)
		if p.opening.contents(e.run) != p.contents {
			r.Fail("the opening of place %d is not that of its deposit", place)
		}
	})
	// Every vector is signed over the list, so no commit can be dropped or added
	// to make an honest member's seeds look wrong.
	switch err := r.Done(); {
	case err != nil:
		return nil, fmt.Errorf("reading evidence: %w", err)
	case secret != sig.Clamp(secret) || e.escrow.Public != e.Keys.Escrow:
		return nil, invalid("the evidence lacks the secret of the escrow key")
	case e.falseData() != nil || e.falseCommits() != nil || e.falseVectors(m) != nil:
		return nil, invalid("the evidence holds something that its place did not sign")
	}
	return e, nil
}
