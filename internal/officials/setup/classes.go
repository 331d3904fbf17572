package setup

import (
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
)

type plannedClass struct {
	ID     string `toml:"id"`
	Name   string `toml:"name"`
	Number string `toml:"official_number"`
}

func classIndex(classes []federation.Class, id string) int {
	return slices.IndexFunc(classes, func(c federation.Class) bool { return federation.FoldID(c.ID) == federation.FoldID(id) })
}

// admit says who votes on a referendum. Nobody is admitted by default, since that would be to guess who decides.
func (p plannedReferendum) admit(ref *federation.DraftReferendum, draft *federation.Draft) error {
	if len(p.Classes) == 0 && len(draft.Classes) > 0 {
		return fmt.Errorf("the plan has classes of voters, so it must name those that vote on it, as in classes = [%q]", draft.Classes[0].ID)
	}
	for _, id := range p.Classes {
		class := classIndex(draft.Classes, id)
		if class < 0 {
			return fmt.Errorf("no [[class]] of the plan has the id %q", id)
		}
		ref.Classes = append(ref.Classes, class)
	}
	slices.Sort(ref.Classes)
	// The office of a shared box runs the local question of each place in it, for that place alone.
	for _, o := range draft.Offices {
		place := slices.IndexFunc(o.Places, func(place federation.Place) bool { return place.ID == p.District })
		if place >= 0 || o.ID == p.District && len(o.Places) > 0 {
			ref.District, ref.Places = o.ID, []int{place + 1}
		}
	}
	return nil
}

// countCohorts gives their cohorts to all offices that need them.
func countCohorts(draft *federation.Draft, rolls handedRolls) error {
	narrowed := map[string]bool{}
	for _, ref := range draft.Referenda {
		if len(ref.Places) > 0 {
			narrowed[ref.District] = true
		}
	}
	var faults []string
	for i := range draft.Offices {
		o := &draft.Offices[i]
		if !takesVotes(*o) {
			continue
		}
		var cohorts []federation.Cohort
		for place, id := range sharerIDs(o) {
			more, err := rolls[id].cohorts(place, draft.Classes)
			if cohorts = append(cohorts, more...); err != nil {
				faults = append(faults, fmt.Sprintf("the roll of %s %v", id, err))
			}
		}
		if len(draft.Classes) > 0 || narrowed[o.ID] {
			o.Cohorts = cohorts
		}
		if len(o.Cohorts) > 0 && len(o.Places) == 0 {
			o.JoinedRoots = append(o.JoinedRoots, o.RollRoot)
		}
	}
	return listFaults(faults)
}

func (r handedRoll) cohorts(place int, classes []federation.Class) (cohorts []federation.Cohort, _ error) {
	if len(classes) > 0 && len(r.label.Classes) == 0 {
		return nil, errors.New("has no classes, but the plan does: it must be made with `referendum roll import --class`")
	}
	for i, count := range r.divisions {
		c := federation.Cohort{Place: place, Headcount: count}
		if len(r.label.Classes) > 0 {
			c.Class = classIndex(classes, r.label.Classes[i])
		}
		if c.Class < 0 {
			return nil, fmt.Errorf("has the class %s, which is no [[class]] of the plan", r.label.Classes[i])
		}
		cohorts = append(cohorts, c)
	}
	return cohorts, nil
}

// shareVoters reports whether someone in the districts of two referenda could vote on both.
func shareVoters(a, b federation.Franchise) bool {
	meet := func(a, b []int) bool {
		return len(a) == 0 || len(b) == 0 || slices.ContainsFunc(a, func(i int) bool { return slices.Contains(b, i) })
	}
	return meet(a.Classes, b.Classes) && meet(a.Places, b.Places)
}

// smallSections warns of voters who are too few to hide whether each of them has voted.
func smallSections(m *federation.Manifest, office int) (warnings []string) {
	o := &m.Offices[office]
	for _, s := range o.Sections() {
		if s.Lanes == 0 || s.Voters == 0 || s.Voters >= m.Mixing.Floor || uint64(s.Voters) == o.Electorate {
			continue
		}
		var ids []string
		for _, referendum := range o.ReferendaOf(s.Lanes) {
			ids = append(ids, m.Referenda[referendum].ID)
		}
		warnings = append(warnings, fmt.Sprintf("only %d of the voters of %s have just the questions %s. Their choices stay secret, "+
			"but the public record shows how many of them voted online or were cancelled", s.Voters, o.ID, quoted(ids)))
	}
	return warnings
}
