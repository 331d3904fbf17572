package residents

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// A Line is one row of a table that people keep, with the cells that were asked for.
type Line struct {
	Number int
	Cells  []string
	Title  bool     // it stands above the header, and only [VisitFile] shows it
	Inner  []string // what its further lines have in the first column asked for, if those could be rows too

	all    []string
	places map[string]int // of the table's headings, by matchKey
	header []string
}

// CheckHeading refuses a heading that the table has twice, since either column could be meant.
func (l Line) CheckHeading(heading string) error {
	seen := map[int]bool{}
	for _, joint := range joints {
		spelt := strings.ReplaceAll(heading, "_", joint)
		if place, found := l.placeOf(spelt); found {
			if seen[place] = true; len(seen) > 1 || find(l.header[place+1:], spelt) >= 0 {
				return fmt.Errorf("two columns are called %q", heading)
			}
		}
	}
	return nil
}

var joints = []string{"_", " ", "-", ""}

// Headings returns those of the table, in the order of [Line.All].
func (l Line) Headings() []string { return l.header }

// All returns every cell of the row.
func (l Line) All() []string { return l.all }

// Through returns the row's cells up to and with that under a heading of the table.
func (l Line) Through(heading string) []string {
	place, _ := l.placeOf(heading)
	return l.all[:place+1]
}

// placeOf is asked for every row, and most headings are their own key.
func (l Line) placeOf(heading string) (place int, found bool) {
	if place, found = l.places[heading]; !found {
		place, found = l.places[matchKey(heading)]
	}
	return place, found
}

// Under returns the row's cell under any heading, and whether the table has it. In place of
// an underscore, the table may have a space, a hyphen or nothing.
func (l Line) Under(heading string) (cell string, found bool) {
	for _, joint := range joints {
		if place, found := l.placeOf(strings.ReplaceAll(heading, "_", joint)); found {
			return l.all[place], true
		}
	}
	return "", false
}

// ReadFile reads a whole table as a list of residents is read: CSV with any separator, or a
// workbook. It returns the cells under some headings, for each row below the header.
func ReadFile(path, encoding string, headings ...string) (lines []Line, err error) {
	err = VisitFile(path, encoding, headings, keep(&lines))
	return lines, err
}

// ReadColumns is [ReadFile] for a table that is in no file.
func ReadColumns(file io.Reader, encoding string, headings ...string) (lines []Line, err error) {
	err = visitColumns(file, encoding, headings, keep(&lines))
	return lines, err
}

func keep(lines *[]Line) func(Line) {
	return func(line Line) {
		if !line.Title {
			*lines = append(*lines, line)
		}
	}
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
		}
		kind, problem := t.kindOf(r)
		if kind == dataRow {
			problem = t.checkRow(r)
		}
		if problem != "" {
			return Fault{r.line, problem}
		}
		if kind != dataRow && kind != titleRow {
			continue
		}
		line := Line{r.line, make([]string, len(headings)), kind == titleRow, r.inner, make([]string, max(len(t.header), len(r.cells))), places, t.header}
		for place, cell := range r.cells {
			line.all[place] = plainText(cell)
		}
		for i, place := range t.columns[columnName] {
			line.Cells[i] = line.all[place]
		}
		visit(line)
	}
}
