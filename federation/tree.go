package federation

import (
	"errors"
	"fmt"
	"slices"
)

// link works out all that the file leaves unsaid: the indexes by id, the
// children, the electorates above the leaves, and who takes part in what.
func (m *Manifest) link() (err error) {
	if len(m.Offices) > MaxOffices || len(m.Referenda) > MaxReferenda || len(m.Referenda) == 0 {
		return fmt.Errorf("there must be at most %d offices, and from 1 to %d referenda", MaxOffices, MaxReferenda)
	}
	if m.offices, err = indexIDs("office", len(m.Offices), func(i int) string { return m.Offices[i].ID }); err != nil {
		return err
	}
	if err := m.indexPlaces(); err != nil {
		return err
	}
	if m.referenda, err = indexIDs("referendum", len(m.Referenda), func(i int) string { return m.Referenda[i].ID }); err != nil {
		return err
	}
	if err := m.linkChildren(); err != nil {
		return err
	}
	for i, ref := range m.Referenda {
		if !m.HasOffice(ref.District) {
			return fmt.Errorf("referendum %s: its district is no office", ref.ID)
		}
		district := &m.Offices[ref.District]
		district.Referenda = append(district.Referenda, i)
	}
	reached, err := m.descend(m.Top, nil, 1)
	if err == nil && reached < len(m.Offices) {
		return errors.New("some offices are each other's parents, in a circle")
	}
	return err
}

func indexIDs(kind string, count int, id func(int) string) (map[string]int, error) {
	index := make(map[string]int, count)
	for i := range count {
		if err := CheckID(id(i)); err != nil {
			return nil, fmt.Errorf("%s %d: %w", kind, i+1, err)
		}
		folded := FoldID(id(i))
		if other, taken := index[folded]; taken {
			return nil, fmt.Errorf("the %s ids %s and %s must differ by more than case and punctuation", kind, id(other), id(i))
		}
		index[folded] = i
	}
	return index, nil
}

// indexPlaces lets the id of a place, which starts its voters' codes, lead to
// the office that counts it.
func (m *Manifest) indexPlaces() error {
	for i := range m.Offices {
		for _, place := range m.Offices[i].Places {
			if err := CheckID(place.ID); err != nil {
				return fmt.Errorf("office %s: %w", m.Offices[i].ID, err)
			}
			if _, taken := m.offices[FoldID(place.ID)]; taken {
				return fmt.Errorf("the id of the place %s must differ from every office's and place's by more than case and punctuation", place.ID)
			}
			m.offices[FoldID(place.ID)] = i
		}
	}
	return nil
}

func (m *Manifest) linkChildren() error {
	m.Top = -1
	for i := range m.Offices {
		switch office := &m.Offices[i]; {
		case m.HasOffice(office.Parent):
			parent := &m.Offices[office.Parent]
			parent.Children = append(parent.Children, i)
		case office.Parent != -1:
			return fmt.Errorf("office %s: its parent is no office", office.ID)
		case m.Top >= 0:
			return fmt.Errorf("neither %s nor %s has a parent, but only one office can be at the top", m.Offices[m.Top].ID, office.ID)
		default:
			m.Top = i
		}
	}
	if m.Top < 0 {
		return errors.New("no office is at the top: exactly one must have no parent")
	}
	return nil
}

// descend hands referenda down the tree and sums electorates up it. It returns
// the number of offices that it visited.
func (m *Manifest) descend(index int, inherited []int, depth int) (reached int, err error) {
	office := &m.Offices[index]
	if len(office.Referenda) == 0 {
		office.Referenda = inherited // shared, which is safe since nobody changes a manifest
	} else {
		office.Referenda = append(office.Referenda, inherited...)
		slices.Sort(office.Referenda)
	}
	office.Referenda = slices.Clip(office.Referenda)
	switch {
	case depth > MaxDepth:
		return 0, fmt.Errorf("office %s: the tree is more than %d offices deep", office.ID, MaxDepth)
	case len(office.Referenda) > MaxLanes:
		return 0, fmt.Errorf("office %s: it takes part in more than %d referenda", office.ID, MaxLanes)
	case !office.Municipal() && (office.RollSize() > 0 || len(office.Relays) > 0):
		return 0, fmt.Errorf("office %s: it has offices under it, so it cannot have a roll of its own", office.ID)
	}
	for _, child := range office.Children {
		beneath, err := m.descend(child, office.Referenda, depth+1)
		if err != nil {
			return 0, err
		}
		reached += beneath
		office.Electorate += m.Offices[child].Electorate
		office.TestCodes += m.Offices[child].TestCodes
	}
	m.sumClasses(office)
	m.linkSections(index)
	return reached + 1, nil
}
