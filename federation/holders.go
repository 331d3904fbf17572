package federation

import (
	"slices"
)

// MaxHolders is the number of an office's holders, unless the federation has
// fewer than four offices.
const MaxHolders = 3

// Holders returns the offices that all know the other part of a municipal office's keys.
// They are among its keepers, and may be of any level. The caller may change the list.
func (m *Manifest) Holders(office int) []int { return slices.Clone(m.Offices[office].Holders) }

// HoldsFor reports whether one office is a holder of another, which takes votes.
// Either index may come from outside.
func (m *Manifest) HoldsFor(holder, office int) bool {
	return m.HasOffice(office) && slices.Contains(m.Offices[office].Holders, holder)
}

// MostHolders reports whether some of an office's holders, each named once, are a
// majority of them. Any two majorities share a holder.
//
// Where there are only two, one is the parent, and it breaks the tie: to ask for
// both would let a neighbour's failure keep this office from counting.
func (m *Manifest) MostHolders(office int, holders []int) bool {
	all := len(m.Offices[office].Holders)
	return 2*len(holders) > all || 2*len(holders) == all && slices.Contains(holders, m.Offices[office].Parent)
}
