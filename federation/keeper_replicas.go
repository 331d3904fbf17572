package federation

import (
	"fmt"
	"slices"
)

// MaxKeepers bounds an office's keepers.
const MaxKeepers = 6

// mostKeepers returns the bound for this manifest's version. Before version 6, an office's
// keepers were at most as many as its holders, and its parent.
func (m *Manifest) mostKeepers() int {
	if m.Version < LineageVersion {
		return MaxHolders + 1
	}
	return MaxKeepers
}

// KeeperOffices returns an office's keepers: the other offices that remember how far its log has come.
// Its [Manifest.Holders] are among them, and so is its parent, which lets it close when those are all gone.
// The caller may change the list.
func (m *Manifest) KeeperOffices(office int) []int { return slices.Clone(m.Offices[office].Keepers) }

// OtherKeepers returns the keepers of an office that are neither its holders nor its parent.
func (m *Manifest) OtherKeepers(office int) []int {
	return slices.DeleteFunc(m.KeeperOffices(office), func(keeper int) bool { return keeper == m.Offices[office].Parent || m.HoldsFor(keeper, office) })
}

// KeeperReplicas returns all replicas of an office's [Manifest.KeeperOffices].
func (m *Manifest) KeeperReplicas(office int) (keepers []ReplicaID) {
	for _, other := range m.KeeperOffices(office) {
		for replica := range m.Offices[other].Replicas {
			keepers = append(keepers, ReplicaID{other, replica})
		}
	}
	return keepers
}

// KeptBy returns the offices that have a replica among their [Manifest.KeeperReplicas].
func (m *Manifest) KeptBy(keeper ReplicaID) []int {
	if !m.HasReplica(keeper) {
		return nil
	}
	return slices.Clone(m.kept[keeper.Office])
}

// indexKept turns the lists of keepers round. The offices that name a keeper first come first,
// and so on, which is the order that KeptBy has had under every version.
func (m *Manifest) indexKept() {
	m.kept = make([][]int, len(m.Offices))
	for position := range MaxKeepers {
		for office := range m.Offices {
			if keepers := m.Offices[office].Keepers; position < len(keepers) {
				m.kept[keepers[position]] = append(m.kept[keepers[position]], office)
			}
		}
	}
}

// checkKeepers lets an organiser choose which offices hold and keep, but not that fewer do.
func (m *Manifest) checkKeepers() error {
	least := min(MaxHolders, len(m.Offices)-1)
	for i := range m.Offices {
		o := &m.Offices[i]
		unfit := func(other int) bool { return !m.HasOffice(other) || other == i }
		noKeeper := func(other int) bool { return !slices.Contains(o.Keepers, other) }
		switch {
		case len(o.Keepers) < least || repeats(o.Keepers) || slices.ContainsFunc(o.Keepers, unfit):
			return fmt.Errorf("office %s: its keepers must be at least %d other offices, each named once", o.ID, least)
		case i != m.Top && noKeeper(o.Parent):
			return fmt.Errorf("office %s: its parent must be among its keepers", o.ID)
		case o.Municipal() && (len(o.Holders) != least || repeats(o.Holders) || slices.ContainsFunc(o.Holders, noKeeper)):
			return fmt.Errorf("office %s: its holders must be %d of its keepers, each named once", o.ID, least)
		}
	}
	return nil
}
