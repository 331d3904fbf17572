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

// givenUp returns the keeper offices that the orders give up, until the log leaves out those that they name.
// Beside the named ones those are the silent ones, which a leader leaves out in the same list. A follower calls
// them only once it has the order, when its leader has long been waiting. So it does not wait as long again.
func (r *Replica) givenUp() smallset.Set {
	if r.orders.offices&^r.log.lists.LeftOut().InBoth.Offices == 0 {
		return 0
	}
	answering := r.panel.those(r.answersWithin(r.patience(timing.PeerDoubt)))
	return r.orders.offices | r.panel.members.Offices()&^r.panel.members.MajorityOffices(answering)
}

// giveWaiver ends each turn. A replica that has an order gives one for the end of its log, or for a term that has no entry yet.
// It repeats that at each heartbeat, since a waiver may be lost, or come before its term. It then also calls the
// silent keepers, so that it waives no further entry for one that is back.
func (r *Replica) giveWaiver() {
	w, offices := &r.waivers, r.givenUp()
	if offices == 0 || !r.judge().ChecksKeepers() {
		return
	}
	at := r.log.end()
	if term := r.role().term; at.Term != term {
		at = keeping.ClaimOf(term)
	}
	if r.host.Now()-w.givenAt >= timing.Heartbeat {
		w.givenAt = r.host.Now()
		r.askKeepers()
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

// waived returns the keeper offices that the peer's waiver lets this replica do without, in the term in which it stands or leads.
// That peer may be the liar, so its word counts only for those that this replica gives up too.
func (r *Replica) waived() smallset.Set {
	if r.waivers.gotFor != r.consent.term {
		return 0
	}
	return r.waivers.got.Offices & r.givenUp()
}
