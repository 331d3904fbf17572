package federation

import (
	"fmt"
	"slices"

	"referendum/sig"
)

// JoinRolls returns the roll that an office's replicas hold, from those that were handed in for its box.
// A roll without a label is taken to be that roll already. The caller checks the result with [Manifest.CheckRoll].
func (m *Manifest) JoinRolls(office int, rolls ...*Roll) (*Roll, error) {
	var testCodes []sig.PublicKey
	for _, roll := range rolls {
		testCodes = append(testCodes, roll.label.TestCodes...)
	}
	joined, err := m.joinResidents(office, rolls)
	if err == nil && m.Offices[office].TestCodes > 0 && len(testCodes) > 0 {
		joined, err = joined.WithTestCodes(testCodes)
	}
	if err != nil {
		return nil, err
	}
	return joined.withTownsOf(&m.Offices[office], rolls), nil
}

func (m *Manifest) joinResidents(office int, rolls []*Roll) (*Roll, error) {
	o := &m.Offices[office]
	if len(rolls) == 1 && (rolls[0].label.Office == "" || len(o.Cohorts) == 0 && len(rolls[0].label.Classes) == 0) {
		return rolls[0], nil
	}
	joined := make([]Division, max(len(o.sections), 1))
	for _, roll := range rolls {
		sections, err := m.sectionsOf(office, roll)
		if err != nil {
			return nil, err
		}
		for i, d := range roll.split() {
			into := &joined[sections[i]]
			into.Electorate, into.Reserve = append(into.Electorate, d.Electorate...), append(into.Reserve, d.Reserve...)
		}
	}
	return NewDividedRoll(Label{}, joined...)
}

// sectionsOf returns the section that each division of a roll goes into. It makes sure that the manifest
// has the roll's classes in the roll's order, since each voter's code names its class by that position.
func (m *Manifest) sectionsOf(office int, roll *Roll) ([]int, error) {
	o := &m.Offices[office]
	if len(o.Cohorts) == 0 && len(roll.label.Classes) == 0 {
		return make([]int, len(roll.divisions)), nil
	}
	var (
		sections []int
		classes  []string
		sizes    []Headcount
	)
	for _, c := range o.CohortsOf(o.PlaceIndex(roll.label.Office)) {
		lanes := m.CohortLanes(office, c)
		sections, sizes = append(sections, slices.IndexFunc(o.sections, func(s Section) bool { return s.Lanes == lanes })), append(sizes, c.Headcount)
		if len(m.Classes) > 0 {
			classes = append(classes, FoldID(m.Classes[c.Class].ID))
		}
	}
	if !slices.Equal(classes, roll.label.Classes) || !slices.Equal(sizes, roll.divisions) {
		return nil, fmt.Errorf("this is not the roll that the manifest holds for %s: that has other classes, or other numbers of voters", roll.label.Office)
	}
	return sections, nil
}
