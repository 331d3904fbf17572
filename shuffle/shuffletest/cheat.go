// Package shuffletest plays runs of the shuffle in memory, and turns an honest
// voter into a cheat by rewriting its frames. No server or client imports it.
package shuffletest

import (
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A Cheat stands between an honest client and its office, on the named leg, and
// makes what it sends corrupt but well signed. It serves one run at a time, and
// is not safe for concurrent use.
type Cheat struct {
	credential sig.PrivateKey
	offence    shuffle.Offence
	junk       []byte // of the size of the run's vectors
}

// NewCheat returns a cheat who commits one offence in every run:
//
//   - WrongVector commits to junk and sends it, which jams every run.
//   - WrongSeed spoils the first seed that it gives, if a neighbour never commits.
//   - WrongShare deals junk and withholds its vector, so that its key is needed.
func NewCheat(credential sig.PrivateKey, offence shuffle.Offence) *Cheat {
	return &Cheat{credential: credential, offence: offence}
}

// Incoming must see each frame from the office before the client does.
func (c *Cheat) Incoming(frame []byte) {
	kind, body := protocol.Split(frame)
	if kind != protocol.KindInvitation {
		return
	}
	if header, err := shuffle.InvitationHeader(body); err == nil {
		c.junk = make([]byte, len(header.Lanes)*(header.Size+1)*len(shuffle.Tag{}))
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
		if c.offence == shuffle.WrongShare {
			return nil
		}
		if vector, err := shuffle.ParseVector(body); err == nil {
			c.spoilVector(vector)
			return protocol.Frame(kind, vector.Sign(&c.credential))
		}
	}
	return frame
}

func (c *Cheat) spoilCommit(commit *shuffle.Commit) {
	switch c.offence {
	case shuffle.WrongVector:
		commit.Bind(c.junk)
	case shuffle.WrongShare:
		for slot := range commit.Shares {
			commit.Shares[slot].Sealed[8] ^= 1
		}
	}
}

func (c *Cheat) spoilVector(vector *shuffle.Vector) {
	switch {
	case c.offence == shuffle.WrongVector:
		vector.Data = c.junk
	case c.offence == shuffle.WrongSeed && len(vector.Seeds) > 0:
		vector.Seeds[0][0] ^= 1
	}
}
