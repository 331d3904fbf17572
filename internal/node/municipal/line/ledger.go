package line

import (
	"math"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

const never = time.Duration(math.MaxInt64)

// A ledger is the rule for lost time: an office stays open for as long as anyone whom it kept out
// needs to come back. It has no clock, and all its times are on the host's.
//
// Time that the office knows it has lost is owed in full. Time for which it has only the word of voters or
// of one door is in doubt. That is made up too, but for timing.Doubt at most. Not all that is owed can show in a seal.
type ledger struct {
	breadth      timing.Office
	own          door.Trouble                         // what the leader knows of by itself
	fault        door.Trouble                         // the same without blackouts, which voters can feign
	dark         door.Trouble                         // those blackouts that can show in a seal all the same
	doors        [federation.MaxServers]*door.Trouble // nil until it has reported in this term
	doubtful     door.Trouble
	overloadOver [federation.MaxServers]time.Duration // when those whom each door has turned away are back, or zero
	farthest     time.Duration                        // the longest round trip of a join in this term

	// These are when what earlier leaders owed and doubted has been made up.
	owedBefore, atFaultBefore, doubtedBefore time.Duration
}

// newLedger returns that of a leader who has just been elected, which no voter knows yet.
func newLedger(breadth timing.Office, now time.Duration) ledger {
	longAgo, election := door.Trouble{Began: now - time.Hour, Ended: now - time.Hour}, door.Trouble{Began: now, Ended: now}
	return ledger{breadth: breadth, own: election, fault: election, dark: longAgo, doubtful: longAgo}
}

func (g *ledger) owe(began, ended time.Duration) {
	g.fault.Add(door.Trouble{Began: began, Ended: ended}, g.breadth)
	g.oweBlackout(began, ended)
}

func (g *ledger) oweBlackout(began, ended time.Duration) {
	g.own.Add(door.Trouble{Began: began, Ended: ended}, g.breadth)
}

func (g *ledger) darken(began, ended time.Duration) {
	g.dark.Add(door.Trouble{Began: began, Ended: ended}, g.breadth)
}

func (g *ledger) doubt(began, ended time.Duration) {
	g.doubtful.Add(door.Trouble{Began: began, Ended: ended}, g.breadth)
}

// overload enters a span in which a door has turned voters away. One door may lie, and any voter gets past one,
// so the time is in doubt. It is known to be lost if the door is the leader's own, or another has said the like.
func (g *ledger) overload(at int, span door.Trouble, isOwn bool) {
	g.doubt(span.Began, span.Ended)
	g.overloadOver[at] = 0
	if isOwn || span.Ended < slices.Max(g.overloadOver[:]) {
		g.fault.Add(span, g.breadth)
	}
	g.overloadOver[at] = span.Over(g.breadth)
}

// atDoors returns the last trouble of the replicas' doors, once a majority has reported. It ended when a
// majority was serving again. It began when the last of them failed, since one door is enough to end a search.
func (g *ledger) atDoors() (trouble door.Trouble, known bool) {
	replicas := g.doors[:g.breadth.Replicas]
	ends := make([]time.Duration, 0, federation.MaxReplicas)
	for _, d := range replicas {
		if d != nil {
			ends = append(ends, d.Ended)
		}
	}
	if len(ends) <= len(replicas)/2 {
		return trouble, false
	}
	slices.Sort(ends)
	trouble = door.Trouble{Began: -never, Ended: ends[len(replicas)/2]}
	for _, d := range replicas {
		if d != nil && d.Began <= trouble.Ended {
			trouble.Began = max(trouble.Began, d.Began)
		}
	}
	return trouble, true
}

// backFrom returns when a voter with some round trip, or the farthest seen, is back from some trouble. For a line that
// has not been seen the longest way back is not made longer: it has most of that time to spare, unless doors are dead as well.
func (g *ledger) backFrom(trouble door.Trouble, roundTrip time.Duration) time.Duration {
	over, longest := trouble.Over(g.breadth), trouble.Ended+timing.WayBack(timing.MostBackOff, g.breadth)
	return max(over+timing.Detour(g.farthest), min(over+timing.Detour(roundTrip), longest))
}

// owedUntil returns when the time that is known to be lost has been made up for such a voter.
func (g *ledger) owedUntil(roundTrip time.Duration) time.Duration {
	atDoors, known := g.atDoors()
	if !known {
		return never
	}
	return max(g.backFrom(atDoors, roundTrip), g.backFrom(g.own, roundTrip), g.owedBefore)
}

// atFaultUntil is the same for the office's own trouble, and the voters that it has seen.
func (g *ledger) atFaultUntil() time.Duration {
	atDoors, known := g.atDoors()
	if !known {
		return never
	}
	return max(g.backFrom(g.fault, 0), g.backFrom(atDoors, 0), g.atFaultBefore)
}

// darkUntil is the same for the blackouts that can show in a seal.
func (g *ledger) darkUntil() time.Duration { return g.backFrom(g.dark, 0) }

// servingSince returns when the last trouble of those two kinds ended.
func (g *ledger) servingSince() time.Duration {
	atDoors, known := g.atDoors()
	if !known {
		return never
	}
	return max(atDoors.Ended, g.fault.Ended, g.dark.Ended)
}

// doubtedUntil is owedUntil for the time in doubt.
func (g *ledger) doubtedUntil(roundTrip time.Duration) time.Duration {
	return max(g.backFrom(g.doubtful, roundTrip), g.doubtedBefore)
}

// due returns when every such voter who began by a last call has had the time to join.
func (g *ledger) due(lastCall, roundTrip time.Duration) time.Duration {
	owed := g.owedUntil(roundTrip)
	if owed == never {
		return never
	}
	return max(owed, min(g.doubtedUntil(roundTrip), max(lastCall, owed)+timing.Doubt), g.pastAddedDoors(lastCall))
}

// pastAddedDoors returns when no overloaded added door can be keeping one out. Each search
// comes to the replicas, so whatever such a door says, that is within the longest way back.
func (g *ledger) pastAddedDoors(lastCall time.Duration) (past time.Duration) {
	for _, d := range g.doors[g.breadth.Replicas:] {
		if d != nil {
			past = max(past, g.backFrom(door.Trouble{Began: max(d.Began, d.Ended-timing.Unnoticed), Ended: d.Ended}, 0))
		}
	}
	return min(past, lastCall+timing.WayBack(timing.MostBackOff, g.breadth))
}
