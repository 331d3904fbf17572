package line

import (
	"iter"
	"slices"

	"referendum/federation"
)

// This file chooses a run's members and lanes. Voters whom a run has spent hide nobody again,
// so one rule holds for every lane of every run: it leaves behind a reserve of voters who
// asked in time, or none of them. A run omits a lane in which it would do neither.

// A margin is what a run must leave behind in one lane.
type margin struct {
	reserve  int
	orNobody bool // it may also take them all, since no more will come or enough will
}

func (m margin) allows(left int) bool { return left >= m.reserve || left == 0 && m.orNobody }

// A census counts voters by the lanes that they want.
type census [federation.MaxLanes]int

func (c *census) add(lanes federation.Lanes, n int) {
	for lane := range lanes.All() {
		c[lane] += n
	}
}

// atLeast returns those of some lanes that have n or more.
func (c *census) atLeast(n int, lanes federation.Lanes) federation.Lanes {
	for lane := range lanes.All() {
		if c[lane] < n {
			lanes &^= federation.Lane(lane)
		}
	}
	return lanes
}

// unplaced yields each voter who is here and still needs a run in some of the given lanes, with
// those lanes. Most are in the queue. The others come back to it when their run has ended.
func (l *Line) unplaced(lanes federation.Lanes) iter.Seq2[*voter, federation.Lanes] {
	return func(yield func(*voter, federation.Lanes) bool) {
		more := true
		offer := func(v *voter, but federation.Lanes) bool {
			if left := v.lanes & lanes &^ but; more && left != 0 {
				more = yield(v, left)
			}
			return more
		}
		l.queue.scan(func(v *voter) bool { return offer(v, 0) })
		for _, b := range l.batches {
			for _, v := range b.returning(lanes) {
				if v.batch == b && l.connected(v) && !offer(v, b.spends()) {
					return
				}
			}
		}
		for id, a := range l.audiences {
			for _, v := range a.voters {
				// Only the members count, since anyone may follow a run on any number of connections.
				if v.state == following && v.member == id && !offer(v, l.Box.Spent(v.index)) {
					return
				}
			}
		}
	}
}

// punctual counts the unplaced who asked in time for each of some lanes, up to a number that is enough.
func (l *Line) punctual(lanes federation.Lanes, enough int) (c census) {
	for v, wanted := range l.unplaced(lanes) {
		if wanted &= lanes; wanted == 0 {
			continue
		}
		c.add(wanted&l.inTime(v), 1)
		if lanes &^= c.atLeast(enough, wanted); lanes == 0 {
			break
		}
	}
	return c
}

// A plan is a run that could start.
type plan struct {
	voters  []*voter
	lanes   federation.Lanes
	omitted federation.Lanes // although a floor of its voters want them
	ballots int
}

// A planner looks for the run of a lane whose batch is due.
type planner struct {
	*Line
	lead     int // that lane
	least    int // voters who must want it
	open     federation.Lanes
	punctual census
	margins  [federation.MaxLanes]margin
}

// best returns the plan of the first n who want the lead. If that has to omit a lane, it looks for
// one with more ballots, by taking everyone or by leaving more. There may be none, with no voters.
func (p *planner) best(n int) plan {
	lead := federation.Lane(p.lead)
	best := p.plan(p.queue.first(lead, n))
	if best.voters != nil && best.omitted == 0 {
		return best
	}
	emptiable, spare := lead, lead
	for lane := range p.open.All() {
		if p.margins[lane].orNobody {
			emptiable |= federation.Lane(lane)
		}
		if p.punctual[lane]-p.margins[lane].reserve >= p.manifest.Mixing.Floor {
			spare |= federation.Lane(lane)
		}
	}
	largest := p.manifest.Mixing.Largest
	for _, voters := range [][]*voter{p.queue.first(emptiable, largest), p.queue.first(lead, largest), p.sparing(spare, n), p.sparing(lead, n)} {
		if other := p.plan(voters); other.ballots > best.ballots {
			best = other
		}
	}
	return best
}

// sparing returns the first n who want the lead, and are not needed for the reserve of any of some lanes.
func (p *planner) sparing(lanes federation.Lanes, n int) (voters []*voter) {
	var spare census
	for lane := range lanes.All() {
		spare[lane] = p.punctual[lane] - p.margins[lane].reserve
	}
	p.queue.voters.Scan(func(v *voter) bool {
		if !v.lanes.Has(p.lead) {
			return true
		}
		if needed := p.inTime(v) & lanes; spare.atLeast(1, needed) == needed {
			spare.add(needed, -1)
			voters = append(voters, v)
		}
		return len(voters) < n
	})
	return voters
}

// plan gives some voters every lane that they may spend. It is empty if the lead is not among those.
func (p *planner) plan(voters []*voter) (made plan) {
	var wanting census
	left := p.punctual
	for _, v := range voters {
		wanting.add(v.lanes, 1)
		left.add(p.inTime(v), -1)
	}
	for lane := range wanting.atLeast(p.manifest.Mixing.Floor, p.open).All() {
		if p.margins[lane].allows(left[lane]) {
			made.lanes, made.ballots = made.lanes|federation.Lane(lane), made.ballots+wanting[lane]
		} else {
			made.omitted |= federation.Lane(lane)
		}
	}
	if !made.lanes.Has(p.lead) || wanting[p.lead] < p.least {
		return plan{}
	}
	made.voters = slices.DeleteFunc(voters, func(v *voter) bool { return v.lanes&made.lanes == 0 })
	return made
}
