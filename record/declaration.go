package record

import (
	"fmt"
	"time"

	"referendum/federation"
	"referendum/sig"
)

const (
	declarationLabel               = "referendum failure v1"
	purposeDeclaration sig.Purpose = "failure"
)

// A Declaration is the word of a parent's officials that one of its children
// has failed, so that a referendum's total goes on without that child.
type Declaration struct {
	Document
	Referendum int
	Office     int // the office that failed
	Reason     string
}

// NewDeclaration returns a declaration that nobody has signed yet.
func NewDeclaration(m *federation.Manifest, referendum, office int, reason string) (*Declaration, error) {
	if err := checkHolds(m, office, referendum); err != nil {
		return nil, err
	}
	if office == m.Referenda[referendum].District {
		return nil, malformed("%s publishes the total of %s, so no office above it can record it as failed",
			m.Offices[office].ID, m.Referenda[referendum].ID)
	}
	body, err := appendReason(heading(m, declarationLabel, referendum, office), reason)
	if err != nil {
		return nil, err
	}
	document := Document{Signers: m.Offices[office].Parent, purpose: purposeDeclaration, body: body}
	return &Declaration{Document: document, Referendum: referendum, Office: office, Reason: reason}, nil
}

// TooEarly returns the refusal of a declaration whose office, or one beneath it, is open until some time.
func (d *Declaration) TooEarly(m *federation.Manifest, closes time.Time) error {
	referendum, by := &m.Referenda[d.Referendum], ""
	if closes.After(referendum.LastPoll()) {
		by = " by an extension at " + m.Offices[d.Office].ID
	}
	return fmt.Errorf("%s is open until %s%s, and no office is recorded as failed before then", referendum.ID, closes.Format(time.RFC3339), by)
}

// ParseDeclaration reads a declaration and checks the signatures that it has,
// however few they are.
func ParseDeclaration(m *federation.Manifest, text []byte) (*Declaration, error) {
	return readDeclaration(m, text, (*Document).TakeSignatures)
}

// OpenDeclaration is ParseDeclaration for one that must be complete.
func OpenDeclaration(m *federation.Manifest, text []byte) (*Declaration, error) {
	return readDeclaration(m, text, (*Document).open)
}

func readDeclaration(m *federation.Manifest, text []byte, signatures func(*Document, *federation.Manifest, []byte) error) (*Declaration, error) {
	p := newDocumentParser(m, "declaration", text)
	referendum, office := p.heading(declarationLabel)
	reason := p.key("reason").until("\n")
	if p.err != nil {
		return nil, p.err
	}
	d, err := NewDeclaration(m, referendum, office, reason)
	if err != nil {
		return nil, err
	}
	if err := signatures(&d.Document, m, text); err != nil {
		return nil, err
	}
	return d, nil
}

// SealDue returns until when an office that is running cannot be recorded as failed. It may have to wait for voters
// until the hard stop of its last poll, and has as long again to mix and count.
func SealDue(m *federation.Manifest, closes time.Time) time.Time {
	return closes.Add(2 * m.Mixing.Overtime)
}

// DeclarationLife is how long a replica keeps a declaration that has yet to reach its log. Officials who still mean it send it again.
const DeclarationLife = 10 * time.Second

// InOvertime says that the declaration's office is still at work.
func (d *Declaration) InOvertime(m *federation.Manifest) error {
	return fmt.Errorf("%s has not failed: it is running, and voters who began in time may be served there or beneath it "+
		"for %v after the closing time. It has as long again to count, once all polls of the district have closed. Wait for its seal", m.Offices[d.Office].ID, m.Mixing.Overtime)
}
