package residents

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// A Line is one row of a table that people keep, with the cells that were asked for.
type Line struct {
	Number int
	Cells  []string

	all    []string
	places map[string]int // of the table's headings, by matchKey
}

// All returns every cell of the row.
func (l Line) All() []string { return l.all }

// Under returns the row's cell under any heading, and whether the table has it.
func (l Line) Under(heading string) (cell string, found bool) {
	place, found := l.places[matchKey(heading)]
	if found {
		cell = l.all[place]
	}
	return cell, found
}

// ReadFile is [ReadColumns] for a file, whose name its errors have.
func ReadFile(path, encoding string, headings ...string) (lines []Line, err error) {
	err = VisitFile(path, encoding, headings, func(line Line) { lines = append(lines, line) })
	return lines, err
}

// VisitFile is [ReadFile] for a table that is too long to keep.
func VisitFile(path, encoding string, headings []string, visit func(Line)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := visitColumns(file, encoding, headings, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadColumns reads a whole table as a list of residents is read: CSV with any separator, or a
// workbook. It returns the cells under some headings, for each row below the header.
func ReadColumns(file io.Reader, encoding string, headings ...string) (lines []Line, err error) {
	err = visitColumns(file, encoding, headings, func(line Line) { lines = append(lines, line) })
	return lines, err
}

func visitColumns(file io.Reader, encoding string, headings []string, visit func(Line)) error {
	t, err := openTable(List{Reader: file, Encoding: encoding, Columns: Columns{ID: headings[0], Name: headings, Office: headings[0]}})
	if errors.Is(err, errNoHeader) {
		return fmt.Errorf("no line names the columns %q", headings)
	} else if err != nil {
		return err
	}
	defer t.close()
	places := map[string]int{}
	for place, heading := range slices.Backward(t.header) {
		places[matchKey(heading)] = place
	}
	for {
		r, err := t.next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case slices.ContainsFunc(r.cells, garbled):
			return Fault{r.line, `not UTF-8 text: save the file as "CSV UTF-8"`}
		case r.line < t.headerLine && len(r.cells) > 1 && len(r.cells) == len(t.header):
			return Fault{r.line, fmt.Sprintf("this looks like a row of the table, but the header comes later, on line %d", t.headerLine)}
		case r.line <= t.headerLine || t.isHeader(r):
			continue
		}
		if problem := t.checkRow(r); problem != "" {
			return Fault{r.line, problem}
		}
		line := Line{r.line, make([]string, len(headings)), make([]string, len(t.header)), places}
		for place, cell := range r.cells {
			line.all[place] = plainText(cell)
		}
		for i, place := range t.columns[columnName] {
			line.Cells[i] = line.all[place]
		}
		visit(line)
	}
}
