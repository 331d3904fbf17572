package setup

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/officials/residents"
)

// CompareRolls lists the offices whose roll in the manifest was not drawn for just the
// residents that a list gives them. The list's offices are by folded id.
func CompareRolls(m *federation.Manifest, listed map[string]*residents.Rows) []string {
	var differences []string
	frozen := make(map[string]bool)
	for i := range m.Offices {
		office, before, register := &m.Offices[i], len(differences), uint64(0)
		for position, place := range office.Sharers() {
			id, count := federation.FoldID(place.ID), 0
			if frozen[id] = true; listed[id] != nil {
				count, register = listed[id].Count, register^listed[id].Register()
			}
			if count != place.Voters {
				differences = append(differences, fmt.Sprintf("%s has %d residents in the list, but %d voters in the manifest", place.ID, count, place.Voters))
			} else if count > 0 && len(m.Classes) > 0 {
				differences = append(differences, compareClasses(m, place.ID, office.CohortsOf(position), listed[id])...)
			}
		}
		if len(differences) == before && office.Register != 0 && office.Register != register {
			differences = append(differences, fmt.Sprintf("%s has as many residents in the list as its roll has voters, but not the same ids and names, or classes", office.ID))
		}
	}
	for id, rows := range listed {
		if !frozen[id] {
			differences = append(differences, fmt.Sprintf("%s has %d residents in the list, but no roll in the manifest", id, rows.Count))
		}
	}
	slices.Sort(differences)
	return differences
}

func compareClasses(m *federation.Manifest, place string, cohorts []federation.Cohort, listed *residents.Rows) (differences []string) {
	for _, c := range cohorts {
		class := m.Classes[c.Class].ID
		if count := listed.Classes[federation.FoldID(class)]; count != c.Voters {
			differences = append(differences, fmt.Sprintf("%s has %d residents of the class %s in the list, but %d voters in the manifest", place, count, class, c.Voters))
		}
	}
	return differences
}
