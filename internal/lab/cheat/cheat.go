// Package cheat turns an honest voter into a cheat by rewriting its frames. The
// simulator and the rehearsal use it for their jammers.
package cheat

import (
	"referendum/federation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// SpoiltDeposit is a way to cheat that no verdict names, since no deposit is ever
// opened in public: sending one that the relay cannot open.
const SpoiltDeposit shuffle.Offence = 255

// A Cheat stands between an honest client and its office, and makes what it sends
// corrupt but well signed. It serves one run at a time, and is not safe for
// concurrent use.
type Cheat struct {
	manifest   *federation.Manifest
	office     int
	credential sig.PrivateKey
	offence    shuffle.Offence
	junk       []byte // of the size of the run's vectors
}

// New returns a cheat who commits one offence in every run:
//
//   - WrongVector commits to junk and sends it, which jams every run.
//   - WrongSeed spoils the first seed that it gives, if a neighbour never commits.
//   - WrongEscrow commits junk for its escrow and withholds its vector, so that the escrow is needed.
//   - SpoiltDeposit sends junk for its deposit.
func New(m *federation.Manifest, office int, credential sig.PrivateKey, offence shuffle.Offence) *Cheat {
	return &Cheat{manifest: m, office: office, credential: credential, offence: offence}
}

// Incoming must see each frame from the office before the client does.
func (c *Cheat) Incoming(frame []byte) {
	kind, body := protocol.Split(frame)
	if kind != protocol.KindInvitation {
		return
	}
	if header, err := shuffle.InvitationHeader(body); err == nil {
		c.junk = make([]byte, header.VectorSize())
	}
}

// Outgoing returns what to send instead of a frame from the client, or nil to
// send nothing. It leaves alone whatever is not a commit or a vector.
func (c *Cheat) Outgoing(frame []byte) []byte {
	switch kind, body := protocol.Split(frame); kind {
	case protocol.KindCommit:
		if commit, err := shuffle.ParseCommit(body); err == nil {
			c.spoilCommit(commit)
			return protocol.Frame(kind, commit.Sign(&c.credential))
		}
	case protocol.KindVector:
		if c.offence == shuffle.WrongEscrow {
			return nil
		}
		sent, _ := protocol.ParseVector(body)
		if vector, err := shuffle.ParseVector(sent.Body); err == nil {
			c.spoilVector(vector)
			sent.Body = vector.Sign(c.manifest, c.office, &c.credential)
			return sent.Frame()
		}
	}
	return frame
}

func (c *Cheat) spoilCommit(commit *shuffle.Commit) {
	switch c.offence {
	case shuffle.WrongVector:
		commit.Bind(c.junk)
	case shuffle.WrongEscrow:
		commit.Escrow = shuffle.Escrow{}
	}
}

func (c *Cheat) spoilVector(vector *shuffle.Vector) {
	switch {
	case c.offence == shuffle.WrongVector:
		vector.Data = c.junk
	case c.offence == shuffle.WrongSeed && len(vector.Seeds) > 0:
		vector.Seeds[0][0] ^= 1
	case c.offence == SpoiltDeposit:
		vector.Deposit = make([]byte, len(vector.Deposit))
	}
}
