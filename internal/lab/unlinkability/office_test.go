package unlinkability

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
)

// defendedOffice is read before any test adds proof queries to the recording.
var defendedOffice = sync.OnceValue(func() *officeView { return defended().officeView() })

// atOffice scores an analysis of the office's recording, in the defended vote and in a control.
func atOffice(t *testing.T, control *vote, analysis func(*vote) suspicion) {
	t.Helper()
	v, batches := defended(), defendedOffice().batches
	suspect := analysis(v)
	expect(t, v.score(batches, suspect), control.score(control.officeView().batches, analysis(control)))
	t.Logf("where the relay did not fail: %v", v.score(slices.DeleteFunc(slices.Clone(batches), v.relayFailed), suspect))
	failed := v.score(slices.DeleteFunc(slices.Clone(batches), func(b *batch) bool { return !v.relayFailed(b) }), suspect)
	if t.Logf("where it failed: %v", failed); failed.beatsGuessing() {
		t.Error("the analysis beats guessing where a relay failed")
	}
}

func TestLeak1BallotFromTheAddressThatJoined(t *testing.T) {
	atOffice(t, withoutRelay(), func(*vote) suspicion {
		return func(_ *batch, x ballot) func(member) float64 {
			tag := x.Tag()
			return func(m member) float64 {
				direct := slices.ContainsFunc(x.arrivals, func(a arrival) bool { return a.address == m.address })
				return truth(direct || bytes.Contains(m.said, x.Token[:]) || bytes.Contains(m.said, tag[:]))
			}
		}
	})
}

// slowness ranks a batch's members by round trip, from 0 to 1.
func slowness(b *batch) map[int]float64 {
	ranks := map[int]float64{}
	for _, m := range b.members {
		ranks[m.place] = fraction(b.members, m, func(m member) time.Duration { return m.roundTrip })
	}
	return ranks
}

// bySlowness suspects the member whose rank by round trip is nearest to the ballot's rank by key.
func bySlowness(key func(*batch, ballot) int) suspicion {
	ranks := map[*batch]map[int]float64{}
	return func(b *batch, x ballot) func(member) float64 {
		if ranks[b] == nil {
			ranks[b] = slowness(b)
		}
		rank := fraction(b.ballots, x, func(x ballot) int { return key(b, x) })
		return func(m member) float64 { return -math.Abs(ranks[b][m.place] - rank) }
	}
}

func TestLeak2ChoiceOfRelay(t *testing.T) {
	atOffice(t, withNearestRelay(), func(v *vote) suspicion {
		orders := map[shuffle.RunID]map[int]int{}
		return bySlowness(func(b *batch, x ballot) int {
			if orders[b.run] == nil {
				orders[b.run] = map[int]int{}
				for i, relay := range v.Manifest.RelayOrder(office, b.run) {
					orders[b.run][relay.Replica] = i
				}
			}
			return orders[b.run][x.last().relay.Replica]
		})
	})
}

func TestLeak3OrderOfRoundTrips(t *testing.T) {
	control := withoutDeposits()
	for _, b := range control.officeView().batches {
		if len(b.members) < defended().Manifest.Mixing.Floor {
			t.Errorf("the control has a batch of %d, which is a leak of its own", len(b.members))
		}
	}
	t.Run("messages", func(t *testing.T) {
		atOffice(t, control, func(*vote) suspicion { return bySlowness(func(_ *batch, x ballot) int { return x.order }) })
	})
	t.Run("disk", func(t *testing.T) {
		atOffice(t, control, func(v *vote) suspicion {
			offsets := v.diskOffsets()
			return bySlowness(func(_ *batch, x ballot) int { return offsets[x.Token] })
		})
	})
	// The ranks of all the others would drown a leak of just the slowest.
	t.Run("last ballots", func(t *testing.T) {
		atOffice(t, control, func(*vote) suspicion {
			return func(b *batch, x ballot) func(member) float64 {
				prompt, _ := slices.BinarySearchFunc(b.ballots, b.ballots[0].at+time.Second, func(x ballot, at time.Duration) int { return int(x.at - at) })
				if i := b.index[x.Token]; i < prompt-2*lastFew || i >= prompt {
					return nil
				}
				return func(m member) float64 { return float64(m.roundTrip) }
			}
		})
	})
}

