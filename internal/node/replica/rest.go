package replica

import (
	"hash/fnv"
	"slices"
)

// An office that was stopped whole, in good order, can start without one of its witnesses' offices.
//
// Each process ends its log with the tenures that it knew. If all disks name the same, no process ran beside
// those. So the office can have gone on only by an election in which no voter was sure, and the claim of
// such an election is held widely (see isElected). If the witnesses know of none, the disks are the latest.

// A rest is what a disk says of the stop that it ends with. It is zero for any other end.
type rest struct {
	tenures uint64 // their digest
	term    uint64
	out     set // the witness offices that a leader could have done without, had it gone on from this log or from what has counted of it
}

func (l *diskLog) rest() rest {
	if !l.Rested() {
		return rest{}
	}
	digest := fnv.New64a()
	_, _ = digest.Write(l.tenures.append(nil)) // it never fails
	var out set
	for _, list := range l.lists[max(0, len(l.lists)-3):] { // only the last may not have counted
		out |= list.offices
	}
	return rest{tenures: digest.Sum64(), term: l.State().Term, out: out}
}

func (r *Replica) writeRest() error {
	if r.recovery != nil || r.superseded {
		return nil
	}
	return r.log.WriteRest(r.tenures.append(nil))
}

// wide reports whether some witnesses share a sound one with any others that are wide, and with any reading
// that does without no more than the given offices.
func (p *panel) wide(in func(panelist) bool, out set) bool {
	s := p.spread(in)
	return s.founds() && s.full&^out != 0
}

// hasRested reports whether all disks are of one orderly stop, and the office has not gone on since.
func (r *Replica) hasRested() bool {
	var terms []uint64
	var out set
	for _, a := range r.recovery.answers {
		if a == nil || a.rest == (rest{}) || a.rest.tenures != r.rest.tenures {
			return false
		}
		terms, out = append(terms, a.rest.term), out|a.rest.out
	}
	// The stop may have cut short an election, whose term a majority had reached. One replica alone may have heard
	// of a later term from a witness. An election that did without that replica is two terms beyond the log.
	slices.Sort(terms)
	last := r.recovery.goal.Term
	term := max(last, min(last+1, terms[len(terms)-r.majority()]))
	remembers := func(s panelist) bool { return s.answered && s.known }
	return r.panel.term <= term && r.panel.wide(remembers, out)
}

// isWholeRestart reports whether no replica that has answered is sure.
func (r *Replica) isWholeRestart() bool {
	return !slices.ContainsFunc(r.recovery.answers, func(a *answer) bool { return a != nil && a.sure })
}
