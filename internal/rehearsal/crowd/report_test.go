package crowd

import (
	"bytes"
	"testing"

	"referendum/federation/federationtest"
	"referendum/protocol"
	"referendum/voter"
)

func TestEachRefusalKeepsItsOwnSignedBytes(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	l := newLife(t.Context(), &device{config: voter.Config{Manifest: f.Manifest}})
	refusals := []protocol.Refusal{
		{Code: protocol.Overloaded}, // on a connection that the client had given up
		{Code: protocol.Closed, Referenda: []int{0}},
		{Code: protocol.Superseded},
	}
	for _, refusal := range refusals {
		l.overhear(protocol.KindRefusal, refusal.Sign(f.Signer(0, 0)))
	}
	for _, refusal := range refusals[1:] {
		if e := l.refusalEvent(voter.Progress{Err: refusal}); !bytes.Equal(e.Signed, refusal.Sign(f.Signer(0, 0))) {
			t.Errorf("%q was recorded with other bytes", e.Detail)
		}
	}
}
