// Package clock decides what time it is at an office whose clocks may all be wrong at once.
//
// An opening, a close and much else cannot be undone, and an office's machines often share one
// time server. So the time is put to a vote, in which these have one vote each:
//
//   - the office's own clocks, taken together;
//   - the running time, which is the time as it was last decided, carried on by steady clocks that nobody can set;
//   - each keeper office that has answered.
//
// For example, a town's clocks jump a day ahead. They have one vote, and the running time and two
// keepers have three, so the town goes on as if nothing had happened. If instead all clocks were
// wrong and are then put right, the town's and the keepers' have three votes against one.
package clock

import (
	"slices"
	"time"

	"referendum/api"
)

// A Span is the times that a clock may show, given how late its reading may have come.
type Span struct{ Earliest, Latest time.Time }

// At returns the span of a clock that is known to show t.
func At(t time.Time) Span { return Span{t, t} }

// agrees allows for the difference that clocks may have without being wrong.
func (s Span) agrees(t time.Time) bool {
	return !t.Before(s.Earliest.Add(-api.MaxSkew)) && !t.After(s.Latest.Add(api.MaxSkew))
}

// A Keeper is what the clocks of another office showed when it last answered.
type Keeper struct {
	Span
	// Old says that this was some time ago. Such a keeper can defend a firm running time, and cannot overturn one.
	Old bool
}

// A Poll is what all the voters say of one moment.
type Poll struct {
	Own time.Time
	// Running is zero after a start.
	Running Span
	// Firm says that two voters once agreed on the running time. Until then it has no vote.
	Firm bool
	// Gap says that the steady clock has skipped. That was either a pause, after which the
	// running time is still right, or a leap of that clock, which has carried the running time ahead.
	Gap     bool
	Keepers []Keeper
	// Awaited is the number of further keeper offices, which have not answered and may do so at any moment.
	Awaited int
	// Offices is the number of all keeper offices.
	Offices int
	// TakesVoters says that the office is a town. A slow time only delays any other office, but has a town count latecomers.
	TakesVoters bool
}

// A Verdict is the outcome of a [Poll].
type Verdict struct {
	Time time.Time // zero if it is not known
	Firm bool      // for the next poll
	// Disputed says that the time is not known because keepers say that it is later.
	Disputed bool
}

// Decide returns the time with the most votes. Of two with as many it takes the earlier, since a
// late close costs time and an early one costs votes. The office's own time wins among those that agree with it.
//
// No time but the running one wins unless a keeper has reached it, nor while the awaited keepers could still elect another.
// Keepers may always hold the time back. They take it forward only at a start, when the office has nothing but its own clocks
// to go by, and only if most of them agree, and at least three. So not even all of them together can close an office that is running.
//
// Fewer keepers cannot show whether they are fast or the office is slow. A town that starts then has no time until either's clocks are set.
func (p Poll) Decide() Verdict {
	if p.Gap {
		return p.decideAfterGap()
	}
	candidates := p.candidates()
	var best time.Time
	most := -1
	for _, t := range candidates {
		if votes := p.votesFor(t); votes > most || votes == most && isEarlier(t, best) {
			best, most = t, votes
		}
	}
	rivals := 0
	for _, t := range candidates {
		if isEarlier(t, best) {
			rivals = max(rivals, p.votesFor(t))
		}
	}
	for _, k := range p.Keepers {
		if isEarlier(best, k.Earliest) && p.overrules(k, p.Awaited) {
			rivals = max(rivals, p.votesFor(k.Earliest))
		}
	}
	switch isSettled := most > rivals+p.Awaited; {
	case p.TakesVoters && !p.Firm && p.isDisputed(best):
		return Verdict{Disputed: true}
	case isSettled, p.isRunning(best) && p.Firm:
		return Verdict{Time: best, Firm: p.Firm || most >= 2}
	case p.Firm:
		return Verdict{Time: p.Running.Latest, Firm: true}
	}
	return Verdict{}
}

// isDisputed reports whether some keeper is past a time that no keeper bears out, or that has fewer votes than that keeper's.
func (p Poll) isDisputed(t time.Time) bool {
	return !t.IsZero() && slices.ContainsFunc(p.Keepers, func(k Keeper) bool {
		return isEarlier(t, k.Earliest) && (p.keepersFor(t) == 0 || p.votesFor(k.Earliest) > p.votesFor(t))
	})
}

// decideAfterGap holds one poll as after a leap and one as after a pause, and takes the earlier time.
// But it was a pause if more keepers agree with the running time than vote for the other.
func (p Poll) decideAfterGap() Verdict {
	p.Gap = false
	anew := Poll{Own: p.Own, Keepers: p.Keepers, Awaited: p.Awaited, Offices: p.Offices}
	afterLeap, afterPause := anew.Decide(), p.Decide()
	wasPause := !afterLeap.Time.IsZero() && anew.keepersFor(p.Running.Latest) > anew.votesFor(afterLeap.Time)
	if p.Firm && (wasPause || isEarlier(afterPause.Time, afterLeap.Time)) {
		return afterPause
	}
	return afterLeap
}

// isEarlier is false for times that agree.
func isEarlier(a, b time.Time) bool { return a.Before(b) && !At(b).agrees(a) }

// candidates returns the times that may win, and the office's own first.
func (p Poll) candidates() (times []time.Time) {
	hasReachedOwn := func(k Keeper) bool { return !isEarlier(k.Latest, p.Own) }
	if p.isRunning(p.Own) || p.keepersFor(p.Own) > 0 || !p.Firm && slices.ContainsFunc(p.Keepers, hasReachedOwn) {
		times = append(times, p.Own)
	}
	if !p.isRunning(p.Own) && !p.Running.Latest.IsZero() {
		times = append(times, p.Running.Latest)
	}
	for _, k := range p.Keepers {
		holdsBack := !p.Firm && k.Earliest.Before(p.Own) || p.Firm && !k.Old && k.Earliest.Before(p.Running.Latest)
		if holdsBack || p.overrules(k, 0) {
			times = append(times, k.Earliest)
		}
	}
	return times
}

// fewestToOverrule is the least number of keeper offices that take the time forward.
// Two can be one operator's, with one time server, and an early close cannot be undone.
const fewestToOverrule = 3

// overrules reports whether a keeper's time can win although it is later than the office's own, if some more keepers agree with it.
func (p Poll) overrules(k Keeper, more int) bool {
	return !p.Firm && p.keepersFor(k.Earliest)+more >= max(fewestToOverrule, p.Offices/2+1)
}

func (p Poll) isRunning(t time.Time) bool { return !p.Running.Latest.IsZero() && p.Running.agrees(t) }

func (p Poll) keepersFor(t time.Time) (votes int) {
	for _, k := range p.Keepers {
		if k.agrees(t) && (!k.Old || !p.Firm || p.isRunning(t)) {
			votes++
		}
	}
	return votes
}

func (p Poll) votesFor(t time.Time) int {
	votes := p.keepersFor(t)
	if At(p.Own).agrees(t) {
		votes++
	}
	if p.Firm && p.isRunning(t) {
		votes++
	}
	return votes
}
