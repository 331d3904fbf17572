package cheat

import (
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A Jammer stands between an honest client and its office. In every run it commits
// to a false vector and sends that, well signed. It is not safe for concurrent use.
type Jammer struct {
	Credential sig.PrivateKey
	junk       []byte // of the size of the run's vectors
}

// Incoming must see each frame from the office before the client does.
func (j *Jammer) Incoming(frame []byte) {
	if kind, body := protocol.Split(frame); kind == protocol.KindInvitation {
		header, _ := shuffle.InvitationHeader(body) // the client will refuse a bad one
		j.junk = make([]byte, len(header.Lanes)*(header.Size+1)*len(shuffle.Tag{}))
	}
}

// Outgoing returns what to send in place of a frame from the client.
func (j *Jammer) Outgoing(frame []byte) []byte {
	switch kind, body := protocol.Split(frame); kind {
	case protocol.KindCommit:
		commit := must.Get(shuffle.ParseCommit(body))
		commit.Bind(j.junk)
		return protocol.Frame(kind, commit.Sign(&j.Credential))
	case protocol.KindVector:
		vector := must.Get(shuffle.ParseVector(body))
		vector.Data = j.junk
		return protocol.Frame(kind, vector.Sign(&j.Credential))
	}
	return frame
}
