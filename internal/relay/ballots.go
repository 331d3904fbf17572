package relay

import (
	"errors"
	"slices"
	"time"

	"referendum/internal/ohttp"
	"referendum/protocol"
	"referendum/record"
)

// This file takes an issued run's envelopes to the office, and the replies to
// the voters. A member who lost its connection claims its reply by the envelope's
// label. The office then sees nothing, or the whole bundle again.

// A ballot is one envelope of a run's bundle, and then the reply to it.
type ballot struct {
	order           int
	envelope, reply []byte // the envelope is nil once it is answered
}

// A claim asks for a ballot's reply, under the voter's own number for it.
type claim struct {
	id    uint8
	label ohttp.Label
}

var withheldFrame = protocol.Frame(protocol.KindWithheld, nil)

func (run *run) issued() bool { return run.kind == record.Issued }

func (w *watcher) claiming() bool { return len(w.claims) > 0 }

func (r *Relay) setBallots(run *run, envelopes [][]byte) {
	run.ballots = make(map[ohttp.Label]*ballot, len(envelopes))
	for i, envelope := range envelopes {
		run.ballots[ohttp.LabelOf(envelope)] = &ballot{order: i, envelope: envelope}
	}
	r.keep(run, len(run.ballots))
}

// post sends the envelopes of the run's bundle that have no reply.
func (r *Relay) post(run *run) {
	var unanswered []*ballot
	for _, b := range run.ballots {
		if b.envelope != nil {
			unanswered = append(unanswered, b)
		}
	}
	slices.SortFunc(unanswered, func(a, b *ballot) int { return a.order - b.order })
	parcels := make([]parcel, len(unanswered))
	for i, b := range unanswered {
		parcels[i] = parcel{b.envelope, func(reply []byte, err error) {
			if run.sending--; errors.Is(err, ErrNoAnswer) {
				r.sendAway(run)
				return
			}
			if b.envelope, b.reply = nil, reply; run.sending == 0 {
				r.answerAll(run)
			}
		}}
	}
	run.sending, r.parcels = len(parcels), r.parcels+len(parcels)
	r.dispatch(run.office, run.id, run.source, parcels)
}

// sendAway hangs up on a run's watchers, since another relay may still reach the office.
func (r *Relay) sendAway(run *run) {
	for _, w := range slices.Clone(run.watchers) {
		r.hangup(w)
	}
}

func (r *Relay) takeClaim(w *watcher, body []byte) bool {
	p, err := protocol.ParseParcel(body)
	if err != nil || len(p.Body) != len(ohttp.Label{}) || len(w.claims) >= maxUnanswered {
		return false
	}
	w.claims = append(w.claims, claim{p.ID, ohttp.Label(p.Body)})
	r.answer(w)
	return true
}

func (r *Relay) answerAll(run *run) {
	for _, w := range run.watchers {
		r.answer(w)
	}
}

// answer hands a watcher the replies that it claims. It has the bundle sent if
// one of them is lacking.
func (r *Relay) answer(w *watcher) {
	run := w.run
	if run.ballots == nil || run.sending > 0 {
		return
	}
	r.catchUp(w)
	if w.held && !run.members.Has(w.deposit.Place) {
		w.claims = nil // the outcome tells it so
	}
	for ; w.claiming(); w.claims = w.claims[1:] {
		switch b := run.ballots[w.claims[0].label]; {
		case b == nil:
			r.refuseClaims(w)
			return
		case b.envelope != nil:
			r.post(run)
			return
		default:
			r.tell(w, protocol.Parcel{ID: w.claims[0].id, Body: b.reply}.Frame(protocol.KindReply))
		}
	}
}

func (r *Relay) refuseClaims(w *watcher) {
	if w.claiming() {
		w.claims = nil
		r.tell(w, withheldFrame)
	}
}

// takeEnvelope keeps for the next tick a ballot that was not deposited, as when
// its choice was made on a later visit.
func (r *Relay) takeEnvelope(w *watcher, body []byte) bool {
	p, err := protocol.ParseParcel(body)
	run := w.run
	if err != nil || !validEnvelope(p.Body) || w.unanswered >= maxUnanswered || run.failed() || !r.roomForParcel() || w.conn == 0 {
		return false
	}
	if len(run.late) == 0 {
		run.lateSince = r.host.Now()
	}
	w.unanswered++
	r.parcels++
	run.late = append(run.late, parcel{p.Body, func(reply []byte, err error) {
		w.unanswered--
		if err == nil || errors.Is(err, ErrUnopened) {
			r.tell(w, protocol.Parcel{ID: p.ID, Body: reply}.Frame(protocol.KindReply))
		} else {
			r.hangup(w)
		}
	}})
	return true
}

// roomForParcel makes room, if need be, at the cost of envelopes that anyone
// could have left waiting: those of a run that is not issued.
func (r *Relay) roomForParcel() bool {
	for r.parcels >= maxParcels {
		i := slices.IndexFunc(r.runList, func(run *run) bool { return len(run.late) > 0 && !run.issued() })
		if i < 0 {
			return false
		}
		r.failLate(r.runList[i], ErrBusy)
	}
	return true
}

func (r *Relay) tendLate(run *run, now time.Duration) {
	switch {
	case run.issued():
		r.dispatch(run.office, run.id, run.source, run.late)
		run.late = nil
	case now-run.lateSince >= giveUp:
		r.failLate(run, ErrNoAnswer)
	}
}

func (r *Relay) failLate(run *run, err error) {
	late := run.late
	run.late = nil
	r.fail(late, err)
}
