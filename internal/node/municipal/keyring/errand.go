package keyring

import "time"

const (
	// askEvery is how long a question goes without an answer before it is put again.
	askEvery = 250 * time.Millisecond
	// On a slow line it may be this long, since to ask elsewhere would only add to the load.
	// A holder that pretends to be slow gains no more than that.
	askSlowlyEvery = 4 * time.Second
	// followersWait is how long the followers leave an errand to the leader.
	followersWait = time.Second
)

// An errand asks the holders until it has what it wants. Each question has the whole of
// askEvery, since one that is repeated early makes work just when every office has most.
type errand struct {
	k      *Keyring
	wanted func() bool
	ask    func()
	asked  int // times, since the last step forward
	last   time.Duration
	stop   func()
}

func (k *Keyring) begin(wanted func() bool, ask func()) *errand {
	e := &errand{k: k, wanted: wanted, ask: ask}
	wait := followersWait
	if k.status.Leading {
		wait = 0
	}
	e.stop = k.Host.After(wait, e.hurry)
	return e
}

// hurry asks now. An errand that has not begun is nil, and does nothing.
func (e *errand) hurry() {
	if e == nil || !e.wanted() {
		return
	}
	e.stop()
	e.k.backlog.Resend()
	e.ask()
	e.asked, e.last = e.asked+1, e.k.Host.Now()
	e.stop = e.k.Host.After(askEvery, e.repeat)
}

func (e *errand) repeat() {
	if now := e.k.Host.Now(); now < e.k.slowUntil && now-e.last < askSlowlyEvery {
		e.stop = e.k.Host.After(askEvery, e.repeat)
	} else {
		e.hurry()
	}
}

// overdue reports whether some question has had its time, and no answer that helped.
func (e *errand) overdue() bool { return e != nil && e.asked > 1 }
