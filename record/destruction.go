package record

import (
	"fmt"
	"time"

	"referendum/federation"
	"referendum/sig"
)

const (
	destructionLabel               = "referendum destruction v1"
	purposeDestruction sig.Purpose = "destruction"
)

// A Destruction is the word of two officials that every copy of an office's secrets for one vote is gone.
// Anyone can check who gave that word. Nothing can prove that no copy was kept.
type Destruction struct {
	Document
	Office int
	Time   time.Time // in whole seconds
}

// NewDestruction returns a record that nobody has signed yet.
func NewDestruction(m *federation.Manifest, office int, at time.Time) *Destruction {
	at = at.UTC().Truncate(time.Second)
	body := fmt.Appendf(nil, "%s\nmanifest %x\noffice %s\ndestroyed %s\n", destructionLabel, m.Hash[:], m.Offices[office].ID, at.Format(time.RFC3339))
	return &Destruction{Document{Signers: m.OrderSigners(office), purpose: purposeDestruction, body: body}, office, at}
}

// ParseDestruction reads a record and checks the signatures that it has, however few they are.
func ParseDestruction(m *federation.Manifest, text []byte) (*Destruction, error) {
	p := newDocumentParser(m, "record of destruction", text)
	p.opening(destructionLabel)
	office, at := p.key("office").office(), p.key("destroyed").time()
	if p.err != nil {
		return nil, p.err
	}
	d := NewDestruction(m, office, at)
	if err := d.TakeSignatures(m, text); err != nil {
		return nil, err
	}
	return d, nil
}
