package residents

import (
	"errors"
	"fmt"
	"io"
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

// AddAll reads a table with the columns place and office, as CSV in UTF-8 or UTF-16,
// or as a workbook.
func (p Places) AddAll(file io.Reader) error {
	t, err := openTable(List{Reader: file, Columns: Columns{ID: "place", Name: []string{"place"}}})
	if errors.Is(err, errNoHeader) {
		return errors.New("no line names the columns place and office")
	} else if err != nil {
		return err
	}
	defer t.close()
	for {
		r, err := t.next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case garbled(t.cell(r, columnName)):
			return Fault{r.line, `not UTF-8 text: save the file as "CSV UTF-8"`}
		case r.line > t.headerLine:
			if err := p.Add(t.cell(r, columnName), t.cell(r, columnOffice)); err != nil {
				return Fault{r.line, err.Error()}
			}
		}
	}
}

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
		s.offices[strings.Clone(cell)] = strings.Clone(office)
	}
	return office
}
