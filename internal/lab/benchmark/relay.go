package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
	"referendum/internal/server/transport"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A relay stands in for all the office's relays, on real peer links. It takes no
// deposits, so that casting can be measured apart from issuing. It answers probes,
// packs spares of the real size, hears outcomes, and sends the bundles that it is given.
type relay struct {
	manifest  *federation.Manifest
	listeners []net.Listener
	peers     []*transport.Peers
	started   time.Time

	mu      sync.Mutex
	runs    map[shuffle.RunID]*ending
	answers map[uint64]chan protocol.Dispatch // by bundle number
	last    uint64
}

func startRelay(f *federationtest.Federation, listeners []net.Listener) (*relay, error) {
	r := &relay{manifest: f.Manifest, listeners: listeners, started: time.Now(), runs: map[shuffle.RunID]*ending{}, answers: map[uint64]chan protocol.Dispatch{}}
	for i, listener := range listeners {
		identity, err := transport.NewIdentity(f.Manifest, federation.ReplicaID{Office: parent, Replica: i}, f.Secrets[parent][i].Key, nil)
		if err != nil {
			return nil, err
		}
		p := &post{relay: r, key: &f.Secrets[parent][i].Key}
		p.links = transport.NewPeers(identity, nil, p)
		r.peers = append(r.peers, p.links)
		go acceptPeers(listener, identity, p.links)
	}
	return r, nil
}

func acceptPeers(listener net.Listener, identity *transport.Identity, peers *transport.Peers) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			if caller, err := identity.Greet(conn); err == nil && caller.IsPeer {
				peers.Serve(caller)
			}
		}()
	}
}

func (r *relay) close() {
	for i, peers := range r.peers {
		_ = r.listeners[i].Close() // only to end acceptPeers
		peers.Close()
	}
}

// A post is one of the relays, to its peers.
type post struct {
	*relay
	key   *sig.PrivateKey
	links *transport.Peers
}

// The bodies of host.KindPresence.
var ping, pong = []byte{1}, []byte{2}

// spareOverhead is about what a spare has besides its envelopes and signature, with three relays.
const spareOverhead = 240

// LinkDown implements transport.Receiver. A bundle that it loses times out.
func (*post) LinkDown(federation.ReplicaID, error) {}

// Receive implements transport.Receiver.
func (p *post) Receive(from federation.ReplicaID, messages []transport.Message) {
	for _, message := range messages {
		switch d, err := protocol.ParseDispatch(message.Body); {
		case message.Kind == host.KindPresence && bytes.Equal(message.Body, ping):
			p.tell(from, host.KindPresence, pong)
		case message.Kind != host.KindToRelay || err != nil:
		case d.Topic == protocol.TopicPack && len(d.Items) == 1:
			p.tell(from, host.KindToOffice, p.pack(d).Encode())
		default:
			p.hear(d)
		}
	}
}

func (p *post) tell(to federation.ReplicaID, kind host.Kind, body []byte) {
	_ = p.links.Queue(to, transport.Message{Kind: kind, Body: body}).Flush() // the office asks again
}

// pack answers a request for a spare. The office cannot read one, so noise will do.
func (p *post) pack(d protocol.Dispatch) protocol.Dispatch {
	members := shuffle.ReadPlaces(wire.NewReader(d.Items[0]))
	spare := make([]byte, spareOverhead+members.Len()*len(p.manifest.Referenda)*protocol.EnvelopeSize)
	rand.Read(spare)
	spare = protocol.SignSpare(p.manifest, p.key, d.Run, members, spare)
	return protocol.Dispatch{Topic: protocol.TopicPacked, Run: d.Run, Items: [][]byte{spare, wire.AppendDuration(nil, time.Since(p.started))}}
}

func (r *relay) hear(d protocol.Dispatch) {
	switch {
	case d.Topic == protocol.TopicOutcome && len(d.Items) == 1:
		end := r.endingOf(d.Run)
		end.once.Do(func() {
			end.outcome, end.err = record.OpenOutcome(r.manifest, municipal, d.Items[0], nil)
			close(end.known)
		})
	case d.Topic == protocol.TopicReplies || d.Topic == protocol.TopicRetry:
		r.mu.Lock()
		defer r.mu.Unlock()
		if answer := r.answers[d.Bundle]; answer != nil {
			delete(r.answers, d.Bundle)
			answer <- d
		}
	}
}

// An ending is the first outcome of a run.
type ending struct {
	once    sync.Once
	known   chan struct{}
	outcome record.Outcome
	err     error
}

func (r *relay) endingOf(run shuffle.RunID) *ending {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.runs[run] == nil {
		r.runs[run] = &ending{known: make(chan struct{})}
	}
	return r.runs[run]
}

// outcome waits for the outcome that the leader sends a run's relay unasked.
func (r *relay) outcome(ctx context.Context, run shuffle.RunID) (record.Outcome, error) {
	end := r.endingOf(run)
	select {
	case <-end.known:
		return end.outcome, end.err
	case <-ctx.Done():
		return record.Outcome{}, ctx.Err()
	}
}

// send passes envelopes to a replica, or to the next if it declines them, and
// returns the replies.
func (r *relay) send(ctx context.Context, replica int, run shuffle.RunID, envelopes [][]byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ; replica++ {
		answer := make(chan protocol.Dispatch, 1)
		r.mu.Lock()
		r.last++
		bundle := protocol.Dispatch{Topic: protocol.TopicBundle, Run: run, Bundle: r.last, Items: envelopes}
		r.answers[bundle.Bundle] = answer
		r.mu.Unlock()

		to := federation.ReplicaID{Office: municipal, Replica: replica % replicas}
		_ = r.peers[0].Queue(to, transport.Message{Kind: host.KindToOffice, Body: bundle.Encode()}).Flush() // as for LinkDown
		select {
		case d := <-answer:
			if d.Topic == protocol.TopicReplies {
				return d.Items, nil
			}
		case <-time.After(resendAfter):
		case <-ctx.Done():
			return nil, errors.Join(errors.New("no replica answered a bundle"), ctx.Err())
		}
	}
}

// resendAfter is when a bundle is taken for lost.
const resendAfter = 5 * time.Second
