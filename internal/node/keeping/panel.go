// Package keeping is the rule by which replicas of other offices, the keepers,
// keep an office from going on without an entry that has counted.
//
// Raft is content with a majority. That is not enough here, since a majority may be
// put back on old disks and not know it. So a candidate or a leader tells the
// keepers in a [Note] what its majority has agreed to, and that counts only once
// enough of them hold the note. A replica that may be on an old disk reads enough
// of them to meet every such note. [Rule] says how many are enough.
//
// The package has no clock, socket, disk or Raft. Its functions take what the caller
// has observed and return a decision. The package replica observes and acts.
package keeping

import (
	"slices"

	"referendum/federation"
	"referendum/internal/base/smallset"
)

// A Panel has the keepers of one office, as a set for each office that they are in.
// Keepers are numbered as the manifest lists them. Their offices are numbered by
// their place here, and the last of them breaks a tie.
type Panel []smallset.Set

// PanelOf returns an office's panel, and the index in the manifest of each office in it. The parent comes last.
func PanelOf(m *federation.Manifest, office int) (p Panel, offices []int) {
	offices = m.KeeperOffices(office)
	if i := slices.Index(offices, m.Offices[office].Parent); i >= 0 {
		offices = append(slices.Delete(offices, i, i+1), m.Offices[office].Parent)
	}
	p = make(Panel, len(offices))
	for keeper, id := range m.KeeperReplicas(office) {
		place := slices.Index(offices, id.Office)
		p[place] = p[place].With(keeper, true)
	}
	return p, offices
}

// A Depth is in how many offices a written note and a reading share a sound keeper.
type Depth int

// One shared office is enough to notice a restore. But an office that goes on without a
// replica also relies on its keepers against a single old disk of its own, and the
// office that is restored may then be one of theirs. That takes two.
// Shallow is the depth of the light path, and Deep that of the strict one.
const (
	Shallow Depth = 1
	Deep    Depth = 2
)

// DepthFor returns the depth for a step that all of the office's replicas take part in, or only a majority.
func DepthFor(allReplicas bool) Depth {
	if allReplicas {
		return Shallow
	}
	return Deep
}

// WholeOffices returns the offices that have all their replicas among some keepers.
func (p Panel) WholeOffices(keepers smallset.Set) (offices smallset.Set) {
	for office, members := range p {
		offices = offices.With(office, members&keepers == members)
	}
	return offices
}

// MajorityOffices returns the offices that have a majority among some keepers.
func (p Panel) MajorityOffices(keepers smallset.Set) (offices smallset.Set) {
	for office, members := range p {
		offices = offices.With(office, 2*(members&keepers).Len() > members.Len())
	}
	return offices
}

// Offices returns all the offices.
func (p Panel) Offices() smallset.Set { return 1<<len(p) - 1 }

// copies is how many keeper offices hold whatever has counted, at the least. So any one may be restored or emptied.
const copies = 2

// fewestCopies is below how many offices no keeper's silence takes an office. It is more than a town's own operator runs,
// which is up to two of six keepers, or one of fewer. So that operator's restore leaves a copy.
func (p Panel) fewestCopies() int {
	if len(p) == federation.MaxKeepers {
		return federation.MostOwnKeepers + 1
	}
	return copies
}

// narrowPanel is the most listed offices of which none is spare.
const narrowPanel = 4

// Spare returns how many of some listed offices may be missing from both a note and the keepers that meet it: none of up to four,
// one of five, and two of six. Whatever a note needs of a number of offices, it needs of that many more.
func Spare(listed smallset.Set) int { return max(0, listed.Len()-narrowPanel) }

func (p Panel) isEveryOffice(offices smallset.Set) bool { return offices == p.Offices() }

// outweighs reports whether some offices are more than half of all, or half with the last one.
// Any two sets of that kind have an office in common.
func outweighs(some, all smallset.Set) bool {
	if rest := all &^ some; some.Len() == rest.Len() {
		return some > rest // the last office is the highest bit
	}
	return 2*some.Len() > all.Len()
}

func majorityOf(replicas int) int { return replicas/2 + 1 }
