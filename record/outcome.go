package record

import (
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// PurposeOutcome labels the replicas' signatures on an encoded Outcome.
const PurposeOutcome sig.Purpose = "outcome"

// A Kind says how a run ended. The values are part of the format.
type Kind uint8

// The kinds of outcome. Issued and Blame stand only in the logs of votes under a
// manifest of version 1 or 2.
const (
	Issued     Kind = 1 // the members have their tokens
	Void       Kind = 2 // no ballot will come of the run
	Blame      Kind = 3 // void, and the members are to open their keys
	Verdict    Kind = 4 // void, and evidence shows who jammed it
	FalseSpare Kind = 5 // void although it was held, because its relay lied
)

// MaxHold bounds an outcome's Hold.
const MaxHold = 10 * time.Minute

// An Outcome is what an office's log says about a run. Fields that its kind
// does not use are not encoded.
type Outcome struct {
	Run  shuffle.RunID
	Kind Kind

	// For Issued.
	Hold        time.Duration        // zero, but in outcomes stored before release 0.3.0; nothing acts on it
	Members     shuffle.Positions    // those who got tokens
	Lanes       []int                // referenda, ascending
	Polynomials []shuffle.Polynomial // one for each lane, of degree Members.Len()

	// For Verdict.
	Evidence merkle.Hash     // SHA-256 of the encoded evidence
	Cheats   []shuffle.Cheat // as shuffle.Blame finds them in the evidence
}

// Encode returns the body that replicas sign.
func (o *Outcome) Encode() []byte {
	b := append(append([]byte{version}, o.Run[:]...), byte(o.Kind))
	switch o.Kind {
	case Issued:
		b = wire.AppendDuration(b, min(o.Hold, MaxHold))
		b = o.Members.Append(b)
		b = wire.AppendList(b, o.Lanes, wire.AppendU32)
		for _, p := range o.Polynomials {
			b = p.Append(b)
		}
	case Verdict:
		b = wire.AppendList(append(b, o.Evidence[:]...), o.Cheats, func(b []byte, c shuffle.Cheat) []byte {
			return append(append(b, c.Credential[:]...), byte(c.Offence))
		})
	case Void, Blame, FalseSpare:
	}
	return b
}

// ParseOutcome decodes what Encode made.
func ParseOutcome(body []byte) (Outcome, error) { return parse("outcome", body, readOutcome) }

func readOutcome(r *wire.Reader) (o Outcome) {
	r.Version(version)
	r.Fill(o.Run[:])
	switch o.Kind = Kind(r.U8()); o.Kind {
	case Issued:
		o.readIssue(r)
	case Verdict:
		r.Fill(o.Evidence[:])
		o.Cheats = wire.ReadList(r, federation.MaxBatch, readCheat)
	case Void, Blame, FalseSpare:
	default:
		r.Fail("unknown kind %d", o.Kind)
	}
	return o
}

func (o *Outcome) readIssue(r *wire.Reader) {
	if o.Hold = r.Duration(); o.Hold < 0 || o.Hold > MaxHold {
		r.Fail("a hold of %v", o.Hold)
	}
	o.Members = shuffle.ReadPositions(r)
	o.Lanes = wire.ReadList(r, federation.MaxLanes, (*wire.Reader).U32)
	for i, referendum := range o.Lanes {
		if referendum >= federation.MaxReferenda || i > 0 && referendum <= o.Lanes[i-1] {
			r.Fail("the lanes are out of order or out of range")
		}
		p := shuffle.ReadPolynomial(r)
		if p.Degree() != o.Members.Len() {
			r.Fail("%d tokens for %d members", p.Degree(), o.Members.Len())
		}
		o.Polynomials = append(o.Polynomials, p)
	}
}

func readCheat(r *wire.Reader) (c shuffle.Cheat) {
	r.Fill(c.Credential[:])
	c.Offence = shuffle.Offence(r.U8())
	return c
}
