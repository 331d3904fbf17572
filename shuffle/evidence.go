package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/wire"
)

// The evidence of a jammed run is all that some of its members said but their deposits, with
// their pad secrets and their envelopes' hashes. It shows those members' tags, and no ballot.
// A member's own secret gives all its pads, so each is judged without the others.
type evidence struct {
	table
	pads keyring // with every member's key opened
}

func (r *Run) evidence(members Positions) []byte {
	shown := r.table
	shown.members = members
	b := make([]byte, 0, 64*r.Size+members.Len()*(VectorSize(r.manifest, r.Lanes)+64*r.Lanes.Len()+256))
	b = wire.AppendBytes(wire.AppendU8(b, version), r.roster.Encode())
	return shown.appendParts(b, func(b []byte, p *part) []byte {
		return p.opening.append(append(append(b, p.vector...), p.depositHash[:]...))
	})
}

// checkEvidence decodes evidence in which everything is signed by its position.
func checkEvidence(m *federation.Manifest, r *wire.Reader) (*evidence, error) {
	roster, err := readRoster(m, r)
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	e := &evidence{newTable(m, roster), newKeyring(roster.Pads)}
	e.readParts(r, func(_ int, p *part) {
		p.vector = r.Take(VectorSize(m, e.Lanes))
		r.Fill(p.depositHash[:])
		p.opening = readOpening(r, p.lanes)
		p.contents = p.opening.contents(e.run)
		p.hash(e.run)
	})
	if r.Err() == nil {
		for position := range e.pads.openAll(e.members, e.parts).All() {
			r.Fail("the pad secret of position %d is not that of its key", position)
		}
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	if e.forged().Len() > 0 {
		return nil, invalid("the evidence holds something that its position did not sign")
	}
	return e, nil
}
