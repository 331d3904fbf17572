package relay

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// This file is the first relay's care of envelopes, from a run's start to its
// outcome. A voter has let go of them before it could check that outcome, so the
// relay checks in its place: envelopes leave only for one set of members, which is
// a crowd, and never for a run whose keys it has had opened.

// maxKept is the most deposited envelopes, or replies to them, that the relay keeps.
const maxKept = 1 << 16

var (
	errPasses       = errors.New("it does not give a pass for each place of a ring")
	errNotFirst     = errors.New("it begins a run that has another first relay")
	errOtherMembers = errors.New("it names other members than earlier news did")
	errPacked       = errors.New("it asks for the keys of a run whose ballots have left")
)

// A locker is one place's deposit.
type locker struct {
	pass      protocol.Pass
	envelopes []protocol.Parcel
	full      bool
}

var heldFrame = protocol.Frame(protocol.KindHeld, nil)

// missedAfter is how long ordinary voters may take to notice that their relay is gone.
const missedAfter = protocol.RelaySilence + 1500*time.Millisecond

// Restarted says that an earlier process may have held deposits. Until their voters
// have missed it they still send vectors, so a deposit taken now could be their run's only one.
func (r *Relay) Restarted() { r.opened += missedAfter }

// TakesDeposits reports whether a run that starts now can use this relay.
func (r *Relay) TakesDeposits() bool { return r.host.Now() >= r.opened }

// begin opens a run's lockers. The office says this once, so a relay that has
// lost some deposits takes no more, and the run is void.
func (r *Relay) begin(o *office, from int, d protocol.Dispatch) error {
	if len(d.Items) == 0 || len(d.Items) > federation.MaxBatch ||
		slices.ContainsFunc(d.Items, func(pass []byte) bool { return len(pass) != len(protocol.Pass{}) }) {
		return errPasses
	}
	if r.first(o, d.Run) != r.self {
		return errNotFirst
	}
	run := r.run(o, d.Run)
	if run == nil || run.lockers != nil || run.shut() {
		return nil
	}
	run.source, run.askTo, run.askAt = from, from, r.host.Now()+askEvery
	for _, pass := range d.Items {
		run.lockers = append(run.lockers, locker{pass: protocol.Pass(pass)})
	}
	for _, w := range slices.Clone(run.watchers) {
		if w.deposit != nil && !r.store(w) {
			r.hangup(w)
		}
	}
	return nil
}

func (r *Relay) first(o *office, id shuffle.RunID) federation.ReplicaID {
	return r.manifest.RelayOrder(o.index, id)[0]
}

// shut reports whether it is too late for a deposit to make anyone a member.
func (run *run) shut() bool { return run.kind != 0 || run.members.Size() > 0 }

// takeDeposit takes one deposit for each Watch. It may come before the run has begun here.
// It must not be so old that the run's other deposits may have been lost or forgotten.
func (r *Relay) takeDeposit(w *watcher, body []byte) bool {
	deposit, err := protocol.ParseDeposit(body)
	if err != nil || w.deposit != nil || deposit.Since > r.host.Now()-r.opened || deposit.Since >= remember {
		return false
	}
	w.deposit = &deposit
	return w.run.lockers == nil || w.run.shut() || r.store(w)
}

// store puts a watcher's deposit in its locker, and tells it so. The same deposit
// may come again on a new connection, but no other can take its place.
func (r *Relay) store(w *watcher) bool {
	run, d := w.run, w.deposit
	if d.Place >= len(run.lockers) || run.lockers[d.Place].pass != d.Pass {
		return false
	}
	l := &run.lockers[d.Place]
	if !l.full && r.roomToKeep(len(d.Envelopes)) {
		l.envelopes, l.full = d.Envelopes, true
		r.keep(run, run.kept+len(d.Envelopes))
	}
	if !l.full || !slices.EqualFunc(l.envelopes, d.Envelopes, func(a, b protocol.Parcel) bool { return bytes.Equal(a.Body, b.Body) }) {
		return false
	}
	for _, p := range d.Envelopes {
		w.claims = append(w.claims, claim{id: p.ID, label: ohttp.LabelOf(p.Body)})
	}
	w.held = true
	r.tell(w, heldFrame)
	return true
}

// roomToKeep makes room, if need be, at the cost of replies that a spare can bring back.
func (r *Relay) roomToKeep(envelopes int) bool {
	for r.kept+envelopes > maxKept {
		if !r.shed(func(run *run) bool { return run.ballots != nil && run.sending == 0 }) {
			return false
		}
	}
	return true
}

func (r *Relay) keep(run *run, envelopes int) {
	r.kept += envelopes - run.kept
	run.kept = envelopes
}

// fixMembers holds the office to the first members that it names. Were they to
// change, it could get the ballot of a voter whose pad key it has had rebuilt.
func (r *Relay) fixMembers(run *run, members shuffle.Places) error {
	if err := members.CheckCrowd(r.manifest.Mixing.Floor); err != nil {
		return err
	}
	if run.members.Size() > 0 && run.members != members {
		return errOtherMembers
	}
	run.members = members
	return nil
}

// deposited returns the members' envelopes. A deposit lists them in the order of the run's lanes.
func (r *Relay) deposited(run *run) (lanes []lane) {
	for place, l := range run.lockers {
		if !run.members.Has(place) {
			continue
		}
		for i, p := range l.envelopes {
			if i == len(lanes) {
				lanes = append(lanes, nil)
			}
			lanes[i] = append(lanes[i], p.Body)
		}
	}
	for _, l := range lanes {
		r.random.Shuffle(len(l), func(i, j int) { l[i], l[j] = l[j], l[i] })
	}
	return lanes
}

// settleDeposits sends the envelopes of an issued run's members, and destroys all others.
// Lockers that made no spare may have been opened after a restart, and hold only
// part of the bundle. The spare in the log has all of it.
func (r *Relay) settleDeposits(run *run, outcome *record.Outcome) error {
	switch {
	case outcome.Kind == record.Blame && run.packed:
		return errPacked
	case outcome.Kind == record.Issued:
		if err := r.fixMembers(run, outcome.Members); err != nil {
			return err
		}
	}
	if r.keep(run, 0); outcome.Kind == record.Issued && run.packed {
		r.setBallots(run, r.deposited(run))
		r.post(run)
	}
	run.lockers = nil
	return nil
}
