package shuffle_test

import (
	"bytes"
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
	heard, m := overhear(b.Seats[0]), town().Manifest
	end, err := b.Play([]int{1}, []int{2})
	check(f, err)
	seat, key := b.Seats[0].Seat(), b.Seats[0].Credential
	for _, seed := range [][]byte{
		end.Transcript, end.Spare.Append(nil), end.Spare.Cover.Append(nil), end.Spare.Mixed.Append(nil), b.Roster.Encode(), b.Roster.Keys.Append(nil),
		end.Polynomials[0].Append(nil), end.Members.Append(nil), seat.Append(nil), heard.commit.Sign(&key), heard.vector.Sign(m, 0, &key),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := checkTranscript(data); err == nil {
			same(t, data, end.Transcript)
		}
		if spare, err := shuffle.ParseSpare(data); err == nil {
			same(t, data, spare.Append(nil))
			_, _ = spare.Open(town().Manifest, 0, b.Key(spare))
		}
		_, _ = shuffle.InvitationHeader(data)
		if roster, err := shuffle.ParseRoster(m, data, nil); err == nil {
			same(t, data, roster.Encode())
		}
		// Signing again replaces the signature, which comes last.
		unsigned := func(b []byte) []byte { return b[:len(b)-len(sig.Signature{})] }
		if commit, err := shuffle.ParseCommit(data); err == nil {
			same(t, unsigned(data), unsigned(commit.Sign(&key)))
		}
		if vector, err := shuffle.ParseVector(data); err == nil {
			same(t, unsigned(data), unsigned(vector.Sign(m, 0, &key)))
		}
		readsBack(t, data, shuffle.ReadPolynomial, (*shuffle.Polynomial).Append)
		readsBack(t, data, shuffle.ReadPlaces, (*shuffle.Places).Append)
		readsBack(t, data, shuffle.ReadRunKeys, (*shuffle.RunKeys).Append)
		readsBack(t, data, shuffle.ReadMixed, (*shuffle.Mixed).Append)
		readsBack(t, data, shuffle.ReadCover, (*shuffle.Cover).Append)
		readsBack(t, data, shuffle.ReadSeat, (*shuffle.Seat).Append)
	})
}

func FuzzEvidence(f *testing.F) {
	b := newBatch(22, 0)
	b.Seats[0].Cheat(shuffle.WrongVector)
	b.Seats[1].Cheat(shuffle.WrongEscrow)
	evidence := jam(f, b, []int{2}, nil)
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

// FuzzMessages gives a message to a member and the run at one step. Whatever it
// was, the other members must still get their tokens.
func FuzzMessages(f *testing.F) {
	sample := newBatch(22, 0)
	heard, key := overhear(sample.Seats[0]), sample.Seats[0].Credential
	check(f, sample.Commit())
	check(f, sample.Vector(1))
	f.Add(sample.Roster.Encode(), false)
	f.Add(heard.commit.Sign(&key), false)
	f.Add(sample.List, true)
	f.Add(heard.vector.Sign(town().Manifest, 0, &key), true)
	f.Fuzz(func(t *testing.T, data []byte, second bool) {
		b := newBatch(22, 0)
		// Place 0 is the fuzzer's, so the run must finish with or without it.
		if s := b.Seats[0]; second {
			check(t, b.Commit())
			_, _ = s.Vector(data)
			_ = b.Run.AddVector(0, s.Wants, data)
		} else {
			_, _ = s.Commit(data, s.Wants, s.Cast)
			_ = b.Run.AddCommit(0, data)
			check(t, b.Commit(0))
		}
		check(t, b.Vector(0, 1))
		_, result, _, err := b.Run.Mixed(must.Get(b.Mix()).Mixed)
		if check(t, err); !result.Polynomials[0].IsRoot(tagOf(b, 2)) {
			t.Fatal("a token is lost")
		}
	})
}

// FuzzMixing gives a message to the relay as a request, and to the office as each
// answer. The office must take nothing that the other replicas would refuse.
func FuzzMixing(f *testing.F) {
	sample := newBatch(22, 0)
	check(f, sample.Commit(1))
	check(f, sample.Vector(2))
	f.Add(slices.Clone(sample.Request))
	f.Add(must.Get(sample.Mix()).Mixed)
	sample.Request[len(sample.Request)-1] ^= 1
	f.Add(must.Get(sample.Mix()).Jammed)
	m := town().Manifest
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = shuffle.RequestedKeys(data)
		if mix, err := shuffle.NewMix(m, 0, data); err == nil {
			_, _ = mix.Answer(sample.Relay, sample.Secrets, random())
		}
		if transcript, _, spare, err := sample.Run.Clone().Mixed(data); err == nil {
			check(t, spare.Check(m, 0, new(must.Get(checkTranscript(transcript)))))
		}
		if _, evidence, err := sample.Run.Clone().Jammed(data); err == nil {
			if verdict, _ := shuffle.Blame(m, evidence); verdict.Cheats != nil {
				t.Fatal("an honest voter is named")
			}
		}
	})
}
