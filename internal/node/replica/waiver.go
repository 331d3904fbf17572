package replica

import (
	"time"

	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/internal/node/keeping"
	"referendum/internal/timing"
	"referendum/wire"
)

// A leader that goes on with too few keepers by order could be lying. So it must
// show the waiver of a peer that has the order too, and that gives up the same keepers.

// waivers are the last that this replica has given, and the best that it has got.
type waivers struct {
	givenFor chain.Head
	givenUp  smallset.Set
	givenAt  time.Duration
	gotFor   uint64 // a term
	got      keeping.Waiver
}

// givenUp returns the keeper offices that the orders name, until the log leaves them all out.
func (r *Replica) givenUp() smallset.Set {
	if r.orders.offices&^r.log.lists.LeftOut().InBoth.Offices == 0 {
		return 0
	}
	return r.orders.offices
}

// giveWaiver ends each turn. A replica that has an order gives one for the end of its log, or for a term that has no entry yet.
// It repeats that at each heartbeat, since a waiver may be lost, or come before its term.
func (r *Replica) giveWaiver() {
	w, offices := &r.waivers, r.givenUp()
	if offices == 0 {
		return
	}
	at := r.log.end()
	if term := r.role().term; at.Term != term {
		at = keeping.ClaimOf(term)
	}
	if r.host.Now()-w.givenAt >= timing.Heartbeat {
		w.givenAt = r.host.Now()
	} else if at == w.givenFor && offices == w.givenUp {
		return
	}
	w.givenFor, w.givenUp = at, offices
	waiver := keeping.SignWaiver(r.signer, at, offices)
	for to := range r.peers {
		if r.isPeer(to) {
			r.send(to, waiver.Append(wire.AppendU64(r.header(to, kindWaiver), at.Term)))
		}
	}
}

func (r *Replica) receiveWaiver(in *wire.Reader) error {
	term, waiver := in.U64(), keeping.ReadWaiver(in)
	if err := in.Done(); err != nil || r.node == nil || term != r.role().term {
		return err
	}
	at := keeping.ClaimOf(term)
	if waiver.Index > 0 {
		at = r.log.head(waiver.Index)
	}
	// One that waives less replaces the last only once that has nothing more to certify.
	w := &r.waivers
	isSpent := w.gotFor != term || r.role().leader == r.id.Replica && w.got.Index <= r.consent.keptIndex
	if (isSpent || w.got.Offices&r.givenUp()&^waiver.Offices == 0) && at.Term == term && r.judge().IsWaiver(waiver, at, r.id.Replica) {
		w.gotFor, w.got = term, waiver
	}
	return nil
}

// waived returns the keeper offices that the peer's waiver lets this replica do without, in its present term.
// That peer may be the liar, so its word counts only for those that this replica gives up too.
func (r *Replica) waived() smallset.Set {
	if r.waivers.gotFor != r.role().term {
		return 0
	}
	return r.waivers.got.Offices & r.givenUp()
}
