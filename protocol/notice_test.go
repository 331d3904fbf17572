package protocol_test

import (
	"bytes"
	"testing"

	"referendum/federation/federationtest"
	"referendum/protocol"
	"referendum/record"
)

// Nothing passes for a notice or its answer but the very bytes that were signed.
func FuzzNotice(f *testing.F) {
	vote := federationtest.New(federationtest.Flat(2, 1))
	m, signer := vote.Manifest, vote.Signer(0, 1)
	signed := record.SignKeptOut(m, 0, new(vote.Credentials[0][0].Key()), 1)
	notice, answer := protocol.NoticeFrame(signed)[1:], protocol.Noted{Credential: signed.Credential, Recorded: 1}.Frame(signer)[1:]
	f.Add(notice)
	f.Add(answer)
	f.Fuzz(func(t *testing.T, body []byte) {
		k, err := protocol.ParseNotice(body)
		if passes := err == nil && len(record.SignedKeptOut(m, 0, []record.KeptOut{k})) == 1; passes != bytes.Equal(body, notice) {
			t.Errorf("it passes for the notice: %t", passes)
		}
		if _, _, err := protocol.CheckNoted(m, 0, body, nil); (err == nil) != bytes.Equal(body, answer) {
			t.Errorf("as the answer it gives %v", err)
		}
	})
}
