package protocol

import (
	"errors"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A Confirmation is two replicas' word that the leader has some joins. All else that a waiting
// voter hears could be its door's invention.
type Confirmation struct {
	Places []Place
}

// MaxPlaces is how many joins share one confirmation, and so its signatures.
const MaxPlaces = 32

// A Place is one join that the leader has.
type Place struct {
	Mark Mark
	// Held is at most how long the leader has had it, so an old confirmation cannot pass for a new one.
	Held time.Duration
}

// A Mark names a join to its own voter. It shows nobody else whose that is, since it covers the salt.
type Mark [8]byte

// MarkOf returns the mark of a join's request.
func MarkOf(m *federation.Manifest, request *federation.Request) Mark {
	digest := sig.Hash(m.Hash, "mark", request.Credential[:], wire.AppendU32(nil, int(request.Lanes)), request.Rest[:])
	return Mark(digest[:len(Mark{})])
}

// PurposeConfirmation is that of a confirmation's statement.
const PurposeConfirmation sig.Purpose = "confirmation"

// Body returns what the replicas sign.
func (c Confirmation) Body() []byte {
	return wire.AppendList(nil, c.Places, func(b []byte, p Place) []byte {
		return wire.AppendDuration(append(b, p.Mark[:]...), p.Held)
	})
}

// ParseConfirmation decodes what Body made.
func ParseConfirmation(body []byte) (c Confirmation, err error) {
	r := wire.NewReader(body)
	c.Places = wire.ReadList(r, MaxPlaces, func(r *wire.Reader) (p Place) {
		r.Fill(p.Mark[:])
		p.Held = r.Duration()
		return p
	})
	return c, r.Done()
}

// Confirmers returns how many of an office's replicas must sign a confirmation.
func Confirmers(office *federation.Office) int { return min(len(office.Replicas), 2) }

// CheckConfirmation decodes the body of a frame, and checks that enough of office's replicas signed it.
func CheckConfirmation(m *federation.Manifest, office int, signed []byte, memo *sig.Memo) (Confirmation, error) {
	r := wire.NewReader(signed)
	statement := federation.ReadStatement(r)
	if err := r.Done(); err != nil {
		return Confirmation{}, err
	}
	if statement.Office != office || len(statement.Signatures) < Confirmers(&m.Offices[office]) {
		return Confirmation{}, errors.New("a confirmation lacks the signatures of the office's replicas")
	}
	if err := m.CheckSigned(PurposeConfirmation, statement, memo); err != nil {
		return Confirmation{}, err
	}
	return ParseConfirmation(statement.Body)
}
