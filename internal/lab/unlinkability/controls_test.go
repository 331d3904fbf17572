package unlinkability

import (
	"cmp"
	"slices"
	"sync"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
	"referendum/wire"
)

// Each control is a relay or a voter with one defence off. They wrap the real
// ones, which have no switch for any of this.

const controlVoters = 300

// call connects from a voter's address to its office, and says something there.
func (v *vote) call(who *simulation.Voter, said []byte) {
	v.Dial(federation.ReplicaID{Office: office}, append([]byte{0}, said...), world.Client{
		Address: who.Number, RoundTrip: fastest, Connected: func() {}, Frame: func([]byte) {}, Closed: func(error) {},
	})
}

// askByToken has a voter who comes back name the tokens in its wallet, as it would if
// each ballot were cast or asked about by itself.
func askByToken(v *vote, who *simulation.Voter, s simulation.Session) simulation.Session {
	if wallet, err := voter.ParseWallet(who.Wallet); err == nil {
		for _, token := range wallet.Tokens {
			v.call(who, token.Token[:])
		}
	}
	return s
}

var withTokensNamed = sync.OnceValue(func() *vote {
	return hold(setting{voters: controlVoters, calm: true, wrapVoter: askByToken})
})

// withEnvelopesOrdered has relays put envelopes in the order of something about their senders.
func withEnvelopesOrdered(by func(member) int64) *vote {
	return hold(setting{voters: controlVoters, calm: true, wrapOffice: reorderBy(by)})
}

func reorderBy(by func(member) int64) func(*vote, simulation.Node) simulation.Node {
	return func(v *vote, node simulation.Node) simulation.Node { return reordering{node, v, by} }
}

// A reordering replica gets each run's envelopes as a relay that did not sort them would give them.
type reordering struct {
	simulation.Node
	vote *vote
	by   func(member) int64
}

func (n reordering) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if d, _ := protocol.ParseDispatch(body); kind == host.KindToOffice && d.Topic == protocol.TopicMixed {
		d.Body = n.reorder(n.vote.readRuns().byID[d.Run])
		body = d.Encode()
		n.vote.atOffice = append(n.vote.atOffice, world.Event{At: n.vote.Now(), Kind: world.Received, Message: kind, Body: body})
	}
	n.Node.Peer(from, kind, body)
}

func (n reordering) reorder(r *run) []byte {
	v, ranks := n.vote, map[string]int64{}
	for _, m := range r.places {
		envelopes := wire.NewReader(m.openDeposit(v.runSecrets[r.key.Mix])[32:])
		for lane := range m.Lanes.All() {
			ranks[string(envelopes.Take(shuffle.EnvelopeSize(v.Manifest, lane)))] = n.by(m)
		}
	}
	reply, lanes := r.split(v.Manifest)
	for _, lane := range lanes {
		slices.SortFunc(lane, func(a, b shuffle.Envelope) int { return cmp.Compare(ranks[string(a)], ranks[string(b)]) })
		reply = slices.Concat(reply, slices.Concat(lane...))
	}
	return reply
}

// A stuck source gives the same secret every time.
type stuck [32]byte

func (s stuck) Read(b []byte) (int, error) { return copy(b, s[:]), nil }

// failFirstRun kills the leader as soon as the first voter has sent its token.
func failFirstRun(v *vote, turn int, plan *simulation.Plan) {
	watch, isDue := plan.Watch, turn == 0
	plan.Watch = func(who *simulation.Voter, p voter.Progress) {
		if watch(who, p); isDue && p.Stage == voter.Deposited && v.Leader(office) != nil {
			isDue = false
			v.After(0, v.Leader(office).Kill)
			v.After(downTime, v.Leader(office).Start)
		}
	}
}

// withTokensReused has each voter bring the same token and stake to every run. One run is certain to fail, since its leader dies.
// Stuck randomness is not enough for that, since a device uses no seed that its wallet has. So it also loses its wallet after each failed run.
var withTokensReused = sync.OnceValue(func() *vote {
	forgetful := func(v *vote, turn int, plan *simulation.Plan) {
		failFirstRun(v, turn, plan)
		watch := plan.Watch
		plan.Watch = func(who *simulation.Voter, p voter.Progress) {
			if watch(who, p); p.Stage == voter.LeftOut || p.Stage == voter.Voided {
				who.Wallet = nil
				who.Reload()
			}
		}
	}
	return hold(setting{voters: controlVoters, plan: forgetful, wrapVoter: func(v *vote, who *simulation.Voter, _ simulation.Session) simulation.Session {
		config := voter.Config{
			Manifest: v.Manifest, Office: office, Key: who.Credential, Keys: v.Keys(office), Choices: voter.Choices{rail: who.Choices[rail]},
			Rand: stuck(who.Credential.Seed()), Memo: v.Memo,
		}
		return must.Get(voter.NewSession(config, who.Wallet))
	}})
})
