package federation

import (
	"cmp"
	"slices"
)

const (
	// leastCapacity is the roll that even the smallest office's machines are taken to be fit for.
	leastCapacity = 20_000
	// Keeping and mixing a ballot costs a fraction of taking it. So an office is given, where there
	// is a choice, no roll of more than easyRoll times its capacity, nor easyTotal times in all.
	easyRoll, easyTotal = 2, 4
	// copiesPerHolding is how many logs an office can merely store for the cost of being a holder of one.
	copiesPerHolding = 4
	// MostOwnKeepers is how many of an office's six keepers its own operator may run.
	MostOwnKeepers = 2
)

// Capacity returns the roll that an office's machines and line are taken to be fit for. The manifest
// says nothing of machines, so it is the office's own roll. An office above has none.
func (o *Office) Capacity() uint64 { return max(o.ownVoters(), leastCapacity) }

// CanCarry reports whether an office is large enough to be a holder of another without more machines than it needs itself.
func (o *Office) CanCarry(other *Office) bool { return other.ownVoters() <= easyTotal*o.Capacity() }

// isSmall reports whether any office can carry this one.
func (o *Office) isSmall() bool { return o.ownVoters() <= leastCapacity }

func (o *Office) ownVoters() uint64 {
	if o.Municipal() {
		return o.Electorate
	}
	return 0
}

// spacedFrom returns other offices at even steps through the manifest. That usually lists neighbours
// together, so one outage or one restore strikes few of them.
func (m *Manifest) spacedFrom(office int) (spaced []int) {
	for k := 1; k <= MaxHolders; k++ {
		other := (office + k*len(m.Offices)/(MaxHolders+1)) % len(m.Offices)
		if other != office && !slices.Contains(spaced, other) {
			spaced = append(spaced, other)
		}
	}
	return spaced
}

// setKeepers makes some offices and its parent the keepers of an office, and the former its holders.
func (m *Manifest) setKeepers(office int, chosen []int) {
	o := &m.Offices[office]
	o.Keepers = chosen
	if o.Municipal() {
		o.Holders = slices.Clone(chosen)
	}
	if office != m.Top && !slices.Contains(chosen, o.Parent) {
		o.Keepers = append(o.Keepers, o.Parent)
	}
}

// implyKeepers fills in what manifests of versions 1 to 4 mean, which list neither holders nor keepers.
func (m *Manifest) implyKeepers() {
	for office := range m.Offices {
		m.setKeepers(office, m.spacedFrom(office))
	}
}

// A placement is a choice of keepers in the making.
type placement struct {
	offices   []Office
	operators Operators
	hosts     [][]int  // of each office's replicas, by number
	regions   []int    // see [regionsOf]
	carried   []uint64 // the voters that each office has been chosen for
	chosen    []int    // how often each has been
}

// chooseKeepers departs from the evenly spaced offices where one of them shares an operator or a host, or is too small.
// The result depends on the offices alone, so the same draft always freezes to the same manifest.
func (m *Manifest) chooseKeepers(operators Operators) {
	p := placement{
		offices: m.Offices, operators: operators, hosts: numberHosts(m.Offices), regions: regionsOf(m),
		carried: make([]uint64, len(m.Offices)), chosen: make([]int, len(m.Offices)),
	}
	// Small offices go by spacing alone, so their load is known beforehand. Few can carry the largest, so those come next.
	var small []int
	for office := range m.Offices {
		if m.Offices[office].isSmall() {
			small = append(small, office)
		}
	}
	large := slices.DeleteFunc(largestFirst(m.Offices), func(office int) bool { return m.Offices[office].isSmall() })
	for _, office := range slices.Concat(small, large) {
		var chosen []int
		for _, spaced := range m.spacedFrom(office) {
			keeper := p.best(office, chosen, spaced, func(other int) overlap { return p.overlap(office, chosen, other) })
			chosen = append(chosen, keeper)
			p.carried[keeper] += m.Offices[office].ownVoters()
			p.chosen[keeper]++
		}
		m.setKeepers(office, chosen)
	}
	for _, office := range slices.Concat(small, large) {
		p.addKeepers(office)
		o := &m.Offices[office]
		o.KeepersRecord = o.Municipal() && len(o.Keepers) == MaxKeepers && operators.canRecord(office, o.Keepers)
	}
}

// addKeepers fills an office's keepers up to [MaxKeepers], if the federation has that many other offices. The new ones
// hold no key, so they may have any operator. An office goes on without two of six, so no operator gets three where that can be helped.
//
// It adds none if the office's own operator would then run three, as where there are only two operators. With one other keeper
// left out, those three would be enough for an entry, and one disaster could take the office with every copy of its newest ballots.
func (p *placement) addKeepers(office int) {
	o, n := &p.offices[office], len(p.offices)
	first := len(o.Keepers) // the parent stays last, unless it is among the first three
	if first > MaxHolders {
		first--
	}
	all, added := slices.Clone(o.Keepers), []int(nil)
	for step := 0; n > MaxKeepers && len(all) < MaxKeepers; step++ {
		spaced := (office + (2*step+1)*n/(2*(MaxHolders+1))) % n // between those of [Manifest.spacedFrom]
		keeper := p.best(office, all, spaced, func(int) overlap { return runsNothingElse })
		all, added = append(all, keeper), append(added, keeper)
	}
	if p.operators.inSameHands(office, all) > MostOwnKeepers {
		return
	}
	o.Keepers = slices.Insert(o.Keepers, first, added...)
	for _, keeper := range added {
		p.carried[keeper] += o.ownVoters() / copiesPerHolding
		p.chosen[keeper]++
	}
}

