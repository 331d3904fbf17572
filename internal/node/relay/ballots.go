package relay

import (
	"errors"
	"slices"
	"time"

	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/wire"
)

// This file takes an issued run's envelopes to the office, and the replies to
// the voters. A member who lost its connection claims its reply by the envelope's
// label. The office then sees nothing, or the whole bundle again.

// ballots is a run's bundle, and then the replies to it.
type ballots struct {
	lanes   []lane // nil once all are answered
	replies map[ohttp.Label]reply
}

// A reply is the office's answer to one envelope of a bundle, once that is in.
type reply struct {
	to   protocol.Fingerprint
	body []byte
}

// A lane holds the members' envelopes for one referendum, in a random order.
type lane = [][]byte

// A claim asks for a ballot's reply, under the voter's own number for it.
type claim struct {
	id    uint8
	label ohttp.Label
	print protocol.Fingerprint // zero if any will do
}

var withheldFrame = protocol.Frame(protocol.KindWithheld, nil)

func (run *run) issued() bool { return run.kind == record.Issued }

func (w *watcher) claiming() bool { return len(w.claims) > 0 }

func (r *Relay) setBallots(run *run, lanes []lane) {
	envelopes := slices.Concat(lanes...)
	run.ballots = &ballots{lanes, make(map[ohttp.Label]reply, len(envelopes))}
	for _, envelope := range envelopes {
		run.ballots.replies[ohttp.LabelOf(envelope)] = reply{}
	}
	r.keep(run, len(envelopes))
}

// parts divides a bundle that is too large for one message into some of like size.
// It cuts no lane, since the office wants a crowd in each.
func (b *ballots) parts() (parts [][][]byte) {
	total := len(slices.Concat(b.lanes...))
	size := total / max(messagesFor(total), 1)
	for _, l := range b.lanes {
		if last := len(parts) - 1; last >= 0 && len(parts[last]) < size && len(parts[last])+len(l) <= protocol.MaxBundle {
			parts[last] = append(parts[last], l...)
		} else {
			parts = append(parts, slices.Clone(l))
		}
	}
	return parts
}

// post sends the run's bundle. It goes whole every time, also if a part was answered.
func (r *Relay) post(run *run) {
	b, failed := run.ballots, false
	for _, part := range b.parts() {
		var parcels []parcel
		for _, envelope := range part {
			parcels = append(parcels, parcel{envelope, func(body []byte, err error) {
				b.replies[ohttp.LabelOf(envelope)], failed = reply{protocol.FingerprintOf(envelope), body}, failed || errors.Is(err, ErrNoAnswer)
				switch run.sending--; {
				case run.sending > 0:
				case failed:
					r.sendAway(run)
				default:
					b.lanes = nil
					r.answerAll(run)
				}
			}})
		}
		run.sending, r.parcels = run.sending+len(parcels), r.parcels+len(parcels)
		r.dispatch(run.office, run.id, run.source, parcels)
	}
}

// sendAway hangs up on a run's watchers, since another relay may still reach the office.
func (r *Relay) sendAway(run *run) {
	for _, w := range slices.Clone(run.watchers) {
		r.hangup(w)
	}
}

func (r *Relay) takeClaim(w *watcher, body []byte) bool {
	p, err := protocol.ParseParcel(body)
	c, in := claim{id: p.ID}, wire.NewReader(p.Body)
	if in.Fill(c.label[:]); in.Len() > 0 {
		in.Fill(c.print[:])
	}
	if err != nil || in.Done() != nil || len(w.claims) >= maxUnanswered {
		return false
	}
	w.claims = append(w.claims, c)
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
		c := w.claims[0]
		switch reply, found := run.ballots.replies[c.label]; {
		case found && run.ballots.lanes != nil:
			r.post(run)
			return
		case !found || c.print != reply.to && c.print != (protocol.Fingerprint{}):
			w.claims = nil
			r.tell(w, withheldFrame)
			return
		default:
			r.tell(w, protocol.Parcel{ID: c.id, Body: reply.body}.Frame(protocol.KindReply))
		}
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
