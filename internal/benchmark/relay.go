package main

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/host"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// A relay stands in for all the office's relays, on real peer links. It holds
// nothing back: it only hears outcomes, and sends the bundles that it is given.
type relay struct {
	manifest  *federation.Manifest
	listeners []net.Listener
	peers     []*transport.Peers

	mu      sync.Mutex
	runs    map[shuffle.RunID]*ending
	answers map[uint64]chan protocol.Dispatch // by bundle number
	last    uint64
}

func startRelay(f *federationtest.Federation, listeners []net.Listener) (*relay, error) {
	r := &relay{manifest: f.Manifest, listeners: listeners, runs: map[shuffle.RunID]*ending{}, answers: map[uint64]chan protocol.Dispatch{}}
	for i, listener := range listeners {
		identity, err := transport.NewIdentity(f.Manifest, federation.ReplicaID{Office: parent, Replica: i}, f.Secrets[parent][i].Key, nil)
		if err != nil {
			return nil, err
		}
		peers := transport.NewPeers(identity, nil, r)
		r.peers = append(r.peers, peers)
		go acceptPeers(listener, identity, peers)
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

// LinkDown implements transport.Receiver. A bundle that it loses times out.
func (*relay) LinkDown(federation.ReplicaID, error) {}

// Receive implements transport.Receiver.
func (r *relay) Receive(_ federation.ReplicaID, messages []transport.Message) {
	for _, message := range messages {
		d, err := protocol.ParseDispatch(message.Body)
		switch {
		case message.Kind != host.KindToRelay || err != nil:
		case d.Topic == protocol.TopicOutcome && len(d.Items) == 1:
			end := r.endingOf(d.Run)
			end.once.Do(func() {
				end.outcome, end.err = record.OpenOutcome(r.manifest, municipal, d.Items[0], nil)
				close(end.known)
			})
		case d.Topic == protocol.TopicReplies || d.Topic == protocol.TopicRetry:
			r.mu.Lock()
			if answer := r.answers[d.Bundle]; answer != nil {
				delete(r.answers, d.Bundle)
				answer <- d
			}
			r.mu.Unlock()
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
