package unlinkability

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/shuffle"
	"referendum/sig"
)

// atOffice scores an analysis of the office's recording, in the defended vote and in a control.
func atOffice(t *testing.T, control *vote, analysis func(*vote) suspicion) {
	t.Helper()
	v := defended()
	expect(t, v.score(v.officeView().batches, analysis(v)), control.score(control.officeView().batches, analysis(control)))
}

func TestLeak1BallotFromTheAddressThatJoined(t *testing.T) {
	t.Run("in the clear", func(t *testing.T) {
		atOffice(t, withTokensNamed(), func(*vote) suspicion {
			return func(_ *batch, x ballot) func(member) float64 {
				return func(m member) float64 {
					return truth(slices.ContainsFunc(x.mentions, func(e world.Event) bool { return e.Address == m.address }))
				}
			}
		})
	})
	// The office holds every deposit by name, and is given each pad secret, as after
	// a jam. The control is the collusion that the design does not survive: the relay
	// hands over the run's mix key.
	t.Run("in a deposit", func(t *testing.T) {
		v := defended()
		o := v.officeView()
		opens := func(keys func(*run, member) []*sig.Exchange) score {
			inside := map[*shuffle.Answer][]byte{}
			for _, r := range o.runs {
				for _, m := range r.places {
					for _, key := range keys(r, m) {
						inside[m.Answer] = append(inside[m.Answer], m.openDeposit(key)...)
					}
				}
			}
			return v.score(o.batches, func(_ *batch, x ballot) func(member) float64 {
				return func(m member) float64 { return truth(bytes.Contains(inside[m.Answer], x.envelope[:])) }
			})
		}
		expect(t,
			opens(func(r *run, m member) []*sig.Exchange {
				var pad [32]byte
				copy(pad[:], m.openDeposit(v.runSecrets[r.key.Mix]))
				return []*sig.Exchange{&o.gateway, new(sig.NewExchange(pad))}
			}),
			opens(func(r *run, _ member) []*sig.Exchange { return []*sig.Exchange{v.runSecrets[r.key.Mix]} }))
	})
}

// No voter picks a relay, so what is left of this leak is a ballot that travels
// apart from its batch.
func TestLeak2NoBallotComesApartFromItsBatch(t *testing.T) {
	apart := func(v *vote) (n int) {
		for _, b := range v.officeView().batches {
			n += len(b.members) - len(b.ballots)
			for _, x := range b.ballots {
				n += int(truth(len(x.mentions) > 0))
			}
		}
		return n
	}
	usual, control := apart(defended()), apart(withTokensNamed())
	if t.Logf("defended: %d ballots; control: %d", usual, control); usual > 0 || control == 0 {
		t.Error("a ballot came apart, or none did without the defence")
	}
	if slices.ContainsFunc(defended().atRelays, func(e world.Event) bool { return e.Conn != 0 }) {
		t.Error("a voter connected to a relay")
	}
}

// byRank suspects the member whose rank by one key is nearest to the ballot's by another.
func byRank(ofMember func(member) int64, ofBallot func(ballot) int) suspicion {
	ranks := map[*batch]map[int]float64{}
	return func(b *batch, x ballot) func(member) float64 {
		if ranks[b] == nil {
			ranks[b] = map[int]float64{}
			for _, m := range b.members {
				ranks[b][m.Position] = fraction(b.members, m, ofMember)
			}
		}
		rank := fraction(b.ballots, x, ofBallot)
		return func(m member) float64 { return -math.Abs(ranks[b][m.Position] - rank) }
	}
}

func byPlace(m member) int64 { return int64(m.Position) }
func inReply(x ballot) int   { return x.order }

func TestLeak3Order(t *testing.T) {
	byRoundTrip := func(m member) int64 { return int64(m.roundTrip) }
	asTheyCame := withEnvelopesOrdered(func(m member) int64 { return int64(m.sent) })
	t.Run("round trips", func(t *testing.T) {
		atOffice(t, asTheyCame, func(*vote) suspicion { return byRank(byRoundTrip, inReply) })
	})
	t.Run("disk", func(t *testing.T) {
		atOffice(t, asTheyCame, func(v *vote) suspicion {
			offsets := v.diskOffsets()
			return byRank(byRoundTrip, func(x ballot) int { return offsets[x.Token] })
		})
	})
	// The ranks of all the others would drown a leak of just the slowest.
	t.Run("last ballots", func(t *testing.T) {
		atOffice(t, asTheyCame, func(*vote) suspicion {
			return func(b *batch, x ballot) func(member) float64 {
				if !b.late(x) {
					return nil
				}
				return func(m member) float64 { return float64(m.roundTrip) }
			}
		})
	})
	t.Run("places", func(t *testing.T) {
		atOffice(t, withEnvelopesOrdered(byPlace), func(*vote) suspicion { return byRank(byPlace, inReply) })
	})
}

