package shuffle_test

import (
	"bytes"
	"testing"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/wire"
)

// same fails if something decoded from data encodes to other bytes.
func same(t *testing.T, data, encoded []byte) {
	t.Helper()
	if !bytes.Equal(data, encoded) {
		t.Fatal("a value has two encodings")
	}
}

func FuzzStoredFormats(f *testing.F) {
	b := newBatch(22)
	transcript, result, err := b.Play([]int{1}, []int{2})
	check(f, err)
	for _, seed := range [][]byte{
		transcript, b.Roster.Encode(), b.Roster.Joins[0].Encode(), b.Seats[0].Encode(),
		result.Polynomials[0].Append(nil), result.Members.Append(nil), b.Roster.Seating(),
	} {
		f.Add(seed)
	}
	m := town().Manifest
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := shuffle.ParseTranscript(data); err == nil {
			same(t, data, parsed.Encode())
			if _, err := parsed.Check(m, 0, town().Rolls[0]); err == nil {
				same(t, data, transcript)
			}
		}
		if roster, err := shuffle.ParseRoster(m, data); err == nil {
			same(t, data, roster.Encode())
		}
		if _, err := shuffle.CheckSeating(m, 0, b.Roster.Run, data); err == nil {
			same(t, data, b.Roster.Seating())
		}
		if join, err := shuffle.ParseJoin(data); err == nil {
			same(t, data, join.Encode())
		}
		if member, err := shuffle.RestoreMember(shuffle.MemberConfig{Manifest: m}, data); err == nil {
			same(t, data, member.Encode())
			_, _ = member.Shares(b.Status)
			_ = member.Issued(result.Members, result.Polynomials)
		}
		r := wire.NewReader(data)
		if p := shuffle.ReadPolynomial(r); r.Done() == nil {
			same(t, data, p.Append(nil))
		}
		r = wire.NewReader(data)
		if places := shuffle.ReadPlaces(r); r.Done() == nil {
			same(t, data, places.Append(nil))
		}
	})
}

func FuzzEvidence(f *testing.F) {
	b := newBatch(22)
	b.Seats[0].Cheat(shuffle.WrongVector)
	dealJunk(b.Seats[1], 0)
	_, _, err := b.Play(nil, nil)
	want(f, err, shuffle.ErrJammed)
	f.Add(must.Get(b.Open()))
	f.Fuzz(func(t *testing.T, data []byte) {
		verdict, _ := shuffle.Blame(town().Manifest, data)
		for _, cheat := range verdict.Cheats {
			if cheat.Credential != b.Roster.Joins[0].Credential && cheat.Credential != b.Roster.Joins[1].Credential {
				t.Fatal("an honest voter is named")
			}
		}
	})
}

// FuzzMessages gives a message to a member, the run and the relay at one step
// of a run. Whatever it was, the other members must still get their tokens.
func FuzzMessages(f *testing.F) {
	sample := newBatch(22)
	sample.Seats[0].Rewrite = func(frame []byte) []byte {
		f.Add(frame[1:], uint8(protocol.Kind(frame[0])-protocol.KindCommit)/2)
		return frame
	}
	check(f, sample.Commit())
	check(f, sample.Vector(1))
	recovery := must.Get(shuffle.NewRecovery(town().Manifest, 0, sample.Status))
	for _, s := range sample.Seats[2:] {
		must.Get(recovery.AddShares(must.Get(s.Shares(sample.Status))))
	}
	f.Add(sample.Seats[0].Invitation, uint8(0))
	f.Add(sample.Lists[0], uint8(1))
	for _, seed := range [][]byte{sample.Status, must.Get(sample.Seats[0].Shares(sample.Status)), recovery.Keys()[0], must.Get(sample.Seats[0].Opening())} {
		f.Add(seed, uint8(2))
	}
	f.Fuzz(func(t *testing.T, data []byte, step uint8) {
		b := newBatch(22)
		// Place 0 is the fuzzer's, so the run must finish with or without it.
		for i, play := range []func() error{
			func() error { return b.Commit(0) },
			func() error { b.Lists[0] = nil; return b.Vector(1) },
			func() error { return b.Recover(0) },
		} {
			if i == int(step%3) {
				offer(b, data)
			}
			check(t, play())
		}
		_, result, err := b.Decode()
		if check(t, err); !result.Polynomials[0].IsRoot(tagOf(b, 2, 0)) {
			t.Fatal("a token is lost")
		}
	})
}

func offer(b *shuffletest.Batch, data []byte) {
	s := b.Seats[0]
	_, _ = s.Commit(data, s.NewToken)
	_, _ = s.Commit(s.Invitation, s.NewToken)
	_, _ = s.Vector(data)
	_ = b.Run.AddCommit(0, data)
	_ = b.Run.AddVector(0, data)
	_ = b.Run.AddKey(data)
	_, _ = shuffle.NewRecovery(town().Manifest, 0, data)
	if recovery, err := shuffle.NewRecovery(town().Manifest, 0, b.Status); err == nil {
		_, _ = recovery.AddShares(data)
	}
}
