// Package relay carries a run's ballots to their office. It sees where voters
// connect from but cannot read their envelopes. The office can read them, but
// does not learn who sent which.
//
// That rests on one rule: a voter deposits its envelopes here before it sends its
// vector. So when a run is issued, every member's envelopes are in hand, and they
// go as one shuffled bundle. A voter who is slow, cut off or gone is either in
// that bundle or not a member. The package runs in host turns.
package relay

import (
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/sig"
)

// tick is the step of the relay's own clock, which runs only while it has work.
const tick = 250 * time.Millisecond

// A Relay is one replica's relay, for all the offices that list it.
type Relay struct {
	host     host.Host
	manifest *federation.Manifest
	self     federation.ReplicaID
	key      *sig.PrivateKey
	random   *rand.Rand
	opened   time.Duration // for deposits
	ticking  bool

	// The slices give an order to what the maps hold, so that no map's order
	// reaches the network. Each tick drops from them what has gone.
	offices     map[int]*office
	watchers    map[host.Conn]*watcher
	watcherList []*watcher
	runs        map[runKey]*run
	runList     []*run
	bundles     []*bundle // sent and not answered

	lastBundle uint64
	parcels    int // envelopes that wait for a bundle or are in one
	kept       int // deposited envelopes, and the replies that take their place
}

// New returns the relay of the replica self, whose key opens spares.
func New(h host.Host, m *federation.Manifest, self federation.ReplicaID, key *sig.PrivateKey) *Relay {
	random := rand.New(rand.NewChaCha8(sig.Random(h.Rand())))
	return &Relay{
		host: h, manifest: m, self: self, key: key, random: random, opened: h.Now(),
		offices: map[int]*office{}, watchers: map[host.Conn]*watcher{}, runs: map[runKey]*run{},
		lastBundle: random.Uint64(), // so that no answer from before a restart matches
	}
}

// Peer takes a message of host.KindToRelay.
func (r *Relay) Peer(from federation.ReplicaID, body []byte) {
	o := r.office(from.Office)
	d, err := protocol.ParseDispatch(body)
	if o == nil || err != nil {
		r.host.Log().Warn("the relay dropped a message that is malformed or not for it", "peer", r.manifest.ReplicaName(from))
		return
	}
	o.heard(from.Replica, r.host.Now())
	switch d.Topic {
	case protocol.TopicBegin:
		err = r.begin(o, from.Replica, d)
	case protocol.TopicStatus, protocol.TopicOutcome:
		err = r.news(o, from.Replica, d)
	case protocol.TopicPack:
		err = r.pack(o, from.Replica, d)
	case protocol.TopicSpare:
		err = r.takeSpare(o, d)
	case protocol.TopicReplies:
		r.answered(o, d)
	case protocol.TopicRetry:
		if b := r.findBundle(o, d); b != nil && b.replica == from.Replica {
			r.reroute(b)
		}
	case protocol.TopicLeads:
		r.newLeader(o, from.Replica)
	default:
		r.host.Log().Warn("the relay dropped a message of an unknown topic", "peer", r.manifest.ReplicaName(from))
	}
	if err != nil {
		r.host.Log().Warn("the relay dropped news of a run", "peer", r.manifest.ReplicaName(from), "cause", err)
	}
}

// newLeader asks at once about the office's unfinished runs, which are now void.
func (r *Relay) newLeader(o *office, leader int) {
	for _, run := range r.runList {
		if run.office == o {
			run.askTo = leader
		}
	}
	r.ask(func(run *run) bool { return run.office == o })
}

// LinkDown sends elsewhere what was on its way to peer.
func (r *Relay) LinkDown(peer federation.ReplicaID) {
	o := r.offices[peer.Office]
	if o == nil {
		return
	}
	o.avoid(peer.Replica, r.host.Now())
	for _, b := range r.bundles {
		if b.office == o && b.replica == peer.Replica {
			r.reroute(b)
		}
	}
}

func (r *Relay) send(o *office, replica int, d protocol.Dispatch) {
	r.host.Send(federation.ReplicaID{Office: o.index, Replica: replica}, host.KindToOffice, d.Encode())
}

// untilNext returns the time to the next multiple of step on the host's clock.
// What waits for it leaves at a time that does not tell when it came.
func (r *Relay) untilNext(step time.Duration) time.Duration { return step - r.host.Now()%step }

func (r *Relay) wake() {
	if !r.ticking {
		r.ticking = true
		r.host.After(r.untilNext(tick), r.tick)
	}
}

func (r *Relay) tick() {
	now := r.host.Now()
	r.bundles = slices.DeleteFunc(r.bundles, func(b *bundle) bool { return !r.tendBundle(b, now) })
	r.watcherList = slices.DeleteFunc(r.watcherList, func(w *watcher) bool { return !r.tendWatcher(w, now) })
	r.runList = slices.DeleteFunc(r.runList, func(run *run) bool { return !r.tendRun(run, now) })
	r.ask(func(run *run) bool { return run.askAt <= now })
	r.ticking = false
	if len(r.bundles)+len(r.watcherList)+len(r.runList) > 0 {
		r.wake()
	}
}
