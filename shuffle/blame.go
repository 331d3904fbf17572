package shuffle

import (
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// An Offence is a way to cheat.
type Offence uint8

// The offences. The values are part of the format.
const (
	// WrongShare is dealing a false share of a pad key. Only runs of version 1 have shares.
	WrongShare Offence = 1 + iota
	// WrongSeed is giving a seed other than the one agreed with a neighbour.
	WrongSeed
	// WrongVector is sending anything but one tag's powers and one envelope's
	// checksum in each of one's lanes, and zeros in the rest, under the agreed pads.
	WrongVector
	// WrongEscrow is committing an escrow that does not hold one's pad secret.
	WrongEscrow
)

func (o Offence) String() string {
	switch o {
	case WrongShare:
		return "wrong share"
	case WrongSeed:
		return "wrong seed"
	case WrongVector:
		return "wrong vector"
	case WrongEscrow:
		return "wrong escrow"
	}
	return "no offence"
}

// A Cheat is a voter whose own signatures prove an offence.
type Cheat struct {
	Credential sig.PublicKey
	Offence    Offence
}

// A Verdict is what the evidence of a jammed run shows.
type Verdict struct {
	Office int
	Run    RunID
	Cheats []Cheat // by ascending place. If there is none, the run was not jammed by a voter
}

// Blame judges the evidence that [Run.Jammed] returned. It is a pure function, which
// anyone can run. Whoever put the evidence together, it never names an honest voter:
// a voter is judged only on messages that it signed, against keys that match the
// roster that it signed them for.
func Blame(m *federation.Manifest, encoded []byte) (Verdict, error) {
	r := wire.NewReader(encoded)
	if r.VersionUpTo(version) == 1 {
		return blameV1(m, r)
	}
	e, err := checkEvidence(m, r)
	if err != nil {
		return Verdict{}, err
	}
	pads := newKeyring(e.roster.Pads)
	for place := range e.committed.All() {
		p := &e.parts[place]
		if pad, ok := p.escrow.open(&e.escrow, e.roster, place, p.credential); ok {
			pads.opened[place] = pad
		}
	}
	pads.agreeAll()
	v := Verdict{Office: e.office, Run: e.run}
	for place := range e.committed.All() {
		if offence := e.judge(&pads, place); offence != 0 {
			v.Cheats = append(v.Cheats, Cheat{e.parts[place].credential, offence})
		}
	}
	return v, nil
}

// judge returns the first offence of a place that committed, or zero.
func (e *evidence) judge(pads *keyring, place int) Offence {
	if pads.opened[place] == nil {
		return WrongEscrow
	}
	if !e.members.Has(place) {
		return 0
	}
	p := &e.parts[place]
	vector, ok := pads.strip(e.shape(e.run), e.committed, place, p.data, p.given)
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
