package keyring

import (
	"time"

	"referendum/record"
)

const (
	// These bound how long a question goes without an answer before it is put again.
	askEvery, askAtLeastEvery = 250 * time.Millisecond, 2 * time.Second
	// These bound how long the followers leave an errand to the leader.
	followersWait, longestFollowersWait = time.Second, 10 * time.Second
)

// An errand asks the holders until it has what it wants. A question that is repeated early makes work just
// when every office has most, so its waits grow with how long the whole matter has taken so far.
type errand struct {
	k      *Keyring
	wanted func() bool
	ask    func()
	asked  int           // times, since the last step forward
	since  time.Duration // when the matter began
	last   time.Duration
	stop   func()
}

// begin starts an errand in a matter of some age.
func (k *Keyring) begin(age time.Duration, wanted func() bool, ask func()) *errand {
	e := &errand{k: k, wanted: wanted, ask: ask, since: k.Host.Now() - age, last: k.Host.Now()}
	wait := min(max(age, followersWait), longestFollowersWait)
	if k.status.Leading {
		wait = 0
	}
	e.stop = k.Host.After(wait, e.repeat)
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
	e.stop = e.k.Host.After(min(max((e.last-e.since)/4, askEvery), askAtLeastEvery), e.repeat)
}

// repeat takes a follower's first question for a repeat of the leader's.
func (e *errand) repeat() {
	if isFirst := e.asked == 0 && e.k.status.Leading; !isFirst && e.k.Line.Excuses(e.last, e.k.longestRound()) {
		e.stop = e.k.Host.After(askEvery, e.repeat)
	} else {
		e.hurry()
	}
}

// longestRound returns about the most bytes that one round of questions takes: a key set for each holder.
func (k *Keyring) longestRound() int { return len(k.holders) * record.MaxKeySetSize }

// overdue reports whether some question has had its time, and no answer that helped.
func (e *errand) overdue() bool { return e != nil && e.asked > 1 }
