// Package run takes a batch of voters from its roster to the entry that ends it, and
// keeps the stock of relays' keys that runs need.
//
// It knows voters only by their positions in a batch, and nothing of who waits or of the
// hours. Plain events go in and [Effect] values come out, so it needs no more of its
// replica than a host, a signer and the ballot box. It runs in host turns.
//
// Every run that starts ends with exactly one [Ended], unless the term ends first.
package run

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/shuffle"
	"referendum/sig"
)

// Config is what a Runner works with.
type Config struct {
	// Host must do nothing more for the Runner once its term is over.
	Host   host.Host
	Signer *federation.Signer
	Roll   *federation.Roll
	Box    *ballotbox.Box
	Term   uint64
	// Far, if set, returns the round trip to other offices, or zero.
	Far func() time.Duration
}

// A Runner has one replica's runs in one term.
type Runner struct {
	Config
	manifest *federation.Manifest
	office   *federation.Office

	runs      []*run // those that have not ended, the oldest first
	byID      map[shuffle.RunID]*run
	relays    []relay
	nextRelay int
	fast      bool // a request to mix has got through quickly in this term, and most have not crawled since
	carried   int  // how many requests were on the line when the last such one did
	effects   []Effect
}

// A Batch is the voters of one run, by position.
type Batch struct {
	Lanes federation.Lanes
	Seats []Seat
	// Left is the time until the hard stop.
	Left time.Duration
}

// A Seat is what a run knows of one voter.
type Seat struct {
	Credential sig.PublicKey
	Lanes      federation.Lanes // those that it wants
	Offer      shuffle.Offer
	Pace       Pace
}

// New returns a Runner with no keys in stock.
func New(config Config) *Runner {
	m := config.Signer.Manifest()
	office := &m.Offices[config.Signer.ID().Office]
	return &Runner{Config: config, manifest: m, office: office, byID: map[shuffle.RunID]*run{}, relays: make([]relay, len(office.Relays))}
}

// Take returns the effects since the last call, in order.
func (n *Runner) Take() []Effect {
	effects := n.effects
	n.effects = nil
	return effects
}

func (n *Runner) emit(effect Effect) { n.effects = append(n.effects, effect) }

// Answer takes a frame from the voter at a position. One that is out of turn is passed over.
func (n *Runner) Answer(id shuffle.RunID, position int, frame []byte) {
	if r := n.byID[id]; r != nil && r.seats[position].pending {
		r.answer(&r.seats[position], frame)
	}
}

// Leave says that the voter at a position will send nothing more.
func (n *Runner) Leave(id shuffle.RunID, position int) {
	if r := n.byID[id]; r != nil {
		r.stopAwaiting(&r.seats[position])
	}
}

// Abandon voids a run as soon as it can, unless it has ended.
func (n *Runner) Abandon(id shuffle.RunID) {
	if r := n.byID[id]; r != nil {
		r.abandon()
	}
}

func (n *Runner) forget(r *run) {
	delete(n.byID, r.id)
	n.runs = slices.DeleteFunc(n.runs, func(other *run) bool { return other == r })
}
