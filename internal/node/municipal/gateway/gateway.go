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
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/server/ohttp"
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
	giveUp = 10 * time.Second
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
	inHand    map[origin]*job
	envelopes int // in all jobs
}

// An origin is a relay's own name for a bundle.
type origin struct {
	relay  federation.ReplicaID
	bundle uint64
}

// A job is one bundle, from its arrival to its replies.
type job struct {
	origin
	run      shuffle.RunID
	requests []request
	entry    []byte // while the job waits for the log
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
	return &Gateway{
		Config: config, keys: keys, last: binary.BigEndian.Uint64(start[:]) >> 1,
		submitted: map[uint64]*job{}, inHand: map[origin]*job{},
	}, nil
}

// Take starts on a bundle from a relay.
func (g *Gateway) Take(relay federation.ReplicaID, d protocol.Dispatch) {
	from := origin{relay, d.Bundle}
	if j := g.inHand[from]; j != nil {
		// A relay asks again when the office is slow, which is no time to do the work twice.
		g.send(j)
		return
	}
	_, ended := g.Box.Outcome(d.Run)
	if lagging := !ended && d.Run != (shuffle.RunID{}); lagging || g.envelopes+len(d.Items) > MaxEnvelopes {
		Decline(g.Host, relay, d)
		return
	}
	g.envelopes += len(d.Items)
	j := &job{origin: from, run: d.Run}
	g.inHand[from] = j
	g.Host.Work(func() { j.requests = g.open(d.Items) }, func() { g.submit(j) })
}

func (g *Gateway) drop(j *job) {
	delete(g.inHand, j.origin)
	g.envelopes -= len(j.requests)
}

// Decline tells a relay to take its bundle to another replica.
func Decline(h host.Host, relay federation.ReplicaID, d protocol.Dispatch) {
	h.Send(relay, host.KindToRelay, protocol.Dispatch{Topic: protocol.TopicRetry, Run: d.Run, Bundle: d.Bundle}.Encode())
}

// submit answers what applied state can answer, and sends the rest to the log.
func (g *Gateway) submit(j *job) {
	g.last++
	bundle := ballotbox.Bundle{Replica: g.Signer.ID().Replica, Number: g.last, Casts: g.screen(j.requests)}
	// Blanks wait for the log too, or a relay could time which envelopes hold a ballot.
	if len(bundle.Casts) == 0 && !slices.ContainsFunc(j.requests, request.isTakenBlank) {
		g.reply(j)
		return
	}
	j.entry = bundle.Entry()
	g.submitted[bundle.Number] = j
	j.stop = g.Host.After(giveUp, func() {
		delete(g.submitted, bundle.Number)
		g.drop(j)
	})
	g.send(j)
}

// send hands a job's entry to the leader. If there is none just now, the relay
// may try elsewhere, while the job waits here for the next.
func (g *Gateway) send(j *job) {
	if j.entry != nil && g.Submit(j.entry) != nil {
		Decline(g.Host, j.relay, protocol.Dispatch{Run: j.run, Bundle: j.bundle})
	}
}

// Resubmit sends a new leader the bundles that the old one may have lost.
// Applying a bundle twice changes nothing.
func (g *Gateway) Resubmit() {
	for _, number := range slices.Sorted(maps.Keys(g.submitted)) {
		g.send(g.submitted[number])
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
			j.entry = nil
			g.settle(j, tree, signed)
			g.reply(j)
		}
	})
}
