// Package outbox repeats what one office has to tell another until that office has acknowledged it.
//
// An [Outbox] stores no messages. In each round its owner works out from the applied log what is still owed, and sends that.
// Every replica does so, and acknowledgements are kept only in memory. A failover or a restart can therefore
// cause a statement to be sent again, but never to be forgotten. Receivers must take a repeat without harm.
//
// The outbox decides when the rounds are:
//
//   - News leaves at once, so that no timer stands between the close and a total.
//   - A repeat follows after a quarter of the time that the matter has waited so far, but no sooner
//     than [ShortestPause]. For example, what has had no answer for 8 s is next sent 2 s later.
//   - No repeat is sent while the office's line is full, for as long as [uplink.Line.Excuses] allows. That
//     is 20 s for a small round, counted anew whenever the office has finished mixing another batch.
//   - Once a round finds nothing owed, no timer runs.
//
// It runs in host turns.
package outbox

import (
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/uplink"
)

// ShortestPause is the least time between a round and its repeat.
const ShortestPause = 250 * time.Millisecond

// An Outbox times the rounds of one matter, such as a seal or a book of returns. It is idle at first, and must not be copied once it is used.
type Outbox struct {
	Host host.Host
	Line *uplink.Line
	// Round sends all that is still owed, and reports whether another round is needed.
	Round func() (again bool)
	// Longest is the longest pause, and so the longest that the matter waits after a cut link has healed.
	Longest time.Duration
	// Bytes is about the most that a round and its answers put on the line. It may be zero if they are small.
	Bytes int

	began, sentAt time.Duration
	stop          func() // of the next round's timer, or nil
}

// Send says that there is news. It makes a round at once, and the pauses start short again.
func (o *Outbox) Send() {
	o.began = o.Host.Now()
	o.Hurry()
}

// Hurry makes a round at once, and leaves the pauses as long as they have become.
func (o *Outbox) Hurry() {
	o.cancel()
	if o.sentAt = o.Host.Now(); o.Round() {
		o.after(min(max((o.sentAt-o.began)/4, ShortestPause), o.Longest), o.repeat)
	}
}

// Start takes up a matter that is already of some age, and makes its first round in a later turn. A replica
// that waits leaves the first copy to a colleague. So its own first round is a repeat, which a full line holds back.
func (o *Outbox) Start(age, wait time.Duration) {
	o.began, o.sentAt = o.Host.Now()-age, o.Host.Now()
	if wait == 0 {
		o.after(0, o.Hurry)
	} else {
		o.after(wait, o.repeat)
	}
}

func (o *Outbox) repeat() {
	if o.Line.Excuses(o.sentAt, o.Bytes) {
		o.after(ShortestPause, o.repeat)
	} else {
		o.Hurry()
	}
}

func (o *Outbox) after(pause time.Duration, next func()) {
	o.cancel()
	o.stop = o.Host.After(pause, func() {
		o.stop = nil
		next()
	})
}

func (o *Outbox) cancel() {
	if o.stop != nil {
		o.stop()
		o.stop = nil
	}
}
