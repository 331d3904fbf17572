package residents

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

const (
	// maxRowBytes keeps a quotation mark that is never closed from pulling the
	// rest of the file into memory. The header must lie within it too.
	maxRowBytes = 64 << 10
	separators  = ",;\t|"
)

// The columns that every list has.
const (
	columnID = iota
	columnName
	columnOffice
)

var columnNames = [...]string{columnID: "id", columnName: "name", columnOffice: "office"}

// A table reads the rows of a list, from its first line on.
type table struct {
	header     []string
	headerLine int
	columns    [len(columnNames)]int // where each stands in a row

	csv   *csv.Reader
	quota *io.LimitedReader
}

// A row is the cells that start on one line.
type row struct {
	line  int
	cells []string // valid until the next row is read
}

// openTable finds the header, which also shows what separates the cells.
func openTable(text io.Reader) (*table, error) {
	buffered := bufio.NewReaderSize(text, maxRowBytes)
	start, err := buffered.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.IndexByte(start, '\n') < 0 && bytes.IndexByte(start, '\r') >= 0 {
		// A spreadsheet's "CSV (Macintosh)" ends each line in a bare carriage return.
		return openTable(transform.NewReader(buffered, runes.Map(returnToNewline)))
	}
	t := &table{quota: &io.LimitedReader{R: buffered}}
	for line := range bytes.Lines(start) {
		t.headerLine++
		for _, separator := range separators {
			cells, err := newCSV(bytes.NewReader(line), separator).Read()
			if err != nil {
				continue
			}
			if t.takeHeader(cells) {
				t.csv = newCSV(t.quota, separator)
				return t, t.checkHeader()
			}
		}
	}
	return nil, noHeader(start)
}

func returnToNewline(c rune) rune {
	if c == '\r' {
		return '\n'
	}
	return c
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(r)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' // with tabs, it would swallow empty cells
	return reader
}

func (t *table) takeHeader(cells []string) bool {
	t.header = trimRow(cells)
	for column, name := range columnNames {
		if t.columns[column] = t.find(name, 0); t.columns[column] < 0 {
			return false
		}
	}
	return true
}

// find returns the first column with a name, from a place on, or -1.
func (t *table) find(name string, from int) int {
	i := slices.IndexFunc(t.header[from:], func(cell string) bool { return strings.EqualFold(cell, name) })
	if i < 0 {
		return -1
	}
	return from + i
}

func (t *table) checkHeader() error {
	for column, name := range columnNames {
		if t.find(name, t.columns[column]+1) >= 0 {
			return fmt.Errorf("line %d: two columns are called %q", t.headerLine, name)
		}
	}
	return nil
}

func noHeader(start []byte) error {
	first, _, _ := bytes.Cut(bytes.TrimSpace(start), []byte("\n"))
	switch {
	case len(first) == 0:
		return errors.New("the file is empty")
	case bytes.HasPrefix(first, []byte("PK\x03\x04")):
		return errors.New("this is a workbook, not a CSV file: save it as \"CSV UTF-8\"")
	case bytes.ContainsRune(first, 0):
		return errors.New("this is not UTF-8 text: save it as \"CSV UTF-8\", or name its encoding, such as --encoding utf-16le")
	}
	return fmt.Errorf("no line names the columns id, name and office; the first is %.100q", bytes.TrimSpace(first))
}

// next returns the next row that is not empty. After a [Fault] there are more
// rows to read; after any other error, io.EOF included, there are not.
func (t *table) next() (row, error) {
	for {
		t.quota.N = maxRowBytes
		cells, err := t.csv.Read()
		var broken *csv.ParseError
		var line int
		switch {
		case errors.As(err, &broken):
			line = broken.StartLine
		case err == nil:
			line, _ = t.csv.FieldPos(0)
		}
		switch {
		case t.quota.N == 0:
			return row{}, tooLong(line)
		case broken != nil:
			return row{}, Fault{line, "a quotation mark is out of place, or is never closed"}
		case err != nil:
			return row{}, err
		}
		if cells = trimRow(cells); len(cells) > 0 {
			return row{line, cells}, nil
		}
	}
}

func tooLong(line int) error {
	if line == 0 {
		return fmt.Errorf("more than %d bytes of empty lines follow each other", maxRowBytes)
	}
	return fmt.Errorf("line %d: the row is longer than %d bytes; look for a quotation mark that is never closed", line, maxRowBytes)
}

// trimRow drops the spaces around each cell, and the empty cells at the end.
func trimRow(cells []string) []string {
	used := 0
	for i, cell := range cells {
		if cells[i] = strings.TrimSpace(cell); cells[i] != "" {
			used = i + 1
		}
	}
	return cells[:used]
}

func (t *table) cell(r row, column int) string {
	if place := t.columns[column]; place < len(r.cells) {
		return r.cells[place]
	}
	return ""
}
