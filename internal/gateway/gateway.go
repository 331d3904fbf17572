// Package gateway is a municipal office's end of Oblivious HTTP. It opens the
// bundles that relays send, puts their ballots in the log, and seals a receipt,
// a proof or a refusal for each envelope.
//
// Every replica has one, leader or not, and it runs in host turns. It never
// learns where an envelope came from.
package gateway

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/ballotbox"
	"referendum/internal/cosign"
	"referendum/internal/host"
	"referendum/internal/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

const (
	// MaxEnvelopes is how many envelopes a replica has in hand at most. A
	// bundle beyond that is sent back, for another replica to take.
	MaxEnvelopes = 16_384
	// giveUp is when a bundle that the log has not answered is forgotten. Its
	// relay has long since sent it elsewhere.
	giveUp = 5 * time.Second
)

// Config is what a Gateway needs of its replica.
type Config struct {
	Host   host.Host
	Signer *federation.Signer
	Secret [32]byte // of the office's gateway key
	Box    *ballotbox.Box
	Cosign *cosign.Collector
	// Submit sends an entry toward the log.
	Submit func(entry []byte) error
	// Sealed returns a referendum's log and signed seal, once there are both.
	Sealed func(referendum int) (*record.SealedLog, federation.Statement, error)
}

// A Gateway answers bundles.
type Gateway struct {
	Config

	keys      *ohttp.Gateway
	last      uint64          // the number of the latest job
	submitted map[uint64]*job // waiting for the log, by number
	envelopes int             // in all jobs
}

// A job is one bundle, from its arrival to its replies.
type job struct {
	relay    federation.ReplicaID
	dispatch protocol.Dispatch
	requests []request
	entry    []byte
	stop     func()
}

// New returns a replica's gateway.
func New(config Config) (*Gateway, error) {
	keys, err := ohttp.NewGateway(config.Secret)
	if err != nil {
		return nil, err
	}
	// Numbers start at random, so no entry of an earlier process answers a job.
	start := sig.Random(config.Host.Rand())
	return &Gateway{Config: config, keys: keys, last: binary.BigEndian.Uint64(start[:]) >> 1, submitted: map[uint64]*job{}}, nil
}

// Take starts on a bundle from a relay.
func (g *Gateway) Take(relay federation.ReplicaID, d protocol.Dispatch) {
	_, ended := g.Box.Outcome(d.Run)
	if lagging := !ended && d.Run != (shuffle.RunID{}); lagging || g.envelopes+len(d.Items) > MaxEnvelopes {
		Decline(g.Host, relay, d)
		return
	}
	g.envelopes += len(d.Items)
	j := &job{relay: relay, dispatch: d}
	g.Host.Work(func() { j.requests = g.open(d.Items) }, func() { g.submit(j) })
}

// Decline tells a relay to take its bundle to another replica.
func Decline(h host.Host, relay federation.ReplicaID, d protocol.Dispatch) {
	h.Send(relay, host.KindToRelay, protocol.Dispatch{Topic: protocol.TopicRetry, Run: d.Run, Bundle: d.Bundle}.Encode())
}

// submit answers what applied state can answer, and sends the rest to the log.
func (g *Gateway) submit(j *job) {
	g.last++
	bundle := ballotbox.Bundle{Replica: g.Signer.ID().Replica, Number: g.last}
	for i := range j.requests {
		if r := &j.requests[i]; g.screen(r) {
			bundle.Casts = append(bundle.Casts, *r.cast)
		}
	}
	if len(bundle.Casts) == 0 {
		g.reply(j)
		return
	}
	j.entry = bundle.Entry()
	if g.Submit(j.entry) != nil {
		g.envelopes -= len(j.requests)
		Decline(g.Host, j.relay, j.dispatch)
		return
	}
	g.submitted[bundle.Number] = j
	j.stop = g.Host.After(giveUp, func() {
		delete(g.submitted, bundle.Number)
		g.envelopes -= len(j.requests)
	})
}

// Resubmit sends a new leader the bundles that the old one may have lost.
// Applying a bundle twice changes nothing.
func (g *Gateway) Resubmit() {
	for _, number := range slices.Sorted(maps.Keys(g.submitted)) {
		if g.Submit(g.submitted[number].entry) != nil {
			return
		}
	}
}

// Applied signs for a bundle that this replica has synced and applied. The
// replica that took the bundle collects a majority's signatures, and replies.
func (g *Gateway) Applied(c *ballotbox.Casting) {
	tree := record.NewBundle(c.Saved)
	if c.Replica != g.Signer.ID().Replica {
		g.Cosign.Offer(record.PurposeReceipt, tree.Body(), c.Replica)
		return
	}
	if g.submitted[c.Number] == nil {
		return
	}
	g.Cosign.Collect(record.PurposeReceipt, tree.Body(), func(signed federation.Statement) {
		if j := g.submitted[c.Number]; j != nil {
			delete(g.submitted, c.Number)
			j.stop()
			g.settle(j, tree, signed)
			g.reply(j)
		}
	})
}
