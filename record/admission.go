package record

import (
	"bytes"
	"encoding/base64"
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const (
	reinstatementLabel = "referendum reinstatement v1"
	departureKey       = "departure "

	// PurposeDeparture labels the replicas' signatures on the body of a departure.
	PurposeDeparture sig.Purpose = "departure"
	// MaxReinstatements is how often one credential's cancellation can be undone.
	MaxReinstatements = 8
	// MaxOrdersOfCredential bounds those that change one credential: its admission, those that undo each other, and a last one.
	MaxOrdersOfCredential = 2 + 2*MaxReinstatements
)

// A Reinstatement undoes a cancellation that gave the resident nothing in its place.
type Reinstatement struct {
	Credential sig.PublicKey
	// Reinstated is that of the cancellation. Orders are public, and this keeps an old one from being sent again.
	Reinstated int
	// Withdrew is nil under a manifest of version 5, and in an order that does not say what was withdrawn.
	Withdrew *Withdrew
}

// NewReinstatement returns an order to a municipal office that nobody has signed yet.
func NewReinstatement(m *federation.Manifest, office int, r Reinstatement) (*Order, error) {
	if err := checkDesk(m, office); err != nil {
		return nil, err
	}
	if r.Reinstated < 0 || r.Reinstated >= MaxReinstatements {
		return nil, malformed("a credential can be reinstated %d times at most", MaxReinstatements)
	}
	body := fmt.Appendf(orderHeading(m, reinstatementLabel, office), "credential %x\nreinstated %d\n", r.Credential[:], r.Reinstated)
	body, err := r.Withdrew.appendLine(m, body)
	if err != nil {
		return nil, err
	}
	return newOrder(m, &Order{Office: office, Reinstate: &r}, body)
}

func readReinstatement(p *textParser) (*Order, error) {
	office := p.orderHeading(reinstatementLabel)
	r := Reinstatement{Credential: p.publicKey("credential"), Reinstated: int(p.key("reinstated").number()), Withdrew: p.withdrew()}
	if p.err != nil {
		return nil, p.err
	}
	return NewReinstatement(p.m, office, r)
}

// An Admission issues a credential of the reserve to a resident who is not on the roll.
type Admission struct {
	Credential sig.PublicKey
	Departure  *Departure // from the office at which the resident had a letter; nil for a newcomer
}

// Formerly returns the credential whose place the admitted one takes.
func (a *Admission) Formerly() sig.PublicKey {
	if a.Departure == nil {
		return federation.NoFormer(a.Credential)
	}
	return a.Departure.Credential
}

// NewAdmission returns an order to a municipal office that nobody has signed yet. Any departure is from [OpenDeparture].
func NewAdmission(m *federation.Manifest, office int, a Admission) (*Order, error) {
	if err := checkDesk(m, office); err != nil {
		return nil, err
	}
	if d := a.Departure; d != nil && d.To != office {
		return nil, malformed("%s has cancelled the letter for a move to %s, and not to %s", m.Offices[d.From].ID, m.Offices[d.To].ID, m.Offices[office].ID)
	} else if d != nil && d.Credential == federation.NoFormer(a.Credential) {
		return nil, malformed("the departure names no credential")
	}
	return newOrder(m, &Order{Office: office, Admit: &a}, m.AdmissionText(office, a.Credential, a.Formerly()))
}

// appendDeparture adds the line that follows an admission's signatures. Officials sign only the
// credential in it, so that a relay can check their order without it.
func (a *Admission) appendDeparture(text []byte) []byte {
	if a.Departure == nil {
		return text
	}
	return fmt.Appendf(text, "%s%s\n", departureKey, base64.StdEncoding.EncodeToString(a.Departure.Encode()))
}

// openAdmission is OpenOrder for an admission. Writing it back shows whether it names the departure's credential.
func openAdmission(m *federation.Manifest, text []byte) (*Order, error) {
	p := newDocumentParser(m, "order", text)
	office := p.orderHeading(federation.AdmissionLabel)
	a, signed := Admission{Credential: p.publicKey("credential")}, text
	if p.err != nil {
		return nil, p.err
	}
	if before, line, found := bytes.Cut(text, []byte("\n"+departureKey)); found {
		encoded, err := base64.StdEncoding.AppendDecode(nil, line)
		if err != nil {
			return nil, malformed("the departure: %v", err)
		}
		if a.Departure, err = OpenDeparture(m, encoded); err != nil {
			return nil, err
		}
		signed = text[:len(before)+1]
	}
	o, err := NewAdmission(m, office, a)
	if err != nil {
		return nil, err
	}
	if err := o.open(m, signed); err != nil {
		return nil, fmt.Errorf("order: %w", err)
	}
	if !bytes.Equal(o.Encode(), text) {
		return nil, malformed("the departure is not in canonical form")
	}
	return o, nil
}

// A Departure is an office's word that it has cancelled a credential for a move. The officials' order would
// not prove that, since they can sign one for a resident who has voted. Nothing undoes such a cancellation,
// only the office that it names takes it, and that office takes it once.
type Departure struct {
	From, To   int // offices, which are the same for a move between two places of a shared box
	Credential sig.PublicKey
	// Used are the referenda, in ascending order, in which the resident takes no vote along: those of this
	// office that the cancellation did not reach, and those of any departure by which the resident came here.
	Used []int

	Signatures []federation.ReplicaSignature // none until a majority has signed
}

// Body returns what the office's replicas sign.
func (d *Departure) Body() []byte {
	return wire.AppendList(append(wire.AppendU32([]byte{version}, d.To), d.Credential[:]...), d.Used, wire.AppendU32)
}

// Encode returns the departure with its signatures.
func (d *Departure) Encode() []byte {
	return federation.Statement{Office: d.From, Body: d.Body(), Signatures: d.Signatures}.Append(nil)
}

// OpenDeparture checks the form of what Encode made, and that a majority of its office has signed.
func OpenDeparture(m *federation.Manifest, encoded []byte) (*Departure, error) {
	s, err := parse("departure", encoded, federation.ReadStatement)
	if err != nil {
		return nil, err
	}
	if err := m.CheckMajority(PurposeDeparture, s, nil); err != nil {
		return nil, fmt.Errorf("departure: %w", err)
	}
	return parse("departure", s.Body, func(r *wire.Reader) *Departure {
		r.Version(version)
		d := &Departure{From: s.Office, To: r.U32(), Signatures: s.Signatures}
		r.Fill(d.Credential[:])
		d.Used = wire.ReadList(r, len(m.Referenda), (*wire.Reader).U32)
		if checkMove(m, d.From, d.To) != nil {
			r.Fail("it is not between two offices that take votes")
		}
		return d
	})
}

func checkMove(m *federation.Manifest, from, to int) error {
	if err := checkDesk(m, from); err != nil {
		return err
	}
	if from == to && len(m.Offices[from].Places) == 0 {
		return malformed("a resident who moves within one town keeps the letter")
	}
	return checkDesk(m, to)
}
