package relay

import (
	"errors"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/shuffle"
)

const (
	// maxParcels is the most envelopes that the relay has in its care.
	maxParcels = 1 << 16

	// queryStep spaces the bundles of proof queries.
	queryStep = 50 * time.Millisecond

	// A bundle moves on when its replica has said nothing at all for
	// replyTimeout. One that answers other bundles is only busy, and gets
	// busyTimeout: each try costs a replica the opening of every envelope, so
	// eager retries would keep an overloaded office overloaded.
	replyTimeout = 1500 * time.Millisecond
	busyTimeout  = 6 * time.Second
	// maxPause is the longest wait after a bundle has been declined.
	maxPause = time.Second
	// giveUp is how long a bundle is tried before its voters are sent elsewhere.
	giveUp = 20 * time.Second
)

// The reasons why a proof query gets no reply.
var (
	ErrNotRelay = errors.New("this replica is not a relay of that office")
	ErrBusy     = errors.New("the relay has no room for more envelopes")
	ErrNoAnswer = errors.New("the office did not answer the relay")
	ErrUnopened = errors.New("the office could not open the envelope")
)

// A parcel is an envelope and the way back to its sender.
type parcel struct {
	envelope []byte
	done     func(reply []byte, err error)
}

// A bundle is a set of envelopes on their way to the office.
type bundle struct {
	office  *office
	message protocol.Dispatch
	parcels []parcel
	expires time.Duration

	replica int // that has it, or -1 between tries
	next    int // to try
	tries   int
	sent    time.Duration
	due     time.Duration
}

func validEnvelope(envelope []byte) bool {
	return len(envelope) > 0 && len(envelope) <= protocol.MaxEnvelope
}

// Oblivious sends a proof query to an office, and calls done once. It needs
// no crowd: a query comes after the seal, and follows nothing done by name.
func (r *Relay) Oblivious(office int, envelope []byte, done func(reply []byte, err error)) {
	o := r.office(office)
	switch {
	case o == nil:
		done(nil, ErrNotRelay)
	case !validEnvelope(envelope):
		done(nil, ErrUnopened)
	case !r.roomForParcel():
		done(nil, ErrBusy)
	default:
		r.parcels++
		if o.queries = append(o.queries, parcel{envelope, done}); len(o.queries) == 1 {
			r.host.After(r.untilNext(queryStep), func() {
				r.dispatch(o, shuffle.RunID{}, o.contact, o.queries)
				o.queries = nil
			})
		}
	}
}

func messagesFor(envelopes int) int { return (envelopes + protocol.MaxBundle - 1) / protocol.MaxBundle }

// dispatch sends parcels in a random order, in as few bundles as they fit and
// of equal size, so that none is left in a small remainder.
func (r *Relay) dispatch(o *office, run shuffle.RunID, preferred int, parcels []parcel) {
	r.random.Shuffle(len(parcels), func(i, j int) { parcels[i], parcels[j] = parcels[j], parcels[i] })
	now := r.host.Now()
	for left := messagesFor(len(parcels)); left > 0; left-- {
		size := len(parcels) / left
		r.lastBundle++
		b := &bundle{
			office: o, parcels: parcels[:size], expires: now + giveUp, next: o.pickForBundle(preferred, now),
			message: protocol.Dispatch{Topic: protocol.TopicBundle, Run: run, Bundle: r.lastBundle, Items: make([][]byte, size)},
		}
		for i, p := range b.parcels {
			b.message.Items[i] = p.envelope
		}
		parcels = parcels[size:]
		r.bundles = append(r.bundles, b)
		r.try(b)
		r.wake()
	}
}

// round counts the times that every replica has been tried, up to 3.
func (b *bundle) round() int { return min(b.tries/len(b.office.replicas), 3) }

// try sends the same bundle each time, so a second try tells nothing new.
func (r *Relay) try(b *bundle) {
	now := r.host.Now()
	b.replica = b.office.pick(b.next, now)
	b.next, b.sent, b.due = b.replica+1, now, now+min(replyTimeout<<b.round(), busyTimeout)
	b.tries++
	r.send(b.office, b.replica, b.message)
}

// reroute moves a bundle on from a replica that will not answer it. After one
// round the tries slow down, or an office without a leader would be flooded.
func (r *Relay) reroute(b *bundle) {
	if b.round() == 0 {
		r.try(b)
	} else {
		b.replica, b.due = -1, r.host.Now()+maxPause>>(3-b.round())-tick/2
	}
}

// tendBundle reports whether b is still on its way.
func (r *Relay) tendBundle(b *bundle, now time.Duration) bool {
	if now >= b.expires {
		r.fail(b.parcels, ErrNoAnswer)
		return false
	}
	if now < b.due {
		return true
	}
	if b.replica >= 0 {
		if now-b.office.replicas[b.replica].heard < replyTimeout && now-b.sent < busyTimeout {
			return true
		}
		b.office.avoid(b.replica, now)
	}
	r.try(b)
	return true
}

func (r *Relay) fail(parcels []parcel, err error) {
	r.parcels -= len(parcels)
	for _, p := range parcels {
		p.done(nil, err)
	}
}

func (r *Relay) findBundle(o *office, d protocol.Dispatch) *bundle {
	for _, b := range r.bundles {
		if b.office == o && b.message.Bundle == d.Bundle {
			return b
		}
	}
	return nil
}

// answered takes the first full answer, also from a replica that was given up on.
func (r *Relay) answered(o *office, d protocol.Dispatch) {
	b := r.findBundle(o, d)
	if b == nil || len(d.Items) != len(b.parcels) {
		return
	}
	r.bundles = slices.DeleteFunc(r.bundles, func(other *bundle) bool { return other == b })
	r.parcels -= len(b.parcels)
	for i, p := range b.parcels {
		if len(d.Items[i]) == 0 {
			p.done(nil, ErrUnopened)
		} else {
			p.done(d.Items[i], nil)
		}
	}
}
