package relay

import (
	"errors"

	"referendum/protocol"
	"referendum/record"
)

// takeEnvelope keeps an envelope until its run's next bundle.
func (r *Relay) takeEnvelope(w *watcher, body []byte) bool {
	p, err := protocol.ParseParcel(body)
	run := w.run
	if err != nil || !validEnvelope(p.Body) || w.unanswered >= maxUnanswered || r.parcels >= maxParcels || run.failed() {
		return false
	}
	if len(run.held) == 0 {
		run.heldSince = r.host.Now()
	}
	w.unanswered++
	r.parcels++
	run.held = append(run.held, parcel{p.Body, func(reply []byte, err error) {
		w.unanswered--
		if err == nil || errors.Is(err, ErrUnopened) {
			r.tell(w, protocol.Parcel{ID: p.ID, Body: reply}.Frame(protocol.KindReply))
		} else {
			r.hangup(w)
		}
	}})
	if run.holdStarted && !run.releasing {
		run.releasing = true
		r.host.After(r.untilNext(stragglerStep), func() { r.release(run) })
	}
	return true
}

// startHold starts the hold once the run is issued and has a watcher. Only time
// ends it. A count of envelopes must not, because junk could make up the count
// and leave one real ballot to travel alone.
func (r *Relay) startHold(run *run) {
	if run.holdStarted || run.kind != record.Issued || !run.wanted() {
		return
	}
	end := run.watched + run.hold
	if r.manifest.RelayOrder(run.office.index, run.id)[0] != r.self {
		end = run.watched + record.FallbackHolds*run.hold
	}
	run.holdStarted, run.releasing = true, true
	r.host.After(max(run.hold, end-r.host.Now()), func() { r.release(run) })
}

func (r *Relay) release(run *run) {
	r.dispatch(run.office, run.id, run.source, run.held)
	run.held, run.releasing = nil, false
}

func (r *Relay) failHeld(run *run, err error) {
	held := run.held
	run.held = nil
	r.fail(held, err)
}
