//go:build tworounds

package unlinkability

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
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

// spareKey returns the key that only the relays have until they reveal it.
func (v *vote) spareKey(spare *shuffle.Spare) sig.Cipher {
	relay := v.relaySigner(spare).Key()
	key, _ := spare.Unwrap(office, spare.By.Relay, new(relay.Exchange()))
	return key
}

func (v *vote) relaySigner(spare *shuffle.Spare) *federation.Signer {
	id := v.Manifest.Offices[office].Relays[spare.By.Relay]
	return v.Federation.Signer(id.Office, id.Replica)
}

// withSparesOrdered has relays put envelopes in the order of something about their senders.
func withSparesOrdered(by func(member) int64) *vote {
	return hold(setting{voters: controlVoters, calm: true, wrapOffice: reorderBy(by)})
}

func reorderBy(by func(member) int64) func(*vote, simulation.Node) simulation.Node {
	return func(v *vote, node simulation.Node) simulation.Node { return reordering{node, v, by} }
}

// A reordering replica gets each spare as a relay that did not shuffle would have made it.
type reordering struct {
	simulation.Node
	vote *vote
	by   func(member) int64
}

func (n reordering) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if d, _ := protocol.ParseDispatch(body); kind == host.KindToOffice && d.Topic == protocol.TopicMixed {
		d.Body = n.reorder(n.vote.readOffice().byID[d.Run]).Append(slices.Clone(d.Body[:spareAt(d)]))
		body = d.Encode()
		n.vote.atOffice = append(n.vote.atOffice, world.Event{At: n.vote.Now(), Kind: world.Received, Message: kind, Body: body})
	}
	n.Node.Peer(from, kind, body)
}

func (n reordering) reorder(r *run) *shuffle.Spare {
	v, spare := n.vote, r.spare
	lanes, ranks := must.Get(spare.Open(v.Manifest, office, v.spareKey(spare))), map[string]int64{}
	for _, m := range r.places {
		envelopes := wire.NewReader(m.openDeposit(v.runSecrets[r.keys.Mix])[32:])
		for lane := range m.Lanes.All() {
			ranks[string(envelopes.Take(shuffle.EnvelopeSize(v.Manifest, lane)))] = n.by(m)
		}
	}
	for _, lane := range lanes {
		slices.SortFunc(lane, func(a, b shuffle.Envelope) int { return cmp.Compare(ranks[string(a)], ranks[string(b)]) })
	}
	// In a cover, the hash of the checksums follows two bytes for each lane.
	rest, _ := bytes.CutPrefix(spare.Cover.Append(nil), spare.Mixed.Append(nil))
	return shuffle.NewSpare(v.relaySigner(spare), office, spare.Mixed, sig.Digest(rest[2*len(lanes):]), lanes, v.NewRand())
}

// A forgetful session draws the same secrets for every invitation.
type forgetful struct {
	simulation.Session
	io.Reader
	usual io.Reader
	seed  [32]byte
}

func (f *forgetful) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if kind, _ := protocol.Split(frame); kind == protocol.KindInvitation {
		f.Reader = rand.NewChaCha8(f.seed)
		defer func() { f.Reader = f.usual }()
	}
	return f.Session.Frame(now, link, frame)
}

// withTokensReused has each voter bring the same seeds to every run. A token that is
// an Ed25519 key is then the same too.
func withTokensReused() *vote {
	return hold(setting{voters: controlVoters, wrapVoter: func(v *vote, who *simulation.Voter, _ simulation.Session) simulation.Session {
		f := &forgetful{usual: v.NewRand(), seed: who.Credential.Seed()}
		f.Reader = f.usual
		config := voter.Config{Manifest: v.Manifest, Office: office, Key: who.Credential, Keys: v.Keys(office), Choices: voter.Choices{name: who.Choices[name]}, Rand: f, Memo: v.Memo}
		f.Session = must.Get(voter.NewSession(config, who.Wallet))
		return f
	}})
}
