package shuffle_test

import (
	"errors"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/shuffle"
)

// noByteCanChange fails unless accept takes data, and refuses it cut short, made
// longer, or with one bit changed. It tries each byte of the first dense, which
// cover every kind of field, and a sample of the rest.
func noByteCanChange(t *testing.T, data []byte, dense int, accept func([]byte) error) {
	t.Helper()
	for at := range data {
		if at >= dense && at%61 != 0 {
			continue
		}
		changed := slices.Clone(data)
		if changed[at] ^= 1 << (at % 8); accept(changed) == nil {
			t.Fatalf("byte %d of %d changed unnoticed", at, len(data))
		}
	}
	if accept(data[:len(data)-1]) == nil || accept(append(slices.Clone(data), 0)) == nil {
		t.Fatal("the length changed unnoticed")
	}
	check(t, accept(data))
}

// In each run below, place 0 is missing, place 1 is absent, and place 2 is the first member.

func TestNoByteOfATranscriptCanChange(t *testing.T) {
	t.Parallel()
	transcript := play(t, newBatch(22, 1), []int{1}, []int{0}).Transcript
	noByteCanChange(t, transcript, 1400, func(b []byte) error {
		_, err := checkTranscript(b)
		return err
	})
	if _, err := shuffle.CheckTranscript(town().Manifest, 1, town().Rolls[0], transcript); err == nil {
		t.Fatal("accepted as another office's")
	}
	_, err := shuffle.CheckTranscript(town().Manifest, 0, town().Rolls[1], transcript)
	want(t, err, shuffle.ErrInvalid)
}

func TestNoByteOfEvidenceCanChange(t *testing.T) {
	t.Parallel()
	b := newBatch(22, 0)
	b.Seats[5].Cheat(shuffle.WrongVector)
	noByteCanChange(t, jam(t, b, []int{1}, []int{0}), 2500, func(b []byte) error {
		_, err := shuffle.Blame(town().Manifest, b)
		return err
	})
}

func TestNoByteOfASpareCanChange(t *testing.T) {
	t.Parallel()
	end := play(t, newBatch(22), []int{1}, []int{0})
	encoded := end.Spare.Append(nil)
	noByteCanChange(t, encoded, len(encoded), func(b []byte) error {
		spare, err := shuffle.ParseSpare(b)
		if err != nil {
			return err
		}
		return spare.Check(town().Manifest, 0, &end.Result)
	})
}

// Nobody signs the sum or the escrows of a request. A change to those is noticed as a jam.
func TestNoByteOfARequestToMixCanChange(t *testing.T) {
	t.Parallel()
	b := newBatch(22, 0)
	check(t, b.Commit(1))
	check(t, b.Vector(0))
	noByteCanChange(t, b.Request, 1700, func(request []byte) error {
		mix, err := shuffle.NewMix(town().Manifest, 0, request)
		if err == nil && must.Get(mix.Answer(b.Relay, b.Secrets, random())).Mixed == nil {
			return errors.New("not mixed")
		}
		return err
	})
}

func TestNoByteOfARosterOrAListCanChange(t *testing.T) {
	t.Parallel()
	b := newBatch(22)
	s, roster := b.Seats[3], b.Roster.Encode()
	noByteCanChange(t, roster, len(roster), func(invitation []byte) error {
		commit, err := s.Commit(invitation, s.Wants, s.Cast)
		if err != nil {
			return err
		}
		return b.Run.AddCommit(3, commit)
	})
	check(t, b.Commit(3))
	noByteCanChange(t, b.List, len(b.List), func(list []byte) error {
		_, err := s.Vector(list)
		return err
	})
}
