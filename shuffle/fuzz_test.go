package shuffle_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// same fails if something decoded from data encodes to other bytes.
func same(t *testing.T, data, encoded []byte) {
	t.Helper()
	if !bytes.Equal(data, encoded) {
		t.Fatal("a value has two encodings")
	}
}

// readsBack fails if read takes all of data, and its value encodes to other bytes.
func readsBack[T any](t *testing.T, data []byte, read func(*wire.Reader) T, write func(*T, []byte) []byte) {
	t.Helper()
	r := wire.NewReader(data)
	if value := read(r); r.Done() == nil {
		same(t, data, write(&value, nil))
	}
}

func FuzzFormats(f *testing.F) {
	b := newBatch(22, 0)
	answer, m, key := answerOf(b, 0), town().Manifest, b.Seats[0].Credential
	end, err := b.Play(0)
	check(f, err)
	for _, seed := range [][]byte{
		end.Transcript, b.Invite().Encode(), b.Draft.Key.Append(nil), b.Draft.Offers[0].Append(nil),
		end.Polynomials[0].Append(nil), end.Members.Append(nil), answer, must.Get(os.ReadFile("testdata/v2/dropouts.spare")),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := checkTranscript(data); err == nil {
			same(t, data, end.Transcript)
		}
		if spare, err := shuffle.ParseSpare(data); err == nil {
			same(t, data, spare.Append(nil))
		}
		_, _ = shuffle.InvitationHeader(data)
		if roster, err := shuffle.ParseRoster(m, data, nil); err == nil {
			same(t, data, roster.Encode())
		}
		// Signing again replaces the signature, which comes last.
		unsigned := func(b []byte) []byte { return b[:len(b)-len(sig.Signature{})] }
		if a, err := shuffle.ParseAnswer(data); err == nil {
			same(t, unsigned(data), unsigned(a.Sign(m, 0, &key)))
		}
		readsBack(t, data, shuffle.ReadPolynomial, (*shuffle.Polynomial).Append)
		readsBack(t, data, shuffle.ReadPositions, (*shuffle.Positions).Append)
		readsBack(t, data, shuffle.ReadRunKey, (*shuffle.RunKey).Append)
		readsBack(t, data, shuffle.ReadOffer, (*shuffle.Offer).Append)
	})
}

func FuzzEvidence(f *testing.F) {
	b := newBatch(22, 0)
	b.Seats[0].Cheat(shuffle.WrongVector)
	evidence := jam(f, b, 2)
	f.Add(evidence)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := shuffle.Blame(town().Manifest, data); err == nil {
			same(t, data, evidence)
		}
	})
}

func FuzzVersion1(f *testing.F) {
	transcripts, blames := storedFiles(f, "transcripts"), storedFiles(f, "blame")
	transcript, evidence := transcripts[len(transcripts)-1], blames[len(blames)-1]
	roll, cheats := must.Get(federation.ParseRoll(transcript.beside("roll"))), must.Get(shuffle.Blame(evidence.manifest, evidence.data)).Cheats
	f.Add(transcript.data)
	f.Add(evidence.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := shuffle.CheckTranscript(transcript.manifest, transcript.office, roll, data); err == nil {
			same(t, data, transcript.data)
		}
		verdict, _ := shuffle.Blame(evidence.manifest, data)
		if slices.ContainsFunc(verdict.Cheats, func(c shuffle.Cheat) bool { return !slices.Contains(cheats, c) }) {
			t.Fatal("an honest voter is named")
		}
	})
}

func FuzzVersion2(f *testing.F) {
	read := func(name string) []byte { return must.Get(os.ReadFile("testdata/v2/" + name)) }
	m, roll := must.Get(federation.ParseManifest(read("manifest"))), must.Get(federation.ParseRoll(read("roll")))
	transcript, evidence := read("dropouts.transcript"), read("wrong-seed.evidence")
	f.Add(transcript)
	f.Add(evidence)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := shuffle.CheckTranscript(m, 0, roll, data); err == nil {
			same(t, data, transcript)
		}
		if _, err := shuffle.Blame(m, data); err == nil {
			same(t, data, evidence)
		}
	})
}

// FuzzMessages gives a message to a member and to the run. Whatever it was, the other
// members must still get their tokens.
func FuzzMessages(f *testing.F) {
	sample := newBatch(22, 0)
	f.Add(answerOf(sample, 0))
	f.Add(sample.Invite().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		b := newBatch(22, 0)
		b.Invite()
		// Position 0 is the fuzzer's, so the run must finish with or without it.
		_, _, _ = b.Seats[0].Answer(data, 1)
		_ = b.Run.Add(0, 1, data)
		end, err := b.Play(0, 1)
		if check(t, err); !end.Polynomials[0].IsRoot(tagOf(b, 2)) {
			t.Fatal("a token is lost")
		}
	})
}

// FuzzMixing gives a message to the relay as a request, and to the office as each
// reply. The office must take nothing that the other replicas would refuse.
func FuzzMixing(f *testing.F) {
	sample, m := newBatch(22, 0), town().Manifest
	check(f, sample.Answer(1))
	secret, unpadding, jammed := sample.Secret.Clone(), sample.Run.Clone(), sample.Run.Clone()
	pads := must.Get(sample.Unpad())
	_, err := jammed.Unpad(make([]byte, len(pads)))
	want(f, err, shuffle.ErrJammed)
	sums := must.Get(sample.Run.Unpad(pads))
	f.Add(sample.Request)
	f.Add(pads)
	f.Add(must.Get(sample.Secret.Clone().Openings()))
	f.Add(must.Get(sample.Secret.Envelopes(sample.Relay, sums)))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = shuffle.RequestedKey(data)
		if mix, err := shuffle.NewMix(m, 0, data); err == nil {
			_, _ = mix.Reply(secret.Clone())
		}
		if other, err := unpadding.Clone().Unpad(data); err == nil && other != sums {
			t.Fatal("other sums stand")
		}
		if issue, err := sample.Run.Clone().Mixed(data); err == nil {
			must.Get(checkTranscript(issue.Transcript))
		}
		if verdict, _, _ := jammed.Clone().Jammed(data); verdict.Cheats != nil {
			t.Fatal("an honest voter is named")
		}
	})
}
