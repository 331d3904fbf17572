package crowd

import (
	"bytes"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/rehearsal/history"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
)

func TestATokenSentInTheClearIsFoundWithoutAReceipt(t *testing.T) {
	d := &device{visit: &visit{Crowd: &Crowd{clock: history.NewClock(time.Now())}}}
	l, ballot := newLife(t.Context(), d), record.Ballot{Token: sig.PublicKey{1, 2, 3}}
	l.report(voter.Progress{Stage: voter.Deposited, Ballot: &ballot})
	d.sent = append(d.sent, protocol.Frame(protocol.KindAnswer, ballot.Token[:]))
	if d.noteLeaks(); len(d.record.Events) != 2 || d.record.Events[1].What != history.Leaked {
		t.Errorf("the events are %+v", d.record.Events)
	}
}

func TestEachRefusalKeepsItsOwnSignedBytes(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	l := &life{device: &device{config: voter.Config{Manifest: f.Manifest}}}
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
