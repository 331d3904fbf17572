package unlinkability

import (
	"bytes"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// These analyses are the relays'. Of a batch they use only what is public, its
// members and its place in the sealed log, and the envelopes that they opened.

// inSealedLog returns each ballot's index in the published log.
func (v *vote) inSealedLog() func(ballot) int {
	index := map[sig.PublicKey]int{}
	for _, b := range v.officeView().issued() {
		log := must.Get(v.source().Log(b.lane))
		for _, x := range b.ballots {
			inclusion, _ := log.Prove(x.Run, x.Token)
			index[x.Token] = inclusion.Index
		}
	}
	return func(x ballot) int { return index[x.Token] }
}

// mixRequests returns all that the relays were asked to mix, by run.
func (v *vote) mixRequests() map[shuffle.RunID][]byte {
	requests := map[shuffle.RunID][]byte{}
	for _, e := range v.atRelays {
		if d, _ := protocol.ParseDispatch(e.Body); e.Kind == world.Received && e.Message == host.KindToRelay && d.Topic == protocol.TopicMix {
			requests[d.Run] = append(requests[d.Run], d.Body...)
		}
	}
	return requests
}

// A relay opens each deposit, so it knows whose envelope stands where in its reply.
func TestLeak7RelayMatchesThePublishedLog(t *testing.T) {
	v := defended()
	o, sealed, requests := v.officeView(), v.inSealedLog(), v.mixRequests()
	matches := func(published func(ballot) int) (s score) {
		for _, b := range o.issued() {
			mix, sent := v.runSecrets[o.byID[b.run].key.Mix], map[int]int64{}
			for _, m := range b.members {
				if !bytes.Contains(requests[b.run], m.Deposit) {
					t.Fatal("the relay mixed a deposit that it never got")
				}
				deposit := m.openDeposit(mix)
				for _, x := range b.ballots {
					if bytes.Contains(deposit, x.envelope[:]) {
						sent[m.Position] = int64(x.order)
					}
				}
			}
			s.merge(v.score([]*batch{b}, byRank(func(m member) int64 { return sent[m.Position] }, published)))
		}
		return s
	}
	// The control publishes the log in the order in which the office wrote it.
	t.Run("order sent", func(t *testing.T) {
		offsets := v.diskOffsets()
		expect(t, matches(sealed), matches(func(x ballot) int { return offsets[x.Token] }))
	})
	t.Run("order received", func(t *testing.T) {
		control := withEnvelopesOrdered(byPlace)
		expect(t, v.score(o.issued(), byRank(byPlace, sealed)), control.score(control.officeView().batches, byRank(byPlace, inReply)))
	})
}

// A relay has every pad secret. With a member's vector it could strip the pads, and read its tag.
func TestARelayNeverGetsAMembersVector(t *testing.T) {
	v := defended()
	vectors, members := finder[bool]{}, 0 // whether each is of a voter whom a verdict names
	var seen [][]byte
	blamed := map[sig.PublicKey]bool{}
	for _, verdict := range must.Get(v.source().Verdicts()) {
		for _, cheat := range verdict.Cheats {
			blamed[cheat.Credential] = true
		}
	}
	for _, r := range v.officeView().runs {
		for _, m := range r.places {
			if m.Vector[0]|m.Vector[1] != 0 { // a jammer's zeros are everywhere
				vectors[mark(m.Vector)], members = blamed[m.credential], members+1
			}
		}
		for _, published := range []func(shuffle.RunID) (func() ([]byte, error), error){v.source().Transcript, v.source().Blame} {
			if read, err := published(r.id); err == nil {
				seen = append(seen, must.Get(read()))
			}
		}
	}
	for _, e := range v.atRelays {
		seen = append(seen, e.Body)
	}
	found := map[bool]int{}
	for _, b := range seen {
		for _, cheat := range vectors.in(b) {
			found[cheat]++
		}
	}
	// The control is the vectors of cheats, which the evidence shows.
	if t.Logf("it finds %d vectors of %d members, and %d of cheats", found[false], members, found[true]); found[false] > 0 || found[true] == 0 {
		t.Fail()
	}
}