// A drawback is what speaks against a keeper, with the gravest first. The zero value is nothing.
type drawback struct {
	operator overlap
	shares   int     // twice the other keepers that its operator runs, and 1 more if that runs the office too
	hosts    int     // 2 if it shares a host with the office, or else 1 if with another of its keepers
	strain   float64 // how far it would be past what it carries easily
	crowds   int     // see [placement.crowding]
	near     int     // 1 if it has the parent of the office or of another keeper
	keeps    int     // the offices that its failure would strike already
}

// An overlap is what else a keeper's operator runs. A higher one is worse, and [Manifest.CheckOperators] refuses the last two.
type overlap int

const (
	runsNothingElse overlap = iota
	runsAnotherKeeper
	runsTheOfficeKept
	runsAllKeepers
	runsTheTownHeld
)

func (d drawback) less(other drawback) bool {
	return cmp.Or(int(d.operator-other.operator), d.shares-other.shares, d.hosts-other.hosts, cmp.Compare(d.strain, other.strain), d.crowds-other.crowds, d.near-other.near, d.keeps-other.keeps) < 0
}

// best returns the office's next keeper: of those with the least drawback, the first from the spaced one on.
func (p *placement) best(office int, chosen []int, spaced int, overlapOf func(keeper int) overlap) int {
	best, least := -1, drawback{}
	for step := range p.offices {
		other := (spaced + step) % len(p.offices)
		if other == office || slices.Contains(chosen, other) {
			continue
		}
		d := drawback{operator: overlapOf(other), shares: p.shares(office, chosen, other), hosts: p.sharedHosts(office, chosen, other), strain: p.strain(office, other)}
		d.crowds = p.crowding(office, chosen, other)
		if other != spaced { // the spaced ones lie far apart, and are spread evenly
			isSibling := func(i int) bool { return p.offices[i].Parent == p.offices[other].Parent }
			d.near = oneIf(isSibling(office) || slices.ContainsFunc(chosen, isSibling))
			d.keeps = p.chosen[other]
		}
		if d == (drawback{}) {
			return other
		}
		if best < 0 || d.less(least) {
			best, least = other, d
		}
	}
	return best
}

func (p *placement) overlap(office int, chosen []int, keeper int) overlap {
	if p.operators[keeper] == "" {
		return runsNothingElse
	}
	o := &p.offices[office]
	keepers := append([]int{keeper}, chosen...)
	if o.Parent >= 0 && !slices.Contains(keepers, o.Parent) {
		keepers = append(keepers, o.Parent)
	}
	switch own, isLast := p.operators.same(office, keeper), len(chosen) == MaxHolders-1; {
	case own && o.Municipal():
		return runsTheTownHeld
	case isLast && p.operators.allSame(keepers):
		return runsAllKeepers
	case own:
		return runsTheOfficeKept
	case slices.ContainsFunc(keepers[1:], func(other int) bool { return p.operators.same(other, keeper) }):
		return runsAnotherKeeper
	}
	return runsNothingElse
}

func (p *placement) shares(office int, chosen []int, keeper int) int {
	if p.operators[keeper] == "" {
		return 0
	}
	shares, parent := oneIf(p.operators.same(office, keeper)), p.offices[office].Parent
	for _, other := range chosen {
		shares += 2 * oneIf(p.operators.same(other, keeper))
	}
	isParentsToo := parent >= 0 && parent != keeper && !slices.Contains(chosen, parent) && p.operators.same(parent, keeper)
	return shares + 2*oneIf(isParentsToo)
}

// crowding is 2 if a keeper would be the third under one parent, and 1 more if it would be the third in one region.
// An outage there would then take three of six, which stops the office. Holders go by spacing, unless a region is at stake.
func (p *placement) crowding(office int, chosen []int, keeper int) int {
	if parent := p.offices[office].Parent; parent >= 0 && !slices.Contains(chosen, parent) && parent != keeper {
		chosen = append(slices.Clip(chosen), parent)
	}
	siblings, neighbours := 0, 0
	for _, other := range chosen {
		siblings += oneIf(p.offices[other].Parent == p.offices[keeper].Parent)
		neighbours += oneIf(p.regions != nil && p.regions[other] == p.regions[keeper])
	}
	return 2*oneIf(len(p.offices[office].Keepers) > 0 && siblings >= 2) + oneIf(neighbours >= 2)
}

// regionsOf returns, for each office, the child of the top office that it is at or beneath. The top office is a region of its own.
// It returns nil for a federation with under six keepers, or with too few regions to give six keepers no more than two in each.
func regionsOf(m *Manifest) (regions []int) {
	if len(m.Offices) <= MaxKeepers || 2*len(m.Offices[m.Top].Children) < MaxKeepers {
		return nil
	}
	for region := range m.Offices {
		for region != m.Top && m.Offices[region].Parent != m.Top {
			region = m.Offices[region].Parent
		}
		regions = append(regions, region)
	}
	return regions
}

func (p *placement) sharedHosts(office int, chosen []int, keeper int) int {
	shares := func(other int) bool {
		return other != keeper && slices.ContainsFunc(p.hosts[other], func(host int) bool { return slices.Contains(p.hosts[keeper], host) })
	}
	if shares(office) {
		return 2
	}
	parent := p.offices[office].Parent
	return oneIf(parent >= 0 && shares(parent) || slices.ContainsFunc(chosen, shares))
}

func (p *placement) strain(office, keeper int) float64 {
	if p.offices[office].isSmall() {
		return 0
	}
	voters, capacity := float64(p.offices[office].ownVoters()), float64(p.offices[keeper].Capacity())
	return max(1, voters/(easyRoll*capacity), (float64(p.carried[keeper])+voters)/(easyTotal*capacity)) - 1
}
