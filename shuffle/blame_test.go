package shuffle_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// alterVector makes a seat commit to and send what alter makes of its vector.
func alterVector(s *shuffletest.Seat, alter func(data []byte) []byte) {
	var data []byte
	s.Rewrite = func(frame []byte) []byte {
		kind, body := protocol.Split(frame)
		if kind == protocol.KindCommit {
			commit := must.Get(shuffle.ParseCommit(body))
			data = alter(s.Data())
			commit.Bind(data)
			return protocol.Frame(kind, commit.Sign(&s.Credential))
		}
		vector := must.Get(shuffle.ParseVector(body))
		vector.Data = data
		return protocol.Frame(kind, vector.Sign(&s.Credential))
	}
}

// dealJunk makes a seat deal junk that matches its hashes to some slots, and then vanish.
func dealJunk(s *shuffletest.Seat, slots ...int) {
	s.Rewrite = func(frame []byte) []byte {
		kind, body := protocol.Split(frame)
		if kind != protocol.KindCommit {
			return nil
		}
		commit := must.Get(shuffle.ParseCommit(body))
		for _, slot := range slots {
			commit.Shares[slot] = s.DealJunk(slot)
		}
		return protocol.Frame(kind, commit.Sign(&s.Credential))
	}
}

// checkVerdict fails unless evidence names exactly the cheats, and clears every
// other member that was not silent.
func checkVerdict(t *testing.T, b *shuffletest.Batch, evidence []byte, cheats map[int]shuffle.Offence, silent []int) {
	t.Helper()
	got, err := shuffle.Blame(town().Manifest, evidence)
	check(t, err)
	var expect shuffle.Verdict
	for place, join := range b.Roster.Joins {
		switch {
		case cheats[place] != 0:
			expect.Cheats = append(expect.Cheats, shuffle.Cheat{Credential: join.Credential, Offence: cheats[place]})
		case !b.Run.Members().Has(place):
		case slices.Contains(silent, place):
			expect.Silent = append(expect.Silent, join.Credential)
		default:
			expect.Cleared = append(expect.Cleared, join.Credential)
		}
	}
	if got.Run != b.Roster.Run || !slices.Equal(got.Cheats, expect.Cheats) ||
		!slices.Equal(got.Cleared, expect.Cleared) || !slices.Equal(got.Silent, expect.Silent) {
		t.Fatalf("%d cheats, %d cleared, %d silent; want %d, %d, %d, or others",
			len(got.Cheats), len(got.Cleared), len(got.Silent), len(expect.Cheats), len(expect.Cleared), len(expect.Silent))
	}
}

func TestBlameNamesEachKindOfCheat(t *testing.T) {
	const size, cheat, friend = 40, 20, 21
	only := func(o shuffle.Offence) map[int]shuffle.Offence { return map[int]shuffle.Offence{cheat: o} }
	// privatePad has two neighbours add a pad of their own, which cancels while both stay.
	privatePad := func(b *shuffletest.Batch) {
		for _, p := range [][2]int{{cheat, friend}, {friend, cheat}} {
			s := b.Seats[p[0]]
			alterVector(s, func(data []byte) []byte { return s.WithPad(data, shuffle.Seed{1}, p[1]) })
		}
	}
	for name, c := range map[string]struct {
		setUp            func(b *shuffletest.Batch)
		noVector, silent []int
		cheats           map[int]shuffle.Offence
	}{
		"wrong vector": {
			setUp:  func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongVector) },
			cheats: only(shuffle.WrongVector),
		},
		"one wrong bit in the last lane": {
			setUp: func(b *shuffletest.Batch) {
				alterVector(b.Seats[cheat], func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
			},
			cheats: only(shuffle.WrongVector),
		},
		"two tokens in one vector": {
			setUp: func(b *shuffletest.Batch) {
				s := b.Seats[cheat]
				second := shuffle.TagOf(b.Roster.Run, b.Lanes[0], sig.PublicKey{2})
				alterVector(s, func(data []byte) []byte { return s.Alter(data, []shuffle.Tag{second}, nil) })
			},
			cheats: only(shuffle.WrongVector),
		},
		"wrong seed": {
			setUp:  func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongSeed) },
			cheats: only(shuffle.WrongSeed),
		},
		"shares that miss their hashes": {
			setUp:  func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongShare) },
			cheats: only(shuffle.WrongShare),
		},
		"shares of nothing": {
			setUp:  func(b *shuffletest.Batch) { dealJunk(b.Seats[cheat], span(0, 24)...) },
			cheats: only(shuffle.WrongShare),
		},
		"one wrong share, returned by a friend who then stays silent": {
			setUp:  func(b *shuffletest.Batch) { dealJunk(b.Seats[cheat], 0) },
			silent: []int{cheat - 12},
			cheats: only(shuffle.WrongShare),
		},
		"wrong vector, then silence among eleven silent neighbours": {
			setUp:  func(b *shuffletest.Batch) { b.Seats[cheat].Cheat(shuffle.WrongVector) },
			silent: span(cheat, 12),
			cheats: only(shuffle.WrongVector),
		},
		"neighbours who both jam, then both stay silent": {
			setUp: func(b *shuffletest.Batch) {
				b.Seats[cheat].Cheat(shuffle.WrongVector)
				b.Seats[friend].Cheat(shuffle.WrongSeed)
			},
			silent: []int{cheat, friend},
			cheats: map[int]shuffle.Offence{cheat: shuffle.WrongVector, friend: shuffle.WrongSeed},
		},
		"neighbours with a private pad, of whom one vanishes and one stays silent": {
			setUp: privatePad, noVector: []int{friend}, silent: []int{cheat},
			cheats: only(shuffle.WrongVector),
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(size)
			c.setUp(b)
			// Honest voters drop out too: before committing, before their vector, and in blame.
			_, _, err := b.Play([]int{15}, append(c.noVector, 2))
			want(t, err, shuffle.ErrJammed)
			silent := append([]int{0, 39}, c.silent...)
			checkVerdict(t, b, must.Get(b.Open(silent...)), c.cheats, silent)

			// Those who are not cheats rerun with fresh keys, and finish.
			config := b.Config
			config.Seed, config.Voters = 1, nil
			for place, join := range b.Roster.Joins {
				if voter, _ := town().Rolls[0].Index(join.Credential); c.cheats[place] == 0 {
					config.Voters = append(config.Voters, voter)
				}
			}
			rerun := must.Get(shuffletest.NewBatch(config))
			transcript, _, err := rerun.Play(nil, nil)
			check(t, err)
			checkIssued(t, rerun, transcript)
		})
	}
}

