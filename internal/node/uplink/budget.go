package uplink

import (
	"math"
	"time"

	"referendum/internal/timing"
)

const (
	// Unlimited is what a [Budget] allows on a free link.
	Unlimited = math.MaxInt

	leastPiece = 32 << 10
	// After so many doublings of leastPiece, the link counts as free again.
	doublings = 7
	// A queue shows only a second or so after it has begun, so pieces must double more slowly than that.
	doublingTime = 2 * time.Second
	// A new queue takes the pieces down to 512 KiB at once.
	doublingsAtQueue = 4
	// queuedPause is the time between two pieces behind a queue.
	queuedPause = 8 * time.Second
)

// A Budget says how much one refill may send. A refill brings a log or a copy up to date while its office
// works without it, so it gets only what the links at its two ends have to spare:
//
//   - It begins with one piece of 32 KiB, since dozens of refills begin together when a machine returns.
//   - While neither end has a queue, a piece that arrives promptly is followed at once by one of twice the size.
//     So all refills of a machine stop growing as soon as they fill its link together. Slower pieces double every 2 s.
//     After 2 MiB there is no limit.
//   - While either end has a queue, the pieces halve with each sounding down to 32 KiB, and are 8 s apart.
//     So it never stops altogether.
//
// The zero value is that of a link which has never had a queue.
type Budget struct {
	queued    bool
	changedAt time.Duration // when that last changed
	halvings  int           // of the pieces at that time, where 0 is no limit
	sentAt    time.Duration
	prompt    bool // the last piece has arrived promptly, or there has been none
}

// Begin says that a refill begins, and knows nothing yet of what its links have to spare.
func (b *Budget) Begin(now time.Duration) { b.halvings, b.changedAt, b.prompt = doublings, now, true }

// Arrived says that the last piece is known to have arrived.
func (b *Budget) Arrived(now time.Duration) {
	if b.prompt = !b.queued && now-b.sentAt < timing.ShortQueue; b.prompt {
		b.halvings, b.changedAt = max(b.halvingsAt(now)-1, 0), now
	}
}

// SetQueued says whether either end has a queue now.
func (b *Budget) SetQueued(now time.Duration, queued bool) {
	if queued == b.queued {
		return
	}
	b.halvings = b.halvingsAt(now)
	if b.queued, b.changedAt = queued, now; queued {
		b.halvings = max(b.halvings+1, doublings-doublingsAtQueue)
	}
}

func (b *Budget) halvingsAt(now time.Duration) int {
	if b.queued {
		return min(b.halvings+int((now-b.changedAt)/timing.SoundingGap), doublings)
	}
	return max(b.halvings-int((now-b.changedAt)/doublingTime), 0)
}

// Piece returns how many bytes the next piece may have, or [Unlimited]. A single entry may be larger.
func (b *Budget) Piece(now time.Duration) int {
	if halvings := b.halvingsAt(now); halvings > 0 {
		return leastPiece << (doublings - halvings)
	}
	return Unlimited
}

// Wait returns how long the next piece must wait, if the queue stays as it is.
func (b *Budget) Wait(now time.Duration) time.Duration {
	var pause time.Duration
	if b.queued {
		pause = queuedPause
	} else if !b.prompt && b.Piece(now) != Unlimited {
		pause = timing.SoundingGap
	}
	return max(b.sentAt+pause-now, 0)
}

// Sent notes that a piece has been sent or asked for.
func (b *Budget) Sent(now time.Duration) { b.sentAt, b.prompt = now, false }

// RepeatAfter returns the least time between a question and its repeat, for a machine with some queue on its link.
// Without a queue there is none. With one, the question and its answer are most likely still waiting in it.
// So the pause is the time that both take, or half of what the asker has waited if that is longer, up to 5 s.
func RepeatAfter(queue, waited time.Duration) time.Duration {
	if queue == 0 {
		return 0
	}
	return min(max(2*queue, waited/2), timing.RetimeQueue)
}
