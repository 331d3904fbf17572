package residents

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
)

const (
	// maxRowBytes keeps a quotation mark that is never closed from pulling the
	// rest of the file into memory. The header must lie within it too.
	maxRowBytes = 64 << 10
	separators  = ",;\t|"
)

// openCSV finds the header, which also shows what separates the cells.
func (t *table) openCSV(text io.Reader) error {
	if t.headless {
		t.openLines(text)
		return nil
	}
	buffered := bufio.NewReaderSize(&lineEnds{text: text}, maxRowBytes)
	start, err := buffered.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	rows := &csvRows{table: t, offices: map[string]bool{}, quota: &io.LimitedReader{R: buffered}}
	var header row
	for _, separator := range separators {
		if r, width := t.firstHeader(start, separator); width > 0 && (rows.csv == nil || r.line < header.line) {
			header, rows.headerWidth, rows.csv = r, width, newCSV(rows.quota, separator)
		}
	}
	if rows.csv != nil {
		t.next, rows.areFull = rows.next, rowsAreFull(start, rows.csv.Comma, header.line, rows.headerWidth)
		_, err := t.takeHeader(header)
		return err
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(start), []byte("\n"))
	switch {
	case bytes.ContainsRune(first, 0):
		return errors.New(`this is not UTF-8 text: save it as "CSV UTF-8", or name its encoding, such as --encoding utf-16le`)
	case garbled(string(first)):
		return wrongEncoding(1)
	}
	return t.noHeader(string(bytes.TrimSpace(first)))
}

// firstHeader returns the first row that a separator makes a header, and its cells' number, empty ones included.
func (t *table) firstHeader(start []byte, separator rune) (_ row, width int) {
	for reader := newCSV(bytes.NewReader(start), separator); ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return row{}, 0
		} else if err != nil {
			continue // such a row is named when the table is read
		}
		if _, is := t.locate(trimRow(cells)); is {
			line, _ := reader.FieldPos(0)
			return row{line: line, cells: trimRow(cells)}, len(cells)
		}
	}
}

// wrongEncoding ends the reading, since it would be said of most lines.
func wrongEncoding(line int) error {
	return fmt.Errorf(`line %d is not UTF-8 text, or not in the encoding that was named: `+
		`save the file as "CSV UTF-8", or name its encoding, such as --encoding windows-1252`, line)
}

// lineEnds reads CRLF, and the bare CR of a spreadsheet's "CSV (Macintosh)", as LF. One file may have all three.
type lineEnds struct {
	text    io.Reader
	afterCR bool
}

func (l *lineEnds) Read(p []byte) (kept int, err error) {
	n, err := l.text.Read(p)
	for _, c := range p[:n] {
		switch {
		case c == '\r':
			p[kept], kept = '\n', kept+1
		case c != '\n' || !l.afterCR:
			p[kept], kept = c, kept+1
		}
		l.afterCR = c == '\r'
	}
	return kept, err
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(r)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' // with tabs, it would swallow empty cells
	return reader
}

type csvRows struct {
	table *table
	csv   *csv.Reader
	quota *io.LimitedReader // what csv reads from

	// Widths count empty cells too. Some programs end every row but the header with a separator,
	// so a row is too wide only beside one that is not.
	headerWidth    int
	width, widthOn int // of the narrowest full row so far, and its line
	held           row // is returned next, if it has cells

	areFull bool            // see rowsAreFull
	offices map[string]bool // the cells under that heading so far
}

func (c *csvRows) next() (row, error) {
	if r := c.held; r.cells != nil {
		c.held = row{}
		return r, nil
	}
	for {
		c.quota.N = maxRowBytes
		cells, err := c.csv.Read()
		var broken *csv.ParseError
		var line int
		switch {
		case errors.As(err, &broken):
			line = broken.StartLine
		case err == nil:
			line, _ = c.csv.FieldPos(0)
		}
		switch {
		case c.quota.N == 0:
			return row{}, tooLong(line)
		case broken != nil:
			return row{}, Fault{line, "a quotation mark is out of place, or is never closed"}
		case err != nil:
			return row{}, err
		}
		problem, inner := c.swallowed(cells)
		if r := (row{line: line, cells: trimRow(cells), problem: problem, inner: inner}); len(r.cells) > 0 {
			c.noteOffice(r)
			return c.measure(r, len(cells))
		}
	}
}

// measure finds a row that a separator too many has shifted, although its last cell is empty.
func (c *csvRows) measure(r row, width int) (row, error) {
	if r.line <= c.table.headerLine || width < c.headerWidth || len(r.cells) > len(c.table.header) {
		return r, nil
	}
	earlier, on := c.width, c.widthOn
	switch {
	case earlier == 0:
		c.width, c.widthOn = width, r.line
	case width > earlier:
		r.problem = cmp.Or(r.problem, tooWide(width, c.headerWidth))
	case width < earlier:
		c.width, c.widthOn, c.held = width, r.line, r
		return row{}, Fault{on, tooWide(earlier, c.headerWidth)}
	}
	return r, nil
}

func tooLong(line int) error {
	if line == 0 {
		return fmt.Errorf("more than %d bytes of empty lines follow each other", maxRowBytes)
	}
	return fmt.Errorf("line %d: the row is longer than %d bytes; look for a quotation mark that is never closed", line, maxRowBytes)
}
