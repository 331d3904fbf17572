package shuffle_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

func TestBlameNamesEachKindOfCheat(t *testing.T) {
	t.Parallel()
	const size, cheat, friend = 30, 20, 21
	type setUp = func(b *shuffletest.Batch)
	flip := func(entry int) setUp {
		return func(b *shuffletest.Batch) {
			rewrite(b.Seats[cheat], func(a *shuffle.Answer) { a.Vector[(entry+1)*shuffle.EntrySize-1] ^= 1 })
		}
	}
	// add changes an entry of the cheat's slip before it commits.
	add := func(entry int, number []byte) setUp {
		return func(b *shuffletest.Batch) { stakeOf(b, cheat).AddToEntry(entry, number); stakeOf(b, cheat).Recommit() }
	}
	last := shuffle.PowersAt + town().Manifest.Mixing.Largest
	one, ones := append(make([]byte, 16), 1), bytes.Repeat([]byte{0xff}, 17)
	manyPs := append([]byte{0xff}, must.Get(hex.DecodeString("7ffffffffffffffffffffffffffffe01"))...) // 511 p
	for name, c := range map[string]struct {
		setUp   setUp
		absent  []int
		offence shuffle.Offence
	}{
		"junk":                            {setUp: func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongVector) }},
		"one wrong bit in the last power": {setUp: flip(last)},
		"one wrong bit in the checksum":   {setUp: flip(shuffle.PowersAt - 1)},
		"a wrong power, committed to":     {setUp: add(last, one)},
		"a wrong checksum, committed to":  {setUp: add(shuffle.ChecksumAt, ones)},
		"a power that overflows the sum":  {setUp: add(last, manyPs)},
		"a blind that overflows the sum":  {setUp: add(0, manyPs)},
		"two tokens in one slip": {setUp: func(b *shuffletest.Batch) {
			stakeOf(b, cheat).AddTags([]shuffle.Tag{{15: 2}}, nil)
			stakeOf(b, cheat).Recommit()
		}},
		"something in a lane that it has not joined": {setUp: func(b *shuffletest.Batch) {
			b.Seats[cheat].Wants = federation.Lane(1)
			flip(shuffle.PowersAt)(b)
		}},
		"other envelopes than those of its checksums": {setUp: func(b *shuffletest.Batch) {
			b.Join()
			pad := b.Seats[cheat].PadPair()
			rewrite(b.Seats[cheat], func(a *shuffle.Answer) { redeposit(b, a, pad.Secret, stakeOf(b, friend).Envelope()) })
		}},
		"a private pad with a neighbour who vanishes": {absent: []int{friend}, setUp: func(b *shuffletest.Batch) {
			rewrite(b.Seats[cheat], func(a *shuffle.Answer) { a.Vector = b.Run.WithPad(a.Vector, cheat, friend) })
		}},
		"another blind than it committed to": {offence: shuffle.WrongCommitment, setUp: flip(0)},
		"a commitment that is no point": {offence: shuffle.WrongCommitment, setUp: func(b *shuffletest.Batch) {
			stakeOf(b, cheat).SetCommitment(shuffle.Commitment{1})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(size)
			c.setUp(b)
			evidence := jam(t, b, append(c.absent, 2, 15)...)
			checkVerdict(t, b, evidence, map[int]shuffle.Offence{cheat: max(c.offence, shuffle.WrongVector)})
			if bytes.Contains(evidence, stakeOf(b, 0).Envelope()) {
				t.Fatal("the evidence shows an envelope")
			}
		})
	}
}

func TestTwoTokensJamEvenTheLargestBatch(t *testing.T) {
	t.Parallel()
	b := newBatch(town().Manifest.Mixing.Largest, 0)
	stakeOf(b, 0).AddTags([]shuffle.Tag{{15: 1}}, nil)
	stakeOf(b, 0).Recommit()
	checkVerdict(t, b, jam(t, b), map[int]shuffle.Offence{0: shuffle.WrongVector})
}

// A leader stops using a relay whose jam names nobody. So voters must not be able to cause one.
func TestEveryJamNamesACheatAndNoHonestVoter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		b := newBatch(30 + random.IntN(10))
		order := random.Perm(len(b.Seats))
		// Each spoils one bit anywhere in its vector.
		var cheats []sig.PublicKey
		for _, position := range order[:1+random.IntN(3)] {
			cheats = append(cheats, b.Seats[position].Credential.Public())
			rewrite(b.Seats[position], func(a *shuffle.Answer) { a.Vector[random.IntN(len(a.Vector))] ^= 1 << random.IntN(8) })
		}
		named := must.Get(shuffle.Blame(town().Manifest, jam(t, b, order[3:7]...))).Cheats
		if named == nil || slices.ContainsFunc(named, func(c shuffle.Cheat) bool { return !slices.Contains(cheats, c.Credential) }) {
			t.Fatalf("seed %d names %v", seed, named)
		}
	}
}

// Judge and relay take shortcuts to their agreements. They must give what the voters got, for any key.
func TestOddPadKeysJamNothingAndGetNoNeighbourNamed(t *testing.T) {
	// Of these, some are on the curve's twist and the rest have a part of small order.
	absent := []int{0, 4, 8, 12, 16, 24, 28, 32, 36}
	odd := func() *shuffletest.Batch {
		b := newBatch(40, 0)
		for i, position := range absent {
			b.Join().Offers[position].Pad = sig.ExchangeKey{byte(2 + i)}
		}
		b.Draft.Offers[36] = b.Draft.Offers[35]
		return b
	}
	play(t, odd(), absent)
	b := odd()
	b.Seats[20].Cheat(shuffle.WrongVector)
	checkVerdict(t, b, jam(t, b, absent...), map[int]shuffle.Offence{20: shuffle.WrongVector})
}

func TestFalsePadsNameNobody(t *testing.T) {
	b := newBatch(30)
	check(t, b.Answer(1))
	pads := must.Get(b.Unpad())
	pads[0] ^= 1
	_, err := b.Run.Unpad(pads)
	want(t, err, shuffle.ErrJammed)
	verdict, evidence, err := b.Run.Jammed(must.Get(b.Secret.Openings()))
	if checkVerdict(t, b, evidence, nil); err != nil || verdict.Cheats != nil {
		t.Fatal(verdict, err)
	}
}

func TestRelayCannotFrameAVoterWithAFalseOpening(t *testing.T) {
	b := newBatch(20, 0)
	b.Seats[0].Cheat(shuffle.WrongVector)
	check(t, b.Answer())
	honest := must.Get(b.Mix()).Jammed
	for _, fromEnd := range []int{1, 40} { // in the last member's envelope hash, and in its pad secret
		reply := slices.Clone(honest)
		reply[len(reply)-fromEnd] ^= 1
		if _, _, err := b.Run.Clone().Jammed(reply); err == nil {
			t.Fatal("the evidence stands")
		}
	}
}
