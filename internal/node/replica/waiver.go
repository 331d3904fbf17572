package replica

import (
	"time"

	"referendum/internal/node/keeping"
	"referendum/internal/timing"
	"referendum/wire"
)

// A follower cannot see that a keeper is silent. So a leader that goes on with too few of them by
// order must show that the order exists, with the waiver of a peer that has it too.

// waivers are the last that this replica has given and got.
type waivers struct {
	givenFor uint64 // a term
	givenAt  time.Duration
	gotFor   uint64
	got      keeping.SignedAck
}

// giveWaiver ends each turn. A replica that has an order gives one for each term.
// It repeats that at each heartbeat, since a waiver may be lost, or come before its term.
func (r *Replica) giveWaiver() {
	if r.orders.offices == 0 || !r.judge().ChecksKeepers() {
		return
	}
	if r.waivers.givenFor == r.role().term && r.host.Now()-r.waivers.givenAt < timing.Heartbeat {
		return
	}
	r.waivers.givenFor, r.waivers.givenAt = r.role().term, r.host.Now()
	waiver := keeping.SignWaiver(r.signer, r.waivers.givenFor)
	for to := range r.peers {
		if r.isPeer(to) {
			r.send(to, append(wire.AppendU64(r.header(to, kindWaiver), r.waivers.givenFor), waiver.Signature[:]...))
		}
	}
}

func (r *Replica) receiveWaiver(from int, in *wire.Reader) error {
	term, waiver := in.U64(), keeping.SignedAck{Replica: from}
	in.Fill(waiver.Signature[:])
	if err := in.Done(); err != nil || r.node == nil {
		return err
	}
	if term == r.role().term && r.judge().IsWaiver(waiver, term, r.id.Replica) {
		r.waivers.gotFor, r.waivers.got = term, waiver
	}
	return nil
}

// waiver returns a peer's for the term in which this replica stands or leads, or nil.
// That peer may be the liar, so its word counts only if this replica has an order too.
func (r *Replica) waiver() *keeping.SignedAck {
	if r.orders.offices == 0 || r.waivers.gotFor != r.consent.term {
		return nil
	}
	return new(r.waivers.got)
}
