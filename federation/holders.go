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

// MostRecorders reports whether some of an office's [Manifest.Recorders], each named once, are a
// majority of them. Any two majorities share one, and two of six.
//
// Where there are only two, one is the parent, and it breaks the tie: to ask for
// both would let a neighbour's failure keep this office from counting.
func (m *Manifest) MostRecorders(office int, some []int) bool {
	all := len(m.Recorders(office))
	return 2*len(some) > all || all == 2 && slices.Contains(some, m.Offices[office].Parent)
}

// Recorders returns the offices whose logs record a town's batches, closings and extensions, with its holders first.
// A majority of them must have recorded one before any holder helps with it. The caller may change the list.
//
// Those are its six keepers where [Office.KeepersRecord] says so, which lets it count without any two offices, and otherwise its holders.
// They are the manifest's, whichever keepers the town's log goes by. If a town could change them, it could have two sums opened.
func (m *Manifest) Recorders(office int) []int {
	recorders := m.Holders(office)
	for _, keeper := range m.Offices[office].Keepers {
		if m.RecordsFor(keeper, office) && !slices.Contains(recorders, keeper) {
			recorders = append(recorders, keeper)
		}
	}
	return recorders
}

// RecordsFor reports whether one office is among another's [Manifest.Recorders]. Either index may come from outside.
func (m *Manifest) RecordsFor(recorder, office int) bool {
	if m.HasOffice(office) && m.Offices[office].KeepersRecord {
		return slices.Contains(m.Offices[office].Keepers, recorder)
	}
	return m.HoldsFor(recorder, office)
}
