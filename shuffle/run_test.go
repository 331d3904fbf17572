package shuffle_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

func TestRunIssuesTheTokensOfThoseWhoStay(t *testing.T) {
	t.Parallel()
	largest := town().Manifest.Mixing.Largest
	for size, absent := range map[int][]int{
		20: nil, 24: {0, 1, 12, 23}, 25: {3, 24}, 26: {0, 13, 25}, 60: span(10, 8),
		100: slices.Concat(span(96, 4), span(0, 4)), largest - 1: {0, 5, largest - 2}, largest: nil,
	} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { play(t, newBatch(size), absent) })
	}
}

func TestRandomDropoutsNeedNoRerun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := newBatch(50 + random.IntN(20))
		order, n := random.Perm(len(b.Seats)), len(b.Seats)/12
		for _, position := range order[2*n : 3*n] {
			b.Seats[position].Cheat(cheat.SpoiltDeposit)
		}
		for _, s := range b.Seats {
			s.Choice, s.Wants = random.IntN(3), federation.Lanes(1+random.IntN(3))
		}
		play(t, b, order[:2*n], order[2*n:3*n]...)
	}
}

func TestEachLaneHasItsOwnMembersAndFloor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, second, absent, issued []int
	}{
		"two crowds that do not overlap": {span(0, 20), span(20, 20), nil, []int{0, 1}},
		"two that do":                    {span(0, 30), span(15, 25), nil, []int{0, 1}},
		"a lone voter in the first":      {span(7, 1), span(0, 40), nil, []int{1}},
		"nobody in the second":           {span(0, 40), nil, nil, []int{0}},
		"one dropout too many":           {span(0, 40), span(0, 20), []int{3}, []int{0}},
		"no lane with a floor":           {span(0, 20), span(20, 20), []int{3, 30}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(40)
			for position, s := range b.Seats {
				s.Wants = 0
				for lane, positions := range [][]int{c.first, c.second} {
					if slices.Contains(positions, position) {
						s.Wants |= federation.Lane(lane)
					}
				}
			}
			if c.issued == nil {
				want(t, b.Answer(c.absent...), shuffle.ErrVoid)
			} else if end := play(t, b, c.absent); !slices.Equal(end.Lanes, c.issued) {
				t.Fatalf("issued %v, want %v", end.Lanes, c.issued)
			}
		})
	}
}

func TestAVoterMayPromiseLanesThatTheRunLacks(t *testing.T) {
	b := newBatch(20, 1)
	for _, s := range b.Seats[:10] {
		s.Wants = 3
	}
	play(t, b, nil)
}

// The voters of a rehearsal commit in variable time, and all others in constant time.
func TestMemoChangesNoByte(t *testing.T) {
	shared := newBatch(22)
	config := shared.Config
	config.Memo = nil
	if !bytes.Equal(play(t, shared, []int{1}).Transcript, play(t, shuffletest.NewBatch(config), []int{1}).Transcript) {
		t.Fatal("the transcripts differ")
	}
}

func TestAStakeTakesAnotherEnvelopeUntilItIsPromised(t *testing.T) {
	b := newBatch(20)
	stake := stakeOf(b, 0)
	envelope := stake.Envelope()
	stake.Enclose(stakeOf(b, 1).Envelope())
	stake.Enclose(envelope)
	play(t, b, nil)
}

func TestThinRunIsVoid(t *testing.T) {
	for name, c := range map[string]struct {
		size           int
		absent, spoilt []int
	}{
		"below the floor at the answers":  {22, []int{0, 5, 10}, nil},
		"below the floor at the deposits": {22, []int{0, 5}, []int{10}},
		"nine of twelve positions gone":   {60, slices.Concat(span(56, 4), span(0, 5)), nil},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(c.size, 0)
			for _, position := range c.spoilt {
				b.Seats[position].Cheat(cheat.SpoiltDeposit)
			}
			_, err := b.Play(c.absent...)
			want(t, err, shuffle.ErrVoid)
			_, err = b.Run.Unpad(nil)
			want(t, err, shuffle.ErrOutOfTurn)
		})
	}
}

// If the relay took either deposit, its opening would spoil the evidence of a jam.
func TestFalseSignatureOrDepositOnlyCostsItsSenderThePlace(t *testing.T) {
	b := newBatch(30)
	b.Seats[3].Rewrite = func(frame []byte) []byte { frame[len(frame)-20] ^= 1; return frame }
	rewrite(b.Seats[9], func(a *shuffle.Answer) { a.Contents[0] ^= 1 })
	rewrite(b.Seats[15], func(a *shuffle.Answer) { redeposit(b, a, [32]byte{1}) })
	play(t, b, nil, 3, 9, 15)
}

func TestRunRefusesAnswersOutOfPlace(t *testing.T) {
	b, other := newBatch(30), newBatch(31)
	answer, both := answerOf(b, 0), other.Invite().Lanes
	want(t, b.Run.Add(1, both, answer), shuffle.ErrInvalid)
	want(t, b.Run.Add(30, both, answer), shuffle.ErrOutOfTurn)
	want(t, other.Run.Add(0, both, answer), shuffle.ErrInvalid)
	want(t, b.Run.Add(0, federation.Lane(1), answer), shuffle.ErrInvalid)
	for _, shorten := range []func(*shuffle.Answer){
		func(a *shuffle.Answer) { a.Vector = a.Vector[1:] }, func(a *shuffle.Answer) { a.Deposit = a.Deposit[1:] },
	} {
		a := must.Get(shuffle.ParseAnswer(answer))
		shorten(a)
		want(t, b.Run.Add(0, both, a.Sign(town().Manifest, 0, &b.Seats[0].Credential)), shuffle.ErrInvalid)
	}
	_, _, err := b.Run.Jammed(nil)
	want(t, err, shuffle.ErrOutOfTurn)
	check(t, b.Run.Add(0, both, answer))
	want(t, b.Run.Add(0, both, answer), shuffle.ErrOutOfTurn)
}

func TestOfficeShedsOnlyMembersAndOnlyOnce(t *testing.T) {
	b := newBatch(30, 0)
	check(t, b.Answer(29))
	_, err := b.Run.Shed(shuffle.Without(shuffle.AllPositions(30), span(0, 28)...))
	want(t, err, shuffle.ErrOutOfTurn)
	must.Get(b.Run.Shed(shuffle.Without(b.Run.Members(), span(1, 28)...)))
	_, err = b.Run.Shed(shuffle.Without(b.Run.Members(), span(2, 27)...))
	want(t, err, shuffle.ErrOutOfTurn)
}

func TestOfficeRefusesTheReplyToAnEarlierRequest(t *testing.T) {
	b := newBatch(30, 0)
	check(t, b.Answer())
	earlier := must.Get(b.Unpad())
	must.Get(b.Run.Shed(shuffle.Without(b.Run.Members(), span(1, 29)...)))
	_, err := b.Run.Unpad(earlier)
	want(t, err, shuffle.ErrJammed)
	_, err = b.Run.Mixed(must.Get(b.Secret.Envelopes(b.Relay, sig.Digest{})))
	want(t, err, shuffle.ErrOutOfTurn)
}
