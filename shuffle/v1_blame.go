package shuffle

import (
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// blameV1 judges evidence of version 1, in which members opened their own keys.
func blameV1(m *federation.Manifest, r *wire.Reader) (Verdict, error) {
	e, err := checkEvidenceV1(m, r)
	if err != nil {
		return Verdict{}, err
	}
	pads, mails := newKeyring(make([]sig.ExchangeKey, e.size)), newKeyring(make([]sig.ExchangeKey, e.size))
	for position, p := range e.positions {
		pads.public[position], pads.opened[position] = p.pad, p.openedPad
		mails.public[position], mails.opened[position] = p.mail, p.openedMail
	}
	mails.agreeAll()
	dealtWell := Positions{size: e.size}
	for dealer := range e.committed.All() {
		if e.positions[dealer].spoilt == nil && e.checkShares(&pads, &mails, dealer) {
			dealtWell.add(dealer)
		}
	}
	pads.agreeAll()
	v := Verdict{Office: e.office, Run: e.run}
	for position := range e.committed.All() {
		offence := WrongShare
		if dealtWell.Has(position) {
			offence = e.judgeVector(&pads, position)
		}
		if offence != 0 {
			v.Cheats = append(v.Cheats, Cheat{e.positions[position].credential, offence})
		}
	}
	return v, nil
}

// checkShares checks the shares that the opened mail keys reveal. If there are
// enough, they rebuild the dealer's pad key, so silence does not hide a vector.
func (e *evidenceV1) checkShares(pads, mails *keyring, dealer int) bool {
	p := &e.positions[dealer]
	var shares []share
	for slot, holder := range neighbours(dealer, e.size) {
		if agreed, ok := mails.agreement(dealer, holder); ok {
			s := openShare(p.shares[slot].sealed, e.run, dealer, holder, slot, agreed)
			if s.hash(e.run, dealer) != p.shares[slot].hash {
				return false
			}
			shares = append(shares, s)
		}
	}
	if len(shares) < threshold {
		return true
	}
	key, ok := rebuild(shares, &p.joinV1)
	if !ok {
		return false
	}
	pads.opened[dealer] = &key
	return onOnePolynomial(shares)
}

// judgeVector returns the offence of a member whose pad key is known, or zero.
func (e *evidenceV1) judgeVector(pads *keyring, position int) Offence {
	if !e.members.Has(position) || pads.opened[position] == nil {
		return 0
	}
	v := &e.positions[position].vector
	vector, ok := pads.strip(e.shape, e.committed, position, v.data, v.given)
	if !ok {
		return WrongSeed
	}
	for i := range vector.lanes {
		if !isPowers(vector.powers(i)) {
			return WrongVector
		}
	}
	return 0
}
