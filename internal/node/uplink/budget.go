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
	// The pause behind a queue doubles from the first of these to the second.
	firstPause, longestPause = time.Second, 8 * time.Second
)

// A Budget says how much one refill may send. A refill brings a log or a copy up to date while its office
// works without it, so it gets only what the links at its two ends have to spare:
//
//   - On a free link it has no limit.
//   - While either end has a queue, it sends one piece at a time. The pieces halve with each sounding down to 32 KiB,
//     and the pauses between them double up to 8 s. So it never stops altogether.
//   - Once the queue has gone, the pieces follow each other quickly. They double every 2 s, until there is no limit again.
//
// The zero value is that of a link which has never had a queue.
type Budget struct {
	queued    bool
	changedAt time.Duration // when that last changed
	halvings  int           // of the pieces at that time, where 0 is no limit
	sentAt    time.Duration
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
		pause = min(max(b.sentAt-b.changedAt, 0)+firstPause, longestPause)
	} else if b.Piece(now) != Unlimited {
		pause = timing.SoundingGap
	}
	return max(b.sentAt+pause-now, 0)
}

// Sent notes that a piece has been sent or asked for.
func (b *Budget) Sent(now time.Duration) { b.sentAt = now }

// RepeatAfter returns the least time between a question and its repeat, for a machine with some queue on its link.
// Without a queue there is none. With one, the question and its answer are most likely still waiting in it.
// So the pause is the time that both take, or half of what the asker has waited if that is longer, up to 5 s.
func RepeatAfter(queue, waited time.Duration) time.Duration {
	if queue == 0 {
		return 0
	}
	return min(max(2*queue, waited/2), timing.RetimeQueue)
}
