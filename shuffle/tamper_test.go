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

// In each run below, position 0 is absent.

func TestNoByteOfATranscriptCanChange(t *testing.T) {
	t.Parallel()
	transcript := play(t, newBatch(22, 1), []int{0}).Transcript
	noByteCanChange(t, transcript, 700, func(b []byte) error {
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
	b := newBatch(21, 0)
	b.Seats[5].Cheat(shuffle.WrongVector)
	noByteCanChange(t, jam(t, b, 0), 1300, func(b []byte) error {
		_, err := shuffle.Blame(town().Manifest, b)
		return err
	})
}

// Nobody signs the pads. A change to them is noticed as a jam.
func TestNoByteOfARequestOrItsReplyCanChange(t *testing.T) {
	t.Parallel()
	b := newBatch(22, 0)
	check(t, b.Answer(0))
	noByteCanChange(t, b.Request, 1500, func(request []byte) error {
		mix, err := shuffle.NewMix(town().Manifest, 0, request)
		if err == nil && must.Get(mix.Reply(b.Secret.Clone())).Pads == nil {
			return errors.New("not mixed")
		}
		return err
	})
	pads := must.Get(b.Unpad())
	noByteCanChange(t, pads, 100, func(pads []byte) error {
		_, err := b.Run.Clone().Unpad(pads)
		return err
	})
	noByteCanChange(t, must.Get(b.Secret.Envelopes(b.Relay, must.Get(b.Run.Unpad(pads)))), 100, func(reply []byte) error {
		_, err := b.Run.Clone().Mixed(reply)
		return err
	})
}

func TestNoByteOfARosterOrAnAnswerCanChange(t *testing.T) {
	t.Parallel()
	b := newBatch(20, 0)
	s, roster := b.Seats[3], b.Invite().Encode()
	var answer []byte
	noByteCanChange(t, roster, len(roster), func(invitation []byte) (err error) {
		answer, _, err = s.Answer(invitation, s.Wants)
		return err
	})
	for position := range b.Seats {
		if position != 3 {
			check(t, b.Run.Add(position, s.Wants, answerOf(b, position)))
		}
	}
	noByteCanChange(t, answer, 150, func(answer []byte) error {
		run := b.Run.Clone()
		_ = run.Add(3, s.Wants, answer) // without it, the run is void
		_, err := run.Close()
		return err
	})
}
