package residents

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"referendum/federation"
)

// Places translates what a registry calls each place into an office's id.
type Places map[string]string

// Add notes the office of one place. Case and spacing do not matter in its name.
func (p Places) Add(name, office string) error {
	if err := federation.CheckID(office); err != nil {
		return fmt.Errorf("the office of %q: %w", name, err)
	}
	key := matchKey(name)
	if other, known := p[key]; known && other != office {
		return fmt.Errorf("%q is given to both %s and %s: use a column that tells the two places apart", name, other, office)
	}
	p[key] = office
	return nil
}

// AddFile reads a table with the columns place and office.
func (p Places) AddFile(path, encoding string) error {
	lines, err := ReadFile(path, encoding, "place", "office")
	if err != nil {
		return err
	}
	for _, line := range lines {
		if err := p.Add(line.Cells[0], line.Cells[1]); err != nil {
			return fmt.Errorf("%s: line %d: %w", path, line.Number, err)
		}
	}
	return nil
}

var numbers = regexp.MustCompile(`\d+`)

// officeOf returns the id of a row's office. It is empty if the row is faulty.
// An unknown place is reported at its first row only, since it may have a million.
func (s *scan) officeOf(r row) string {
	if len(s.table.columns[columnOffice]) == 0 {
		return s.list.Office
	}
	cell := s.table.cell(r, columnOffice)
	if cell == "" {
		s.report(Fault{r.line, "the office is empty"})
		return ""
	}
	office, seen := s.offices[cell]
	if seen {
		return office
	}
	if office = s.list.Places[matchKey(cell)]; office == "" && federation.CheckID(cell) == nil {
		office = cell
	} else if office == "" {
		s.report(Fault{r.line, fmt.Sprintf("the office %.100q is not an office's id, which holds only A-Z, a-z, 0-9, - and _. "+
			"If it is a place's name, give its office with --place or --places", cell)})
	}
	if len(s.offices) < federation.MaxOffices && len(cell) <= federation.MaxNameBytes {
		cell, office = strings.Clone(cell), strings.Clone(office)
		s.offices[cell] = office
		folded := federation.FoldID(office)
		if s.spelt[folded] = cmp.Or(s.spelt[folded], office); !slices.Equal(numbers.FindAllString(office, -1), numbers.FindAllString(s.spelt[folded], -1)) {
			s.report(Fault{r.line, fmt.Sprintf("the offices %q and %q would be taken for one, since dashes do not count: "+
				"give each its office with --place or --places", s.spelt[folded], office)})
		}
	}
	return office
}
