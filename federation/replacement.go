package federation

import (
	"crypto/sha256"
	"fmt"

	"referendum/sig"
	"referendum/wire"
)

// This file has as much of the officials' orders as a relay must know. Package record has the rest.

const (
	// PurposeOrder labels the officials' signatures on an order.
	PurposeOrder sig.Purpose = "order"
	// CancellationLabel is the first line of an order that cancels a credential.
	CancellationLabel = "referendum cancellation v1"
	// AdmissionLabel is the first line of an order that adds a resident.
	AdmissionLabel = "referendum admission v1"
	// CauseLost is the one cause for which a cancelled credential is replaced.
	CauseLost = "lost"
)

// An OfficialSignature is one official's signature of a document.
type OfficialSignature struct {
	Official  int // the seat: a position in the manifest's list
	Signature sig.Signature
}

// OrderSigners returns the office whose officials sign the orders to an office: its own.
// The manifest need not name any for a municipal office, and then its parent's stand in.
func (m *Manifest) OrderSigners(office int) int {
	if o := &m.Offices[office]; len(o.Officials) < OfficialsQuorum {
		return o.Parent
	}
	return office
}

// CancellationText returns what officials sign to cancel a credential.
func (m *Manifest) CancellationText(office int, credential sig.PublicKey, cause string, replacement sig.PublicKey) []byte {
	text := fmt.Appendf(nil, "%s\nmanifest %x\noffice %s\ncredential %x\ncause %s\n",
		CancellationLabel, m.Hash[:], m.Offices[office].ID, credential[:], cause)
	if cause == CauseLost {
		text = fmt.Appendf(text, "replacement %x\n", replacement[:])
	}
	return text
}

// AdmissionText returns what officials sign to issue a credential of the reserve to one who is not on the roll.
// The former credential is that of the office which the resident has left. A newcomer has [NoFormer].
func (m *Manifest) AdmissionText(office int, credential, formerly sig.PublicKey) []byte {
	text := fmt.Appendf(nil, "%s\nmanifest %x\noffice %s\ncredential %x\n", AdmissionLabel, m.Hash[:], m.Offices[office].ID, credential[:])
	if formerly != NoFormer(credential) {
		text = fmt.Appendf(text, "formerly %x\n", formerly[:])
	}
	return text
}

// NoFormer stands for the former credential of a newcomer. Relays and holders take each
// former credential as spent beside the new one, so it must differ from all others.
func NoFormer(credential sig.PublicKey) sig.PublicKey {
	return sha256.Sum256(append([]byte("referendum newcomer\n"), credential[:]...))
}

// A Replacement proves that officials have issued a credential of the reserve. It is their
// order, less what its reader knows.
type Replacement struct {
	Lost       sig.PublicKey                      // or the former credential of an admission
	Signatures [OfficialsQuorum]OfficialSignature // by ascending official
	Board      []byte                             // that of the signers, unless it is the manifest's
}

// hasBoard is added to the first seat of a replacement that ends with a board.
const hasBoard = 0x80

// Append appends the replacement.
func (r *Replacement) Append(b []byte) []byte {
	b = appendKey(b, r.Lost)
	firstSeat := len(b)
	for _, s := range r.Signatures {
		b = appendOfficialSignature(b, s)
	}
	if len(r.Board) == 0 {
		return b
	}
	b[firstSeat] |= hasBoard
	return wire.AppendBytes(b, r.Board)
}

// ReadReplacement reads what Append wrote.
func ReadReplacement(in *wire.Reader) Replacement {
	r := Replacement{Lost: readKey(in)}
	for i := range r.Signatures {
		r.Signatures[i] = readOfficialSignature(in)
	}
	if r.Signatures[0].Official&hasBoard == 0 {
		return r
	}
	r.Signatures[0].Official &^= hasBoard
	r.Board = in.Bytes(MaxBoardBytes)
	if len(r.Board) == 0 {
		in.Fail("a replacement lacks its board")
	}
	return r
}

// Issues reports whether the replacement issues a credential at an office.
func (r *Replacement) Issues(m *Manifest, office int, credential sig.PublicKey) bool {
	board := m.FirstBoard(m.OrderSigners(office))
	if len(r.Board) > 0 {
		var err error
		if board, err = m.OpenBoardOf(board.Office, r.Board); err != nil {
			return false
		}
	}
	signs := func(text []byte) bool {
		return signedBySeats(board.Keys, sig.Hash(m.Hash, PurposeOrder, text), r.Signatures[:])
	}
	return signs(m.CancellationText(office, r.Lost, CauseLost, credential)) || signs(m.AdmissionText(office, credential, r.Lost))
}