// diskOffsets returns where each token first stands on a replica's disk.
func (v *vote) diskOffsets() map[[32]byte]int {
	offsets, prefixes := map[[32]byte]int{}, map[[4]byte]bool{}
	for token := range v.owners {
		prefixes[[4]byte(token[:])] = true
	}
	for _, file := range v.Offices[office][0].Disk.Image() {
		for at := range len(file) - 31 {
			if token := file[at:]; prefixes[[4]byte(token)] && offsets[[32]byte(token)] == 0 {
				offsets[[32]byte(token)] = at
			}
		}
	}
	return offsets
}

// askedFor returns the members who were asked for shares of a missing place's key.
func askedFor(b *batch, missing int) []member {
	return slices.DeleteFunc(slices.Clone(b.members), func(m member) bool {
		apart := max(m.place-missing, missing-m.place)
		return min(apart, b.size-apart) > 12
	})
}

// ofLateBallots suspects the same members of each of a batch's late ballots.
func ofLateBallots(absence func(*batch) map[int]float64) suspicion {
	return func(b *batch, x ballot) func(member) float64 {
		if !b.late(x) {
			return nil
		}
		absent := absence(b)
		return func(m member) float64 { return absent[m.place] }
	}
}

// withheldShares suspects those who were asked for shares, and were not seen to return them.
func withheldShares(b *batch) map[int]float64 {
	absent := map[int]float64{}
	for missing := range b.keys {
		for _, m := range askedFor(b, missing) {
			absent[m.place] = 1 - 2*truth(b.helpers[m.place])
		}
	}
	return absent
}

// hungUp suspects those who had most connections end between their vector and the spare.
func hungUp(b *batch) map[int]float64 {
	absent := map[int]float64{}
	for _, m := range b.members {
		for _, at := range m.hangUps {
			absent[m.place] += truth(m.vector <= at && at <= b.packed)
		}
	}
	return absent
}

func TestLeak4OneVanishesAndOneVotesLate(t *testing.T) {
	t.Run("who hung up", func(t *testing.T) {
		atOffice(t, withListeners(), func(*vote) suspicion { return ofLateBallots(hungUp) })
	})
	t.Run("who returned shares", func(t *testing.T) {
		atOffice(t, withSharesPassedOn(), func(*vote) suspicion { return ofLateBallots(withheldShares) })
	})
	t.Run("when keys came", func(t *testing.T) {
		atOffice(t, withKeysAtOnce(), func(*vote) suspicion { return ofLateBallots(keyDelays) })
	})
	// No ballot comes late, so those analyses would fail even if the office knew who had
	// left. A later proof query could still be matched with that, so the rest check it directly.
	alike := func(t *testing.T, control *vote, absence func(*batch) map[int]float64) {
		t.Helper()
		expect(t, defended().findLeavers(defendedOffice().batches, absence), control.findLeavers(control.officeView().batches, absence))
	}
	t.Run("hang-ups hide who left", func(t *testing.T) { alike(t, withListeners(), hungUp) })
	t.Run("keys hide who left", func(t *testing.T) { alike(t, withKeysAtOnce(), keyDelays) })
	t.Run("keys come when the office said", func(t *testing.T) {
		usual, control := defended().punctualKeys(defendedOffice()), withKeysAtOnce().punctualKeys(withKeysAtOnce().officeView())
		if t.Logf("defended: %.0f%%; control: %.0f%%", 100*usual, 100*control); usual < 0.7 {
			t.Error("keys come at times that depend on who answered")
		}
		if control >= 0.7 {
			t.Error("keys are punctual even without the defence")
		}
	})
}

