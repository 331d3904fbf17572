package keyring

import (
	"time"

	"referendum/internal/node/outbox"
	"referendum/record"
)

const (
	// longestPause is the longest that a question goes without an answer before it is put again.
	longestPause = 2 * time.Second
	// These bound how long the followers leave an errand to the leader.
	followersWait, longestFollowersWait = time.Second, 10 * time.Second
)

// An errand asks the holders until it has what it wants.
type errand struct {
	outbox outbox.Outbox
	asked  int // times, since the last step forward
}

// begin starts an errand in a matter of some age.
func (k *Keyring) begin(age time.Duration, wanted func() bool, ask func()) *errand {
	e := new(errand)
	e.outbox = outbox.Outbox{Host: k.Host, Line: k.Line, Longest: longestPause, Bytes: k.longestRound(), Round: func() bool {
		if !wanted() {
			return false
		}
		k.backlog.Resend()
		ask()
		e.asked++
		return true
	}}
	k.start(e, age)
	return e
}

// start has the leader ask at once, and a follower only once the leader has had its time.
func (k *Keyring) start(e *errand, age time.Duration) {
	wait := min(max(age, followersWait), longestFollowersWait)
	if k.status.Leading {
		wait = 0
	}
	e.asked = 0
	e.outbox.Start(age, wait)
}

// hurry asks now. An errand that has not begun is nil, and does nothing.
func (e *errand) hurry() {
	if e != nil {
		e.outbox.Hurry()
	}
}

// longestRound returns about the most bytes that one round of questions takes: a key set for each holder.
func (k *Keyring) longestRound() int { return len(k.holders) * record.MaxKeySetSize }

// overdue reports whether some question has had its time, and no answer that helped.
func (e *errand) overdue() bool { return e != nil && e.asked > 1 }
