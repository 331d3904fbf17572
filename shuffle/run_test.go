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
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

func TestRunIssuesTheTokensOfThoseWhoStay(t *testing.T) {
	for _, c := range []struct {
		size               int
		noCommit, noVector []int
	}{
		{size: 20},
		{24, []int{0, 23}, []int{1, 12}},
		{25, []int{3}, []int{24}},
		{26, []int{13}, []int{0, 25}},
		{60, span(10, 4), span(14, 4)},
		{100, span(96, 4), span(0, 4)},
		{federation.MaxBatch, []int{5, 199}, []int{0, 100}},
	} {
		t.Run(fmt.Sprint(c.size), func(t *testing.T) { play(t, newBatch(c.size), c.noCommit, c.noVector) })
	}
}

func TestRandomDropoutsAtEveryStepNeedNoRerun(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := newBatch(30 + random.IntN(40))
		order, n := random.Perm(len(b.Seats)), len(b.Seats)/12 // 8% a step
		for _, place := range order[2*n : 3*n] {
			b.Seats[place].Cheat(cheat.SpoiltDeposit)
		}
		for _, s := range b.Seats {
			s.Choice, s.Wants = random.IntN(3), federation.Lanes(1+random.IntN(3))
		}
		play(t, b, order[:n], order[n:2*n], order[2*n:3*n]...)
	}
}

func TestEachLaneHasItsOwnMembersAndFloor(t *testing.T) {
	for name, c := range map[string]struct {
		first, second, noVector, issued []int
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
			for place, s := range b.Seats {
				s.Wants = 0
				for lane, places := range [][]int{c.first, c.second} {
					if slices.Contains(places, place) {
						s.Wants |= federation.Lane(lane)
					}
				}
			}
			if end := play(t, b, nil, c.noVector); !slices.Equal(end.Lanes, c.issued) {
				t.Fatalf("issued %v, want %v", end.Lanes, c.issued)
			}
		})
	}
}

func TestMemoChangesNoByte(t *testing.T) {
	shared := newBatch(30)
	config := shared.Config
	config.Memo = nil
	if !bytes.Equal(play(t, shared, []int{1}, []int{2}).Transcript, play(t, shuffletest.NewBatch(config), []int{1}, []int{2}).Transcript) {
		t.Fatal("the transcripts differ")
	}
}

func TestThinRunIsVoid(t *testing.T) {
	for name, c := range map[string]struct {
		size                       int
		noCommit, noVector, spoilt []int
	}{
		"below the floor at the commits":  {22, []int{0, 5, 10}, nil, nil},
		"below the floor at the vectors":  {22, []int{0, 5}, []int{10}, nil},
		"below the floor at the deposits": {22, []int{0}, []int{5}, []int{10}},
		"nine of twelve places gone":      {60, span(56, 4), span(0, 5), nil},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(c.size)
			for _, place := range c.spoilt {
				b.Seats[place].Cheat(cheat.SpoiltDeposit)
			}
			_, err := b.Play(c.noCommit, c.noVector)
			want(t, err, shuffle.ErrVoid)
			_, _, _, err = b.Run.Mixed(nil)
			want(t, err, shuffle.ErrOutOfTurn)
		})
	}
}

func TestFalseSignatureOnlyCostsItsSenderThePlace(t *testing.T) {
	b := newBatch(30)
	for place, kind := range map[int]protocol.Kind{3: protocol.KindCommit, 9: protocol.KindVector} {
		b.Seats[place].Rewrite = func(frame []byte) []byte {
			if protocol.Kind(frame[0]) == kind {
				frame[len(frame)-20] ^= 1
			}
			return frame
		}
	}
	play(t, b, nil, nil, 3, 9)
}

// If the relay took such a deposit, its opening would spoil the evidence of a jam.
func TestDepositThatMissesItsContentsOnlyCostsItsSenderThePlace(t *testing.T) {
	b := newBatch(30)
	rewrite(b.Seats[3], nil, func(v *shuffle.Vector) { v.Contents[0] ^= 1 })
	play(t, b, nil, nil, 3)
}

func TestRunRefusesMessagesOutOfPlace(t *testing.T) {
	b := newBatch(30)
	s, both := b.Seats[0], b.Roster.Lanes
	commit := must.Get(s.Commit(b.Roster.Encode(), both, s.Cast))
	_, err := s.Commit(b.Roster.Encode(), both, s.Cast)
	want(t, err, shuffle.ErrOutOfTurn)
	want(t, b.Run.AddCommit(1, commit), shuffle.ErrInvalid)
	want(t, b.Run.AddCommit(30, commit), shuffle.ErrOutOfTurn)
	want(t, newBatch(31).Run.AddCommit(0, commit), shuffle.ErrInvalid)
	check(t, b.Run.AddCommit(0, commit))
	want(t, b.Run.AddCommit(0, commit), shuffle.ErrOutOfTurn)
	check(t, b.Commit(0))

	vector := must.Get(s.Vector(b.List))
	want(t, b.Run.AddVector(1, both, vector), shuffle.ErrInvalid)
	want(t, b.Run.AddVector(0, federation.Lane(1), vector), shuffle.ErrInvalid)
	_, _, err = b.Run.Jammed(nil)
	want(t, err, shuffle.ErrOutOfTurn)
	check(t, b.Run.AddVector(0, both, vector))
	want(t, b.Run.AddVector(0, both, vector), shuffle.ErrOutOfTurn)
}

// Each place that is shed gives the relay one more escrow.
func TestOfficeShedsOnlyMembersAndOnlyOnce(t *testing.T) {
	b := newBatch(30)
	check(t, b.Commit())
	check(t, b.Vector(29))
	_, err := b.Run.Shed(shuffle.Without(shuffle.AllPlaces(30), span(0, 28)...))
	want(t, err, shuffle.ErrOutOfTurn)
	must.Get(b.Run.Shed(shuffle.Without(b.Run.Members(), span(1, 28)...)))
	_, err = b.Run.Shed(shuffle.Without(b.Run.Members(), span(2, 27)...))
	want(t, err, shuffle.ErrOutOfTurn)
}

// A relay has the tag of whoever it calls spoilt. It must not then get that ballot counted.
func TestOfficeRefusesTheSpareOfAnEarlierRequest(t *testing.T) {
	b := newBatch(30)
	check(t, b.Commit())
	check(t, b.Vector())
	earlier := must.Get(b.Mix())
	b.Request = must.Get(b.Run.Shed(shuffle.Without(b.Run.Members(), span(1, 29)...)))
	seeds := must.Get(b.Mix()).Mixed[:24*len(shuffle.Seed{})]
	_, _, _, err := b.Run.Mixed(slices.Concat(seeds, earlier.Mixed))
	want(t, err, shuffle.ErrInvalid)
}