// diskOffsets returns where each token, or the key of its envelope, first stands on a replica's disk.
func (v *vote) diskOffsets() map[sig.PublicKey]int {
	o, marks, offsets := v.officeView(), finder[sig.PublicKey]{}, map[sig.PublicKey]int{}
	for _, b := range o.batches {
		for _, x := range b.ballots {
			cipher := o.gateway.CipherOf(x.envelope[:])
			marks[mark(x.Token[:])], marks[mark(cipher[:])] = x.Token, x.Token
		}
	}
	for at, token := range marks.in(v.Offices[office][0].Disk.Bytes(disklog.LogFile)) {
		offsets[token] = cmp.Or(offsets[token], at)
	}
	return offsets
}

// late reports whether a ballot was seen after its batch was opened. In a batch that
// has none such, the last few of its envelopes are the only ones to suspect.
func (b *batch) late(x ballot) bool {
	const lastFew = 4
	if slices.ContainsFunc(b.ballots, func(x ballot) bool { return b.lastSeen(x) > b.opened }) {
		return b.lastSeen(x) > b.opened
	}
	return x.order >= len(b.ballots)-lastFew
}

// The office sees who leaves after the answer, since the others stay for their receipts.
func TestLeak4OneLeavesAndOneVotesLate(t *testing.T) {
	atOffice(t, withTokensNamed(), func(*vote) suspicion {
		return func(b *batch, x ballot) func(member) float64 {
			if !b.late(x) {
				return nil
			}
			return func(m member) float64 {
				hungUp := slices.ContainsFunc(m.hangUps, func(at time.Duration) bool { return m.sent <= at && at <= b.opened })
				return truth(hungUp) + truth(slices.Max(m.joins) > b.opened)
			}
		}
	})
}

// nearestContact suspects whoever called at the office nearest to when a ballot was last seen.
func nearestContact(b *batch, x ballot) func(member) float64 {
	return func(m member) float64 {
		least := time.Duration(math.MaxInt64)
		for _, at := range m.joins {
			least = min(least, (at - b.lastSeen(x)).Abs())
		}
		return -float64(least)
	}
}

func TestLeak5ReturningVoterAsksByName(t *testing.T) {
	atOffice(t, withTokensNamed(), func(*vote) suspicion {
		return func(b *batch, x ballot) func(member) float64 {
			if !b.late(x) {
				return nil
			}
			return nearestContact(b, x)
		}
	})
}

func TestLeak6TokenOfAFailedRunUsedAgain(t *testing.T) {
	find := func(v *vote) score {
		return v.score(v.officeView().issued(), func(_ *batch, x ballot) func(member) float64 {
			return func(m member) float64 { return truth(v.burnt[x.Token] == m.credential) }
		})
	}
	expect(t, find(defended()), find(withTokensReused()))
}

// An office that had seen a commitment could seat it again, beside one that cancels it.
func TestNoStakeAnswersTwice(t *testing.T) {
	again := func(v *vote) (n int) {
		seen := map[sig.Digest]bool{}
		for _, r := range v.officeView().runs {
			for _, m := range r.places {
				n, seen[m.commitment] = n+int(truth(seen[m.commitment])), true
			}
		}
		return n
	}
	if usual, control := again(defended()), again(withTokensReused()); usual > 0 || control == 0 {
		t.Errorf("%d commitments were shown again, and %d in the control", usual, control)
	}
}

func TestLeak9BatchTooSmall(t *testing.T) {
	floor := defended().Manifest.Mixing.Floor
	smallest := func(v *vote) int {
		least := math.MaxInt
		for _, b := range v.officeView().batches {
			least = min(least, len(b.ballots))
		}
		return least
	}
	t.Logf("the smallest batch of the large vote has %d", smallest(defended()))
	if smallest(defended()) < floor {
		t.Errorf("a token was hidden among fewer than %d", floor)
	}
	for how, plan := range map[string]func(*vote, int, *simulation.Plan){
		"a third of 36 never answer": func(_ *vote, i int, p *simulation.Plan) {
			if i < 12 {
				p.Dropout = 1
			}
		},
		"a third of 36 leave a question out": func(_ *vote, i int, p *simulation.Plan) {
			if i < 12 {
				delete(p.Choices, name)
			}
		},
	} {
		thin := setting{voters: 36, calm: true, steady: true, plan: plan}
		usual := smallest(hold(thin))
		thin.floor = federation.MinFloor
		control := smallest(hold(thin))
		if t.Logf("%s: the control has a batch of %d", how, control); usual < floor || control >= floor {
			t.Errorf("%s: the smallest batch has %d, and %d with a lower floor", how, usual, control)
		}
	}
}

func TestLogsNameNoTokenAndNoCredential(t *testing.T) {
	v := defended()
	var log strings.Builder
	for _, e := range slices.Concat(v.atOffice, v.atRelays) {
		if e.Kind == world.Logged {
			log.Write(e.Body)
		}
	}
	if log.Len() == 0 {
		t.Fatal("nothing was logged")
	}
	for token, credential := range v.owners {
		for _, key := range [][]byte{token[:12], credential[:12]} {
			for _, text := range []string{hex.EncodeToString(key), base64.StdEncoding.EncodeToString(key)} {
				if strings.Contains(log.String(), text) {
					t.Fatalf("a log line holds %s", text)
				}
			}
		}
	}
}
