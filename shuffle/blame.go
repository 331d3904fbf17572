package shuffle

import (
	"fmt"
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
	// WrongSeed is giving a seed other than the one agreed with a neighbour, up to version 2.
	WrongSeed
	// WrongVector is sending anything but one tag's powers and one envelope's
	// checksum in each of one's lanes, and zeros in the rest, under the agreed pads.
	WrongVector
	// WrongEscrow is committing an escrow that does not hold one's pad secret, in version 2.
	WrongEscrow
	// WrongCommitment is sending a well-formed vector that does not open one's commitments.
	WrongCommitment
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
	case WrongCommitment:
		return "wrong commitment"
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
	Cheats []Cheat // by ascending position. If there is none, the run was not jammed by a voter
}

// Blame judges the evidence that [Run.Jammed] returned. It is a pure function, which
// anyone can run. Whoever put the evidence together, it never names an honest voter:
// a voter is judged only on messages that it signed, against keys that match the
// roster that it signed them for.
func Blame(m *federation.Manifest, encoded []byte) (Verdict, error) {
	r := wire.NewReader(encoded)
	switch v, err := readVersion(m, r); {
	case err != nil:
		return Verdict{}, fmt.Errorf("reading evidence: %w", err)
	case v == 1:
		return blameV1(m, r)
	case v == 2:
		return blameV2(m, r)
	}
	e, err := checkEvidence(m, r)
	if err != nil {
		return Verdict{}, err
	}
	vectors := e.strip()
	verdict := Verdict{Office: e.office, Run: e.run, Cheats: e.name(vectors, WrongVector, (*part).wellFormed)}
	// To open every commitment costs three times all the rest, and a batch waits for the
	// verdict. A cheat who is passed over here has gained only what silence would have.
	if verdict.Cheats == nil {
		verdict.Cheats = e.name(vectors, WrongCommitment, (*part).opens)
	}
	return verdict, nil
}

// strip returns each member's vector without its pads, by position.
func (e *evidence) strip() []*vector {
	e.pads.agreeAll()
	vectors := make([]*vector, e.Size)
	for position := range e.members.All() {
		vectors[position] = newVector(e.manifest, e.Lanes)
		vectors[position].addBytes(e.parts[position].vector)
	}
	stream := make([]byte, VectorSize(e.manifest, e.Lanes))
	for pair, agreed := range e.pads.agreed { // each pad is drawn once, for both its ends
		lower, higher := vectors[pair[0]], vectors[pair[1]]
		pad := expand(stream, padSeed(e.run, pair[0], pair[1], agreed))
		if lower != nil {
			lower.subBytes(pad)
		}
		if higher != nil {
			higher.addBytes(pad)
		}
	}
	return vectors
}

// name returns the members who fail a test in any lane of the run.
func (e *evidence) name(vectors []*vector, offence Offence, passes func(p *part, lane int, s slip) bool) (cheats []Cheat) {
	lanes := slices.Collect(e.Lanes.All())
	for position := range e.members.All() {
		for i, lane := range lanes {
			if p := &e.parts[position]; !passes(p, lane, vectors[position].slip(i)) {
				cheats = append(cheats, Cheat{p.credential, offence})
				break
			}
		}
	}
	return cheats
}

func (p *part) wellFormed(lane int, s slip) bool {
	if !p.lanes.Has(lane) {
		return !slices.ContainsFunc(s, func(a whole) bool { return a != whole{} })
	}
	return s.wellFormed(p.opening.hashes[rank(p.lanes, lane)])
}

func (p *part) opens(lane int, s slip) bool { return !p.lanes.Has(lane) || s.opens(p.in(lane)) }
