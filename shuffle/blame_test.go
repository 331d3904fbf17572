package shuffle_test

import (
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
	const size, cheat, friend = 40, 20, 21
	only := func(o shuffle.Offence) map[int]shuffle.Offence { return map[int]shuffle.Offence{cheat: o} }
	flip := func(at int) func(b *shuffletest.Batch) {
		return func(b *shuffletest.Batch) {
			alterVector(b.Seats[cheat], func(data []byte) []byte { data[len(data)+at] ^= 1; return data })
		}
	}
	for name, c := range map[string]struct {
		setUp    func(b *shuffletest.Batch)
		noVector []int
		cheats   map[int]shuffle.Offence
	}{
		"wrong vector":                       {setUp: func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongVector) }, cheats: only(shuffle.WrongVector)},
		"wrong seed":                         {setUp: func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongSeed) }, cheats: only(shuffle.WrongSeed)},
		"wrong escrow":                       {setUp: func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongEscrow) }, cheats: only(shuffle.WrongEscrow)},
		"one wrong bit in the last power":    {setUp: flip(-1 - shuffle.ChecksumSize), cheats: only(shuffle.WrongVector)},
		"one wrong bit in the last checksum": {setUp: flip(-1), cheats: only(shuffle.WrongVector)},
		"two tokens in one vector": {
			setUp: func(b *shuffletest.Batch) {
				alterVector(b.Seats[cheat], func(data []byte) []byte { return b.Roster.Alter(data, []shuffle.Tag{{15: 2}}, nil) })
			},
			cheats: only(shuffle.WrongVector),
		},
		"a token in a lane that it has not signed for": {
			setUp: func(b *shuffletest.Batch) {
				b.Seats[cheat].Wants = federation.Lane(1)
				alterVector(b.Seats[cheat], func(data []byte) []byte { return b.Roster.Alter(data, []shuffle.Tag{{15: 2}}, nil) })
			},
			cheats: only(shuffle.WrongVector),
		},
		"other envelopes than those of its checksums": {
			setUp: func(b *shuffletest.Batch) {
				rewrite(b.Seats[cheat], nil, func(v *shuffle.Vector) {
					b.Roster.Redeposit(v, sig.NewSealer(random(), b.Roster.Keys.Mix), junk(2))
				})
			},
			cheats: only(shuffle.WrongVector),
		},
		"neighbours who all jam": {
			setUp: func(b *shuffletest.Batch) {
				b.Seats[cheat-1].Cheat(shuffle.WrongEscrow)
				b.Seats[cheat].Cheat(shuffle.WrongVector)
				b.Seats[friend].Cheat(shuffle.WrongSeed)
			},
			cheats: map[int]shuffle.Offence{cheat - 1: shuffle.WrongEscrow, cheat: shuffle.WrongVector, friend: shuffle.WrongSeed},
		},
		"an escrow that opens, to another secret": {
			setUp: func(b *shuffletest.Batch) {
				rewrite(b.Seats[cheat], func(c *shuffle.Commit) {
					c.Escrow = b.Roster.SealEscrow(sig.NewSealer(random(), b.Roster.Keys.Escrow), cheat, b.Seats[cheat].Credential.Public(), [32]byte{1})
				}, nil)
			},
			noVector: []int{cheat},
			cheats:   only(shuffle.WrongEscrow),
		},
		"a wrong vector behind a wrong escrow": {
			setUp: func(b *shuffletest.Batch) {
				junk := make([]byte, b.Roster.VectorSize())
				rewrite(b.Seats[cheat], func(c *shuffle.Commit) { c.Bind(junk); c.Escrow[40] ^= 1 }, func(v *shuffle.Vector) { v.Data = junk })
			},
			cheats: only(shuffle.WrongEscrow),
		},
		"neighbours with a private pad, of whom one vanishes": {
			setUp: func(b *shuffletest.Batch) {
				for _, p := range [][2]int{{cheat, friend}, {friend, cheat}} {
					alterVector(b.Seats[p[0]], func(data []byte) []byte { return b.Roster.WithPad(data, shuffle.Seed{1}, p[0], p[1]) })
				}
			},
			noVector: []int{friend},
			cheats:   only(shuffle.WrongVector),
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(size)
			c.setUp(b)
			// Honest voters drop out too, at each step.
			checkVerdict(t, b, jam(t, b, []int{15}, append(c.noVector, 2)), c.cheats)

			// Those who are not cheats rerun with fresh keys, and finish.
			config := b.Config
			config.Voters = slices.DeleteFunc(shuffletest.First(size), func(place int) bool { return c.cheats[place] != 0 })
			play(t, shuffletest.NewBatch(config), nil, nil)
		})
	}
}