func TestTwoTokensJamEvenAFullBatch(t *testing.T) {
	b := newBatch(20)
	s := b.Seats[0]
	alterVector(s, func(data []byte) []byte { return s.Alter(data, []shuffle.Tag{{15: 1}}, nil) })
	_, _, err := b.Play(nil, nil)
	want(t, err, shuffle.ErrJammed)
}

func TestWithheldSharesBlameNobody(t *testing.T) {
	b := newBatch(40)
	check(t, b.Commit())
	check(t, b.Vector(20))
	silent := shuffle.Neighbours(20, 40)[:13]
	check(t, b.Recover(silent...))
	_, _, err := b.Decode()
	want(t, err, shuffle.ErrJammed)
	checkVerdict(t, b, must.Get(b.Open(silent...)), nil, silent)
	if b.Run.Unopened() != len(silent) {
		t.Fatalf("%d unopened", b.Run.Unopened())
	}
}

func TestBlameNeverNamesAnHonestVoter(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		b := newBatch(30 + random.IntN(10))
		order := random.Perm(len(b.Seats))
		hostile := map[sig.PublicKey]bool{}
		for i, place := range order[:3] {
			offence := shuffle.WrongVector
			if i > 0 {
				offence = shuffle.Offence(1 + random.IntN(3))
			}
			b.Seats[place].Cheat(offence)
			hostile[b.Roster.Joins[place].Credential] = true
		}
		_, _, err := b.Play(order[3:5], order[5:7])
		want(t, err, shuffle.ErrJammed)
		// Any number stay silent, or have their openings left out by the office.
		silent := random.Perm(len(b.Seats))[:random.IntN(len(b.Seats))]
		verdict := must.Get(shuffle.Blame(town().Manifest, must.Get(b.Open(silent...))))
		for _, cheat := range verdict.Cheats {
			if !hostile[cheat.Credential] {
				t.Fatalf("seed %d: an honest voter is named for a %v", seed, cheat.Offence)
			}
		}
		if slices.Contains(verdict.Cleared, b.Roster.Joins[order[0]].Credential) {
			t.Fatalf("seed %d: a jammer is cleared", seed)
		}
	}
}

func TestAlteredEvidenceIsRefused(t *testing.T) {
	b := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(22), Lanes: []int{0}, Memo: memo}))
	dealJunk(b.Seats[5], span(0, 21)...)
	_, _, err := b.Play([]int{1}, nil)
	want(t, err, shuffle.ErrJammed)
	evidence := must.Get(b.Open(span(4, 18)...))
	// A sample of the whole, and more closely the openings and the spoilt shares at its end.
	for _, c := range []struct{ start, stride int }{{0, 101}, {len(evidence) - 540, 3}} {
		flips(evidence[c.start:], c.stride, func(at int, changed []byte) {
			if _, err := shuffle.Blame(town().Manifest, slices.Concat(evidence[:c.start], changed)); err == nil {
				t.Fatalf("byte %d changed unnoticed", c.start+at)
			}
		})
	}
}
