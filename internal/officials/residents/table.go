package residents

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// What a list must say of each resident.
const (
	columnID = iota
	columnName
	columnOffice
	columnClass // only if the list has classes
)

var columnNames = [...]string{columnID: "id", columnName: "name", columnOffice: "office", columnClass: ClassColumn}

// Columns are the headings of a list's columns, where they are not id, name, office and class.
type Columns struct {
	ID     string
	Name   []string // these are joined with spaces, as a first and a last name are
	Office string
	Class  string
}

// A table reads the rows of a list, from its first line on.
type table struct {
	wanted   [len(columnNames)][]string // the headings to look for
	optional [len(columnNames)]bool

	headless   bool
	header     []string
	headerLine int
	columns    [len(columnNames)][]int // where the wanted headings stand
	firstID    string                  // that of the first row below the header

	// next returns the next row that is not empty. After a [Fault] there are more
	// rows to read; after any other error, io.EOF included, there are not.
	next  func() (row, error)
	close func()
}

// A row is the cells that start on one line.
type row struct {
	line    int
	cells   []string // valid until the next row is read
	problem string   // what only the file's format shows to be wrong with it
	inner   []string // the ids of its further lines, if those could be rows too
}

var errNoHeader = errors.New("no line names the columns")

// openTable finds the header of a CSV file or a workbook.
func openTable(list List) (*table, error) {
	encoding, err := htmlindex.Get(cmp.Or(list.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("the encoding %q is unknown; windows-1252 and utf-16le are two that are known", list.Encoding)
	}
	t, file := newTable(list), bufio.NewReader(list.Reader)
	start, err := file.Peek(len(zipStart))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	switch string(start) {
	case zipStart:
		err = t.openWorkbook(file, list.Sheet)
	case oleStart:
		err = errors.New(`this is an old kind of workbook, or one with a password: save it as xlsx without one, or as "CSV UTF-8"`)
	default:
		err = t.openCSV(transform.NewReader(file, unicode.BOMOverride(encoding.NewDecoder())))
	}
	if err != nil {
		t.close()
		return nil, err
	}
	t.lookAhead()
	return t, nil
}

func newTable(list List) *table {
	t := &table{close: func() {}, headless: list.headless}
	t.optional[columnOffice] = list.Office != "" && list.Columns.Office == ""
	if classes := len(list.Classes.ids); classes > 0 {
		t.wanted[columnClass] = []string{cmp.Or(list.Columns.Class, ClassColumn)}
		t.optional[columnClass] = classes == 1 && list.Columns.Class == ""
	}
	for column, named := range [][]string{{list.Columns.ID}, list.Columns.Name, {list.Columns.Office}} {
		if t.wanted[column] = named; len(named) == 0 || named[0] == "" {
			t.wanted[column] = []string{columnNames[column]}
		}
	}
	return t
}

// locate finds the wanted headings in a row, and reports whether it is a header.
func (t *table) locate(cells []string) (columns [len(columnNames)][]int, isHeader bool) {
	for column, headings := range t.wanted {
		for _, heading := range headings {
			if place := find(cells, heading); place >= 0 {
				columns[column] = append(columns[column], place)
			} else if !t.optional[column] {
				return columns, false
			}
		}
	}
	return columns, true
}

// takeHeader reports whether a row is a header, and if so makes it the table's.
func (t *table) takeHeader(r row) (taken bool, err error) {
	if t.columns, taken = t.locate(r.cells); !taken {
		return false, nil
	}
	t.header, t.headerLine = slices.Clone(r.cells), r.line
	for _, place := range slices.Concat(t.columns[:]...) {
		if find(t.header[place+1:], t.header[place]) >= 0 {
			return true, fmt.Errorf("line %d: two columns are called %q", r.line, t.header[place])
		}
	}
	return true, nil
}

// find returns the place of the first cell that reads as a heading, or -1.
func find(cells []string, heading string) int {
	key := matchKey(heading)
	return slices.IndexFunc(cells, func(cell string) bool { return matchKey(cell) == key })
}

// matchKey is equal for headings, or names of places, that differ only in case,
// in their spaces or in how an accent is stored.
func matchKey(text string) string {
	return norm.NFC.String(cases.Fold().String(strings.Join(strings.Fields(text), " ")))
}

// isHeader reports whether a row further down is a header again, as when several
// files were joined. It is asked of every row, so it first looks at one cell.
func (t *table) isHeader(r row) bool {
	id := t.cell(r, columnID)
	if !slices.ContainsFunc(t.header, func(heading string) bool { return strings.EqualFold(heading, id) }) {
		return false
	}
	_, is := t.locate(r.cells)
	return is
}

// What a row of a table is.
type rowKind int

const (
	dataRow rowKind = iota
	titleRow
	headerRow
	repeatedHeader
	faultyRow
)

// kindOf gives the account of a row, which is the same for every table.
func (t *table) kindOf(r row) (_ rowKind, problem string) {
	switch {
	case r.line == t.headerLine:
		return headerRow, ""
	case r.line < t.headerLine && t.readsAsData(r):
		return faultyRow, t.aboveHeader()
	case r.line < t.headerLine:
		return titleRow, ""
	case !t.isHeader(r):
		return dataRow, ""
	case slices.EqualFunc(r.cells, t.header, strings.EqualFold):
		return repeatedHeader, ""
	}
	return faultyRow, fmt.Sprintf("this is a second header, whose columns are not those of line %d", t.headerLine)
}

// needed is the number of cells up to the last column that is read, and at least two.
func (t *table) needed() int { return max(1, slices.Max(slices.Concat(t.columns[:]...))) + 1 }

// noHeading matches a word that has a digit, or is very long. It is seldom a heading, and may be a key or a resident's code.
var noHeading = regexp.MustCompile(`[^\s,;]*(\d|[^\s,;]{25})[^\s,;]*`)

func (t *table) noHeader(first string) error {
	if first == "" {
		return errors.New("the file is empty")
	}
	var wanted []string
	for column, headings := range t.wanted {
		if !t.optional[column] {
			wanted = append(wanted, headings...)
		}
	}
	return fmt.Errorf("%w %q; the first is %.200q. "+
		"Name the list's own headings with --id-column, --name-column, --office-column and --class-column; "+
		"if it has no column of offices, give --office", errNoHeader, wanted, noHeading.ReplaceAllString(first, "…"))
}

// trimRow drops the spaces around each cell, and the empty cells at the end. It
// also drops the byte-order mark that is left where two files were joined.
func trimRow(cells []string) []string {
	used := 0
	for i, cell := range cells {
		if cells[i] = strings.TrimFunc(cell, isBlank); cells[i] != "" {
			used = i + 1
		}
	}
	return cells[:used]
}

// cell returns what a row says in one of the wanted columns.
func (t *table) cell(r row, column int) (text string) {
	for _, place := range t.columns[column] {
		switch {
		case place >= len(r.cells) || r.cells[place] == "":
		case text == "":
			text = r.cells[place]
		default:
			text += " " + r.cells[place]
		}
	}
	return text
}
