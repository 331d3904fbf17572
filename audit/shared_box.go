package audit

import (
	"maps"
	"slices"
	"strings"

	"referendum/record"
)

// noteSharedBoxes names the towns whose returns could be held only to the paper voters of their whole
// ballot box. The public roll does not say where anybody lives, since in a hamlet that would show who has voted.
func (a auditor) noteSharedBoxes(at place, inForce *record.Book) {
	towns := map[int][]string{}
	for _, f := range inForce.Filings() {
		r := f.Return
		if r == nil || len(a.manifest.Offices[r.Town.Office].Places) == 0 || !a.manifest.Covers(at.office, r.Town.Office) {
			continue
		}
		if id := r.Town.ID(a.manifest); !slices.Contains(towns[r.Town.Office], id) {
			towns[r.Town.Office] = append(towns[r.Town.Office], id)
		}
	}
	for _, office := range slices.Sorted(maps.Keys(towns)) {
		slices.Sort(towns[office])
		a.note(place{office, at.referendum}, "only the sum of this shared box's paper voters can be checked; how many live in %s is the office's word",
			strings.Join(towns[office], ", and in "))
	}
}