// findLeavers scores an analysis that is simply told which ballots are of members
// who vanished after their vector.
func (v *vote) findLeavers(batches []*batch, absence func(*batch) map[int]float64) score {
	return v.score(batches, func(b *batch, x ballot) func(member) float64 {
		if !v.late[v.owners[x.Token]] {
			return nil
		}
		absent := absence(b)
		return func(m member) float64 { return absent[m.place] }
	})
}

// punctualKeys returns the share of rebuilt keys that came just when their status said.
// That counts from when a relay first passed the status on. It may have waited for
// the pledge of a replica that is down, but never for a voter.
func (v *vote) punctualKeys(o *officeView) float64 {
	told := map[shuffle.RunID]time.Duration{}
	for _, e := range v.atRelays {
		if kind, body := protocol.Split(e.Body); e.Kind == world.FrameOut && kind == protocol.KindStatus {
			run, _, _ := shuffle.StatusMembers(body)
			told[run] = cmp.Or(told[run], e.At)
		}
	}
	var keys, punctual float64
	for _, b := range o.batches {
		for _, came := range b.keys {
			keys, punctual = keys+1, punctual+truth(came == told[b.run]+b.gather+world.Calm.Message.Min)
		}
	}
	return punctual / max(keys, 1)
}

// keyDelays works out when each neighbour's share was due at the relay. A key
// that needed more than twelve of them shows that one of the first was absent,
// and a key that came after just twelve shows that they were all there.
func keyDelays(b *batch) map[int]float64 {
	link, absent := world.Calm.Message.Min, map[int]float64{}
	_, usual := setting{calm: true}.shares()
	for missing, came := range b.keys {
		early := slices.DeleteFunc(askedFor(b, missing), func(m member) bool { return b.status+link+m.roundTrip > came-link-time.Microsecond })
		for _, m := range early {
			absent[m.place] += float64(max(len(early)-11, 0))/float64(len(early)) - usual
		}
	}
	return absent
}

// sinceContact suspects whoever called at the office most shortly before a time.
func sinceContact(at time.Duration) func(member) float64 {
	return func(m member) float64 {
		before, _ := slices.BinarySearch(m.contacts, at+1)
		return float64(m.contacts[before-1] - at)
	}
}

func TestLeak5ReturningVoterAsksByName(t *testing.T) {
	atOffice(t, withReturnByName(), func(*vote) suspicion {
		return func(b *batch, x ballot) func(member) float64 {
			if !b.late(x) {
				return nil
			}
			return sinceContact(x.last().at)
		}
	})
}

// Under the later manifest a token depends on its run, so only the first can show a reuse.
func TestLeak6TokenOfAFailedRunUsedAgain(t *testing.T) {
	analysis := func(v *vote) suspicion {
		return func(_ *batch, x ballot) func(member) float64 {
			return func(m member) float64 { return truth(v.burnt[x.Token] == m.credential) }
		}
	}
	control, first := withTokensReused(), hold(setting{voters: *voters, version: federation.FirstVersion})
	atOffice(t, control, analysis)
	expect(t, first.score(first.officeView().batches, analysis(first)), control.score(control.officeView().batches, analysis(control)))
}

// A third of 36 voters leave for good, and the other 24 would make a batch.
func TestLeak9BatchTooSmall(t *testing.T) {
	floor := defended().Manifest.Mixing.Floor
	smallest := func(batches []*batch) int {
		least := math.MaxInt
		for _, b := range batches {
			least = min(least, len(b.members))
		}
		return least
	}
	thin := hold(setting{voters: 36, leavers: 12, calm: true}).officeView().batches
	control := hold(setting{voters: 36, leavers: 12, calm: true, floor: 1}).officeView().batches
	t.Logf("defended: the smallest batch has %d, and the thin vote has %d batches; control: a batch of %d", smallest(defendedOffice().batches), len(thin), smallest(control))
	if smallest(defendedOffice().batches) < floor || len(thin) > 0 {
		t.Errorf("a token was hidden among fewer than %d", floor)
	}
	if smallest(control) >= floor {
		t.Error("there is no small batch even without the floor")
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
