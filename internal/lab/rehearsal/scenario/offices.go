package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"referendum/federation"
	tables "referendum/internal/officials/residents"
)

// An Office is one row of the offices CSV.
type Office struct {
	ID, Name   string
	Operator   string // empty if it runs its own machines
	Parent     int    // -1 for the federal office
	Electorate int    // only a municipal office has one
	Municipal  bool
	Referenda  []int // those whose district it lies in
	depth      int
}

// OfficeIndex finds an office by its id.
func (s *Scenario) OfficeIndex(id string) (int, error) {
	office, found := s.index[id]
	if !found {
		return 0, fmt.Errorf("there is no office %q", id)
	}
	return office, nil
}

// Under reports whether office is district or lies beneath it.
func (s *Scenario) Under(district, office int) bool {
	for office >= 0 && office != district {
		office = s.Offices[office].Parent
	}
	return office >= 0
}

// readTable returns the named columns of each row of a CSV with a header, and then its operator, if it has that column.
func readTable(read readFile, name string, columns ...string) ([][]string, error) {
	text, err := read(name)
	if err != nil {
		return nil, err
	}
	lines, err := tables.ReadColumns(bytes.NewReader(text), "", columns...)
	table := make([][]string, len(lines))
	for i, line := range lines {
		operator, _ := line.Under("operator")
		table[i] = append(line.Cells[:len(columns):len(columns)], operator)
	}
	return table, err
}

func (s *Scenario) readOffices(read readFile) error {
	rows, err := readTable(read, s.OfficesFile, "id", "parent", "name", "electorate")
	if err != nil {
		return err
	}
	s.index = map[string]int{}
	for i, row := range rows {
		if err := federation.CheckID(row[0]); err != nil {
			return err
		}
		if _, repeated := s.index[row[0]]; repeated {
			return fmt.Errorf("the id %q is repeated", row[0])
		}
		s.index[row[0]] = i
		s.Offices = append(s.Offices, Office{ID: row[0], Name: cmp.Or(strings.TrimSpace(row[2]), row[0]), Operator: federation.FoldOperator(row[4]), Parent: -1, Municipal: true})
	}
	if err := s.linkOffices(rows); err != nil {
		return err
	}
	for i, row := range rows {
		if err := errors.Join(s.measureDepth(i), s.Offices[i].readElectorate(row[3])); err != nil {
			return fmt.Errorf("office %s: %w", row[0], err)
		}
	}
	return nil
}

func (s *Scenario) linkOffices(rows [][]string) error {
	tops := 0
	for i, row := range rows {
		if row[1] == "" {
			tops++
			continue
		}
		parent, err := s.OfficeIndex(row[1])
		if err != nil {
			return fmt.Errorf("the parent of %s: %w", row[0], err)
		}
		s.Offices[i].Parent, s.Offices[parent].Municipal = parent, false
	}
	if tops != 1 {
		return fmt.Errorf("%d rows have no parent, and exactly one must", tops)
	}
	return nil
}

func (s *Scenario) measureDepth(i int) error {
	office := &s.Offices[i]
	for above := office.Parent; above >= 0; above = s.Offices[above].Parent {
		if office.depth++; office.depth >= federation.MaxDepth {
			return errors.New("it is its own ancestor, or too deep in the tree")
		}
	}
	return nil
}

func (o *Office) readElectorate(cell string) (err error) {
	if !o.Municipal {
		if cell != "" {
			return errors.New("it has children, so it cannot have an electorate")
		}
		return nil
	}
	o.Electorate, err = strconv.Atoi(cell)
	if err != nil || o.Electorate < 1 || o.Electorate > federation.MaxRoll {
		return fmt.Errorf("the electorate %q must be a number from 1 to %d", cell, federation.MaxRoll)
	}
	return nil
}

var levels = []string{"municipal", "provincial", "regional", "federal"}

// Level names an office's level. The parent of a municipal office is
// provincial, and any other between it and the top is regional.
func (s *Scenario) Level(office int) string {
	switch {
	case s.Offices[office].Municipal:
		return "municipal"
	case s.Offices[office].Parent < 0:
		return "federal"
	case slices.ContainsFunc(s.Offices, func(o Office) bool { return o.Municipal && o.Parent == office }):
		return "provincial"
	}
	return "regional"
}
