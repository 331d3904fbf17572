//go:build tworounds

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
	for _, b := range v.officeView().batches {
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

// A relay opens each deposit, so it knows whose envelope stands where in its spare.
func TestLeak7RelayMatchesThePublishedLog(t *testing.T) {
	v := defended()
	o, sealed, requests := v.officeView(), v.inSealedLog(), v.mixRequests()
	matches := func(published func(ballot) int) (s score) {
		for _, b := range o.batches {
			mix, sent := v.runSecrets[o.byID[b.run].keys.Mix], map[int]int64{}
			for _, m := range b.members {
				if !bytes.Contains(requests[b.run], m.Deposit) {
					t.Fatal("the relay mixed a deposit that it never got")
				}
				deposit := m.openDeposit(mix)
				for _, x := range b.ballots {
					if bytes.Contains(deposit, x.envelope[:]) {
						sent[m.Place] = int64(x.order)
					}
				}
			}
			s.merge(v.score([]*batch{b}, byRank(func(m member) int64 { return sent[m.Place] }, published)))
		}
		return s
	}
	// The control publishes the log in the order in which the office wrote it.
	t.Run("order sent", func(t *testing.T) {
		offsets := v.diskOffsets()
		expect(t, matches(sealed), matches(func(x ballot) int { return offsets[x.Token] }))
	})
	t.Run("order received", func(t *testing.T) {
		control := withSparesOrdered(byPlace)
		expect(t, v.score(o.batches, byRank(byPlace, sealed)), control.score(control.officeView().batches, byRank(byPlace, inSpare)))
	})
}

// A relay has the escrow key, and the vectors are public. With the escrows of a
// member or its neighbours it could strip the pads, and read that member's tag.
func TestARelayNeverGetsAMembersEscrow(t *testing.T) {
	v := defended()
	escrows, members := finder[bool]{}, 0 // whether each is a member's
	var seen [][]byte
	for _, r := range v.officeView().runs {
		if r.key == nil {
			continue
		}
		for place, escrow := range r.escrows {
			escrows[mark(escrow[:])] = r.spare.Members.Has(place)
		}
		members, seen = members+r.spare.Members.Len(), append(seen, must.Get(must.Get(v.source().Transcript(r.id))()))
	}
	for _, e := range v.atRelays {
		seen = append(seen, e.Body)
	}
	found := map[bool]int{}
	for _, b := range seen {
		for _, ofMember := range escrows.in(b) {
			found[ofMember]++
		}
	}
	// The control is the escrows of the missing, which the relay needs.
	if t.Logf("it finds %d escrows of %d members, and %d of the missing", found[true], members, found[false]); found[true] > 0 || found[false] == 0 {
		t.Fail()
	}
}
