package voter

import (
	"time"

	"referendum/federation"
)

// A Link names one connection of a Session. Numbers are never used again, so
// an event from a connection that was given up is recognised and ignored.
type Link int

// An Action is what an Effect asks for.
type Action uint8

// The actions, with the fields of Effect that each one uses.
const (
	// Dial opens Link to the replica To, with Data as its first frame. Answer with Connected or Closed.
	Dial Action = iota + 1
	// Send sends the frame Data on Link. If that fails, answer with Closed.
	Send
	// Close delivers what was sent on Link and then closes it, or ends its dial.
	Close
	// Save replaces the stored wallet with Data. No later effect may be carried
	// out until Data would survive a crash; if it cannot be saved, none at all.
	Save
	// SetTimer asks for a call of Timer at the time At, in place of any other.
	SetTimer
	// Report passes Progress on to the user.
	Report
)

// An Effect is something that a Session asks of its driver. Effects must be
// carried out in order.
type Effect struct {
	Action   Action
	Link     Link
	To       federation.ReplicaID
	Data     []byte
	At       time.Duration
	Progress *Progress
}

// An outbox collects the effects of one event.
type outbox struct {
	effects []Effect
	links   Link // the last one handed out
}

func (o *outbox) add(e Effect) { o.effects = append(o.effects, e) }

func (o *outbox) dial(to federation.ReplicaID, first []byte) Link {
	o.links++
	o.add(Effect{Action: Dial, Link: o.links, To: to, Data: first})
	return o.links
}

func (o *outbox) close(link Link) { o.add(Effect{Action: Close, Link: link}) }

func (o *outbox) report(p Progress) { o.add(Effect{Action: Report, Progress: &p}) }

func (o *outbox) take() []Effect {
	effects := o.effects
	o.effects = nil
	return effects
}
