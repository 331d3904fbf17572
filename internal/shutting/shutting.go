// Package shutting has the rule by which a town shuts its doors. It has no clock and no state, so
// that the town's leader and an auditor can work out the same time from the same list.
//
// An interruption is a span in which the office cannot show that voters could reach it. After
// one, the office must stay open for a way back, which is the time that a voter's device needs to
// try again and get through. "The close" in docs/protocol.md has the rule in words, and
// verifier/src/shutting.js repeats it. Seals of version 5 are audited by it, so a change that
// makes an office wait longer needs a new version of the seal.
package shutting

import (
	"math"
	"slices"
	"time"

	"referendum/internal/timing"
)

// LongAgo is a time before every interruption. Hours can be added to it and taken from it.
const LongAgo = time.Duration(math.MinInt64 / 4)

// longestReport is how long after last call a report counts at most, unless another interruption has
// only just ended. It is the default closing time, so that by default a report hardly ever delays a total.
const longestReport = 12 * time.Minute

// A Rule has what the time of shutting depends on, apart from the interruptions.
// All its times, and those of the lists that it is given, count from last call.
type Rule struct {
	Office timing.Office
	// Closes is the closing time.
	Closes time.Duration
	// Farthest is the longest round trip that the office has seen of a voter. It can only make
	// the office wait longer, so an auditor leaves it out.
	Farthest time.Duration
	// AllKnownSince is since when the leader has known every voter for whom the office may be waiting, because its doors have told it that no
	// other is on the way. Trouble that began earlier always counts. That too can only make the office wait longer, and an auditor leaves it out.
	AllKnownSince time.Duration
	// Lenient gives a report as long at a calm office as at any other. Manifests before version 6
	// need that, because their closing times were chosen with that wait in mind.
	Lenient bool
}

// A Verdict is what a Rule makes of a list of interruptions.
type Verdict struct {
	// Heard is when the office takes everyone who began by last call to have got in.
	Heard time.Duration
	// Shuts is when the doors shut, unless the hard stop comes first.
	Shuts time.Duration
	// MadeUp is when the last interruption that counts has had its way back. It is later than
	// Shuts only if a report has run into its limit. A seal from before then must say so.
	MadeUp time.Duration
}

// Judge applies the rule. Adding an interruption to the list never makes any of the times earlier.
//
// For example, a small office has no leader from 4 s before last call until 6 s after it. After
// a search of 10 s a device may pause for 15 s, try a dead replica for 3 s, and need 1.2 s to join,
// or 4.8 s more on a slow line. The doors shut 30 s after last call, or at the closing time if that is later.
func (r Rule) Judge(list List) Verdict {
	hearing := min(timing.Hearing, r.Closes) // in this time an untroubled office has heard everyone
	madeUp, sure := hearing, LongAgo         // the second leaves reports out
	limit := timing.Doubt                    // until when those count
	if r.Lenient {
		limit += r.Closes
	}
	var search time.Duration // since when a voter may have been trying without a break
	back := LongAgo          // when one on an ordinary line has got through
	allHeard := false
	for at, i := range list {
		// An office that goes down behind shut doors keeps out nobody whom it would have let in. It is open only
		// for voters whom it has met, and its leader waits for those by name. A full door may have held somebody since before they shut.
		if i.From > max(r.Closes, madeUp, r.AllKnownSince) && !slices.ContainsFunc(list[at:], func(later Interruption) bool { return later.Cause == Full }) {
			break
		}
		// Once every punctual voter has got in, what voters show is only about latecomers. But the office's own
		// trouble still counts, and so does a cut that is in the way of those who come back from such trouble.
		allHeard = allHeard || i.From >= madeUp
		meets := func(later Interruption) bool { return later.Cause.IsKnown() && later.From < i.Back(r.Office) }
		if i.Cause == Reported && allHeard || i.Cause == CutOff && i.From >= madeUp && !slices.ContainsFunc(list[at:], meets) {
			continue
		}
		if i.From >= back {
			search = i.From
		}
		// The voters' own network may fail without a sign. So whoever meets the office's own trouble
		// after last call may have been trying since last call, and has lost her last chance by it.
		isLate := i.Cause.IsKnown() && i.To > 0
		if isLate {
			search = min(search, 0)
		}
		over := i.To + timing.WayBack(i.To-search, r.Office)
		slow := over + timing.Detour(timing.SlowLine)
		if !isLate { // the longest way back has most of that detour to spare, unless doors are dead too
			slow = min(slow, i.To+timing.WayBack(timing.MostBackOff, r.Office))
		}
		slow = max(slow, over+timing.Detour(r.Farthest))
		back, madeUp = max(back, over), max(madeUp, slow)
		if i.Cause == Reported {
			continue
		}
		// The office's own trouble can turn sure evidence of an outage into a mere report, as when the
		// leader fails while voters are cut off. So a report that still counts then gets more time.
		if sure = max(sure, slow); slow > 0 && i.From < limit {
			limit = max(limit, min(r.Closes+timing.Doubt, longestReport), i.Back(r.Office)+timing.Detour(timing.SlowLine)+timing.Doubt)
		}
	}
	heard := max(sure, min(madeUp, limit))
	return Verdict{Heard: heard, Shuts: max(heard, r.Closes), MadeUp: madeUp}
}
