package line

import (
	"time"

	"referendum/internal/timing"
)

// A pacer decides when the next entry of lodgements begins. Entries are costly, so each begins as late as
// its lodgers can afford. It has no clock, and its times are on the host's. The zero value has seen no entry.
type pacer struct {
	waiting bool          // some lodgements have no entry yet
	due     time.Duration // of that one

	// These follow from the last entry.
	notBefore, forTheLate, lull time.Duration
}

// add takes a lodger whose entry should begin by some time. One who has missed that by much hurries
// nothing, or an office that is overloaded would make more entries, and so fall further behind.
func (p *pacer) add(due, now time.Duration) {
	switch {
	case now >= p.lull:
		due = now
	case now > due+timing.Tick:
		due = p.forTheLate
	default:
		due = max(due, p.notBefore)
	}
	if !p.waiting || due < p.due {
		p.waiting, p.due = true, due
	}
}

// hurry has those who are waiting wait no longer.
func (p *pacer) hurry() { p.due = 0 }

// next returns when the entry of those who are waiting begins.
func (p *pacer) next() time.Duration { return p.due }

// began notes an entry with the lodgements of some voters.
func (p *pacer) began(voters int, now time.Duration) {
	gap := timing.GapAfter(voters)
	*p = pacer{notBefore: now + gap/2, forTheLate: now + gap, lull: now + timing.LodgeLull}
}
