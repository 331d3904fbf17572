package unlinkability

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/server/ohttp"
	"referendum/merkle"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// These analyses are the relay's. Of a batch they use only what is public: its
// members, and its ballots without their salts or their arrival.

func TestLeak7RelayMatchesThePublishedLog(t *testing.T) {
	v, batches := defended(), defendedOffice().batches
	relay, log := v.relayView(), must.Get(v.source().Log(0))
	matches := func(order map[int]int, published func(ballot) int) score {
		return v.score(batches, func(b *batch, x ballot) func(member) float64 {
			rank := fraction(b.ballots, x, published)
			return func(m member) float64 {
				return -math.Abs(fraction(b.members, m, func(m member) int { return order[m.address] }) - rank)
			}
		})
	}
	index := map[record.Ballot]int{}
	for _, b := range batches {
		for _, x := range b.ballots {
			inclusion, _ := log.Prove(x.Run, x.Token)
			index[x.Ballot] = inclusion.Index
		}
	}
	sealed := func(x ballot) int { return index[x.Ballot] }
	// The control publishes the log in the order in which the office wrote it.
	offsets := v.diskOffsets()
	control := matches(relay.forwarded, func(x ballot) int { return offsets[x.Token] })
	t.Run("order sent", func(t *testing.T) { expect(t, matches(relay.forwarded, sealed), control) })
	t.Run("order received", func(t *testing.T) { expect(t, matches(relay.received, sealed), control) })
	t.Run("receipts", func(t *testing.T) {
		unsalted := withoutSalt()
		expect(t, v.pairWithAccomplice(batches[:1]), unsalted.pairWithAccomplice(unsalted.officeView().batches[:1]))
	})
	if len(relay.sizes[protocol.KindDeposit]) != 1 || len(relay.sizes[protocol.KindReply]) != 1 {
		t.Errorf("envelopes or replies differ in size: %v", relay.sizes)
	}
}

// pairWithAccomplice has a relay send each member's envelope again, in a bundle
// with only an accomplice's. The accomplice's receipt then holds the hash of the
// member's cast, which the relay looks for among the published ballots.
func (v *vote) pairWithAccomplice(batches []*batch) score {
	accomplice := v.Voters[slices.IndexFunc(v.Voters, func(who *simulation.Voter) bool { return who.Results[0].State == voter.Saved })]
	request := ohttp.Request{Method: http.MethodPost, Path: protocol.PathBallot, Body: accomplice.Results[0].Receipt.Cast.Encode()}
	envelopes, beside := v.relayView().envelopes, map[int]merkle.Proof{}
	for _, m := range batches[0].members {
		own, pending, err := ohttp.Seal(v.Manifest.Offices[office].Gateway, request, protocol.RequestPadding)
		reply := must.Get(v.forward(v.Manifest.Offices[office].Relays[0], must.Get(own, err), envelopes[m.address]))
		beside[m.address] = must.Get(record.ParseReceipt(must.Get(pending.Open(reply)).Body)).Path
	}
	return v.score(batches, func(_ *batch, x ballot) func(member) float64 {
		unsalted := record.Cast{Ballot: x.Ballot}
		withZeros, without := merkle.LeafHash(unsalted.Encode()), merkle.LeafHash(x.Ballot.Append(nil))
		return func(m member) float64 {
			return truth(slices.Contains(beside[m.address], withZeros) || slices.Contains(beside[m.address], without))
		}
	})
}

// forward has a relay send envelopes as one bundle, and returns the reply to the first.
func (v *vote) forward(relay federation.ReplicaID, envelopes ...[]byte) (reply []byte, err error) {
	machine := v.Offices[relay.Office][relay.Replica]
	err = errNoReply
	machine.Turn(func() {
		node := machine.Program().(interface {
			Oblivious(office int, envelope []byte, done func([]byte, error))
		})
		node.Oblivious(office, envelopes[0], func(r []byte, e error) { reply, err = r, e })
		for _, envelope := range envelopes[1:] {
			node.Oblivious(office, envelope, func([]byte, error) {})
		}
	})
	v.RunUntil(time.Minute, func() bool { return !errors.Is(err, errNoReply) })
	return reply, err
}

var errNoReply = errors.New("no reply")
