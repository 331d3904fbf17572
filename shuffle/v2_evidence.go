package shuffle

import (
	"cmp"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// evidenceV2 is all that the voters of a jammed run of two rounds said but their
// deposits, and the secret of the key to which their pad secrets were sealed.
type evidenceV2 struct {
	tableV2
	padKeys []sig.ExchangeKey
	secret  sig.Exchange
}

// An escrowV2 is a sealed pad secret.
type escrowV2 [32 + sig.SealOverhead]byte

// An openingV2 is what a relay showed of a deposit.
type openingV2 struct {
	salt   [32]byte
	hashes []sig.Digest // of the envelopes, by ascending lane
}

func blameV2(m *federation.Manifest, r *wire.Reader) (Verdict, error) {
	e, err := checkEvidenceV2(m, r)
	if err != nil {
		return Verdict{}, err
	}
	pads := newKeyring(e.padKeys)
	for position := range e.committed.All() {
		p := &e.parts[position]
		if secret, ok := e.secret.Open(sig.Hash(e.run, "escrow", wire.AppendU16(nil, position), p.credential[:]), p.escrow[:]); ok {
			if pad := sig.NewExchange([32]byte(secret)); pad.Public == e.padKeys[position] {
				pads.opened[position] = &pad
			}
		}
	}
	pads.agreeAll()
	v := Verdict{Office: e.office, Run: e.run}
	for position := range e.committed.All() {
		if offence := e.judge(&pads, position); offence != 0 {
			v.Cheats = append(v.Cheats, Cheat{e.parts[position].credential, offence})
		}
	}
	return v, nil
}

// judge returns the first offence of a position that committed, or zero.
func (e *evidenceV2) judge(pads *keyring, position int) Offence {
	if pads.opened[position] == nil {
		return WrongEscrow
	}
	if !e.members.Has(position) {
		return 0
	}
	p := &e.parts[position]
	vector, ok := pads.strip(e.shape(e.run), e.committed, position, p.data, p.given)
	if !ok {
		return WrongSeed
	}
	hashes := p.opening.hashes
	for i, lane := range slices.Collect(e.Lanes.All()) {
		if p.lanes.Has(lane) {
			ok = isPowers(vector.powers(i)) && slices.Equal(vector.checksum(i), checksumOf(hashes[0]))
			hashes = hashes[1:]
		} else {
			ok = !slices.ContainsFunc(vector.lane(i), func(a element) bool { return a != element{} })
		}
		if !ok {
			return WrongVector
		}
	}
	return 0
}

// checkEvidenceV2 decodes evidence in which everything is signed by its position.
func checkEvidenceV2(m *federation.Manifest, r *wire.Reader) (*evidenceV2, error) {
	e, err := parseRosterV2(m, r.Bytes(r.Len()))
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", cmp.Or(r.Err(), err))
	}
	var secret [32]byte
	r.Fill(secret[:])
	e.secret = sig.NewExchange(secret)
	var batch sig.Batch
	e.readParts(r, func(position int, p *partV2) {
		r.Fill(p.escrow[:])
		r.Fill(p.commitSignature[:])
		if e.members.Has(position) {
			p.data = r.Take(e.shape(e.run).vectorSize())
			r.Fill(p.opening.salt[:])
			p.opening.hashes = readBlocks(r, p.lanes.Len())
			if sig.Hash(e.run, "contents", p.opening.salt[:], appendBlocks(nil, p.opening.hashes)) != p.contents {
				r.Fail("the opening of position %d is not that of its deposit", position)
			}
		} else {
			r.Fill(p.credential[:])
		}
		batch.Add(p.credential, sig.Hash(e.run, "commit", wire.AppendU16(nil, position), p.hash[:], p.escrow[:]), p.commitSignature)
	})
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	if secret != sig.Clamp(secret) || e.secret.Public != e.escrow {
		return nil, invalid("the evidence lacks the secret of the escrow key")
	}
	addRequests(&batch, m, e.office, e.requests())
	if !e.holdsData() || batch.Verify() != nil {
		return nil, invalid("the evidence holds something that its position did not sign")
	}
	return e, nil
}

func parseRosterV2(m *federation.Manifest, b []byte) (*evidenceV2, error) {
	r := wire.NewReader(b)
	signed, h := readSigned(r, readHeaderV2)
	e := &evidenceV2{tableV2: tableV2{headerV2: h, office: signed.Office}, padKeys: readKeys(r, h.Size)}
	if err := cmp.Or(r.Done(), h.checkSigned(m, signed, e.padKeys, h.pads, nil)); err != nil {
		return nil, err
	}
	e.run = runID(m, e.office, h.Term, signed.Body)
	return e, h.by.Check(m, e.office, "run keys", slices.Concat(h.escrow[:], h.mix[:]), nil)
}