func TestTwoTokensJamEvenAFullBatch(t *testing.T) {
	b := newBatch(20)
	alterVector(b.Seats[0], func(data []byte) []byte { return b.Roster.Alter(data, []shuffle.Tag{{15: 1}}, nil) })
	checkVerdict(t, b, jam(t, b, nil, nil), map[int]shuffle.Offence{0: shuffle.WrongVector})
}

// A leader stops using a relay whose jam names nobody. So voters must not be able to cause one.
func TestEveryJamNamesACheatAndNoHonestVoter(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		b := newBatch(30 + random.IntN(10))
		order := random.Perm(len(b.Seats))
		// The first spoils one byte anywhere in its vector, and the others cheat in any way.
		alterVector(b.Seats[order[0]], func(data []byte) []byte { data[random.IntN(len(data))] ^= 1 << random.IntN(8); return data })
		cheats := map[int]shuffle.Offence{order[0]: shuffle.WrongVector}
		for _, place := range order[1 : 1+random.IntN(3)] {
			cheats[place] = shuffle.WrongSeed + shuffle.Offence(random.IntN(3))
			b.Seats[place].Cheat(cheats[place])
		}
		evidence := jam(t, b, order[3:5], order[5:7])
		for place, offence := range cheats {
			if offence == shuffle.WrongSeed && !neighbour(place, order[3], len(order)) && !neighbour(place, order[4], len(order)) {
				delete(cheats, place) // it had no seed to give
			}
		}
		checkVerdict(t, b, evidence, cheats)
	}
}

func neighbour(a, b, size int) bool { return min((a-b+size)%size, (b-a+size)%size) <= 12 }

// The judge takes shortcuts to its agreements. They must give what the voters got, for any key.
func TestOddPadKeysGetNoNeighbourNamed(t *testing.T) {
	b := newBatch(40)
	// Of these, some are on the curve's twist and the rest have a part of small order.
	odd, absent := map[int]sig.ExchangeKey{}, []int{0, 4, 8, 12, 16, 24, 28, 32}
	for i, place := range absent {
		odd[place] = sig.ExchangeKey{byte(2 + i)}
	}
	odd[36] = b.Roster.Pads[35]
	reseat(b, odd)
	b.Seats[20].Cheat(shuffle.WrongVector)
	checkVerdict(t, b, jam(t, b, append(absent, 36), nil), map[int]shuffle.Offence{20: shuffle.WrongVector})
}

func TestFalseSumGetsTheEscrowKeyAndNamesNobody(t *testing.T) {
	b := newBatch(30)
	check(t, b.Commit(1))
	check(t, b.Vector(2))
	b.Request[len(b.Request)-1] ^= 1
	answer := must.Get(b.Mix())
	secret, evidence, err := b.Run.Jammed(answer.Jammed)
	check(t, err)
	if seat := b.Seats[0].Seat(); answer.Mixed != nil || !seat.Jammed(secret) || seat.Jammed(b.Secrets.MixPair().Secret) {
		t.Fatal("the answer is not the escrow key's secret alone")
	}
	checkVerdict(t, b, evidence, nil)
}

func TestRelayCannotFrameAVoterWithAFalseOpening(t *testing.T) {
	b := newBatch(20)
	b.Seats[0].Cheat(shuffle.WrongVector)
	check(t, b.Commit())
	check(t, b.Vector())
	answer := must.Get(b.Mix()).Jammed
	answer[len(answer)-1] ^= 1 // in the last member's last envelope hash
	_, evidence, err := b.Run.Jammed(answer)
	check(t, err)
	if _, err := shuffle.Blame(town().Manifest, evidence); err == nil {
		t.Fatal("the evidence stands")
	}
}
