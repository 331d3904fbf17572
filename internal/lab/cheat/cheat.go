// Package cheat turns an honest voter into a cheat by rewriting its frames. The
// simulator and the rehearsal use it for their jammers.
package cheat

import (
	"slices"

	"referendum/federation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// SpoiltDeposit is a way to cheat that no verdict names, since no deposit is ever
// opened in public: sending one that the relay cannot open.
const SpoiltDeposit shuffle.Offence = 255

// A Cheat stands between an honest client and its office, and makes what it sends
// corrupt but well signed.
type Cheat struct {
	manifest   *federation.Manifest
	office     int
	credential sig.PrivateKey
	offence    shuffle.Offence
}

// New returns a cheat who commits one offence in every run:
//
//   - WrongVector sends junk for its vector, which jams the run.
//   - WrongCommitment changes one of its random entries, which jams it too.
//   - SpoiltDeposit sends junk for its deposit.
func New(m *federation.Manifest, office int, credential sig.PrivateKey, offence shuffle.Offence) *Cheat {
	return &Cheat{manifest: m, office: office, credential: credential, offence: offence}
}

// Outgoing returns what to send instead of a frame from the client. It leaves alone
// whatever is not an answer.
func (c *Cheat) Outgoing(frame []byte) []byte {
	kind, body := protocol.Split(frame)
	if kind != protocol.KindAnswer {
		return frame
	}
	sent, _ := protocol.ParseAnswer(body)
	answer, err := shuffle.ParseAnswer(sent.Body)
	if err != nil {
		return frame
	}
	switch c.offence {
	case SpoiltDeposit:
		answer.Deposit = make([]byte, len(answer.Deposit))
	case shuffle.WrongCommitment:
		answer.Vector = slices.Clone(answer.Vector)
		answer.Vector[8] ^= 1
	default:
		answer.Vector = make([]byte, len(answer.Vector))
	}
	sent.Body = answer.Sign(c.manifest, c.office, &c.credential)
	return sent.Frame()
}
