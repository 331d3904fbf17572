package clerk

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/residents"
)

// BookColumn has the path of each resident's poll book, in a list of a shared box.
const BookColumn = "poll_book"

// A List is a table with a column id, which a clerk keeps.
type List struct {
	path  string
	lines []residents.Line
}

// ReadList reads a clerk's table.
func ReadList(path string) (*List, error) {
	l := &List{path: path}
	if err := residents.VisitFile(path, "", []string{"id"}, func(line residents.Line) { l.lines = append(l.lines, line) }); err != nil || l.lines == nil {
		return l, err
	}
	if err := errors.Join(l.lines[0].CheckHeading("name"), l.lines[0].CheckHeading(BookColumn)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return l, nil
}

// KeepBook drops the lines that name another poll book than this one, and returns their number.
func (l *List) KeepBook(path string) (dropped int, _ error) {
	before := len(l.lines)
	l.lines = slices.DeleteFunc(l.lines, func(line residents.Line) bool {
		book := bookOf(line)
		return book != "" && len(line.Inner) == 0 && filepath.Clean(book) != filepath.Clean(path)
	})
	if dropped = before - len(l.lines); dropped > 0 && !slices.ContainsFunc(l.lines, func(line residents.Line) bool { return !line.Title }) {
		return 0, fmt.Errorf("%s lists nobody of %s: if that poll book has moved, put its new path in the column %s", l.path, path, BookColumn)
	}
	return dropped, nil
}

func bookOf(line residents.Line) string {
	book, _ := line.Under(BookColumn)
	return spreadsheet.Plain(strings.TrimSpace(book))
}

// IDs returns every cell that may be an id, so also those above the header and within a cell of several lines.
func (l *List) IDs() (ids []string) {
	for _, line := range l.lines {
		ids = append(append(ids, line.Cells[0]), line.Inner...)
	}
	return ids
}

// Rows accounts for every line: it is one resident of the poll book, or a title, or the list is refused,
// with all its faulty lines. The notes are for the clerk to read.
func (l *List) Rows(book *PollBook) (rows []Row, notes []string, _ error) {
	var faults []error
	first, longer := map[string]int{}, map[string]string{}
	for _, row := range book.Rows {
		if number := asNumber(row.ID); number != row.ID {
			longer[number] = row.ID
		}
	}
	for _, line := range l.lines {
		row, err := book.Find(line.Cells[0])
		name, _ := line.Under("name")
		match := residents.CompareNames(name, row.Name)
		inner := slices.IndexFunc(line.Inner, func(id string) bool {
			_, err := book.Find(id)
			return err == nil
		})
		switch {
		case inner >= 0:
			err = fmt.Errorf("a quotation mark joins the line of resident %q to this one: take out the stray marks, or the line breaks", line.Inner[inner])
		case line.Title && err != nil:
			notes = append(notes, fmt.Sprintf("Passed over: line %d of %s, which stands above the header and is no resident's id.", line.Number, l.path))
			continue
		case line.Title:
			err = fmt.Errorf("resident %v stands above the header", row)
		case err != nil:
		case first[row.ID] != 0:
			err = fmt.Errorf("the id %q is also on line %d", row.ID, first[row.ID])
		case name != "" && match == residents.OtherName,
			bookOf(line) != "" && !strings.EqualFold(spreadsheet.Plain(name), row.Name): // at another desk, the path may be another place's
			err = fmt.Errorf("the id %q is that of %q in the poll book, and not of %q", row.ID, row.Name, name)
		case longer[row.ID] != "" && !strings.EqualFold(spreadsheet.Plain(name), row.Name):
			err = fmt.Errorf("the id %q is also what a spreadsheet leaves of %q: if %q is meant, say so in a column name", row.ID, longer[row.ID], row.Name)
		}
		if err != nil {
			faults = append(faults, fmt.Errorf("%s: line %d: %w", l.path, line.Number, err))
			continue
		}
		if match == residents.PartOfName {
			notes = append(notes, fmt.Sprintf("Line %d of %s has %q, which is taken as short for %q.", line.Number, l.path, name, row.Name))
		}
		first[row.ID], rows = line.Number, append(rows, row)
	}
	if faults != nil {
		return nil, nil, errors.Join(faults...)
	}
	if len(rows) == 0 {
		return nil, nil, fmt.Errorf("%s lists nobody", l.path)
	}
	return rows, notes, nil
}
