package residents

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

const (
	// maxRowBytes keeps a quotation mark that is never closed from pulling the
	// rest of the file into memory. The header must lie within it too.
	maxRowBytes = 64 << 10
	separators  = ",;\t|"
)

// openCSV finds the header, which also shows what separates the cells.
func (t *table) openCSV(text io.Reader) error {
	buffered := bufio.NewReaderSize(text, maxRowBytes)
	start, err := buffered.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.IndexByte(start, '\n') < 0 && bytes.IndexByte(start, '\r') >= 0 {
		// A spreadsheet's "CSV (Macintosh)" ends each line in a bare carriage return.
		return t.openCSV(transform.NewReader(buffered, runes.Map(returnToNewline)))
	}
	number := 0
	for line := range bytes.Lines(start) {
		number++
		for _, separator := range separators {
			cells, err := newCSV(bytes.NewReader(line), separator).Read()
			if err != nil {
				continue
			}
			if taken, err := t.takeHeader(row{line: number, cells: trimRow(cells)}); taken {
				quota := &io.LimitedReader{R: buffered}
				t.next = csvRows{newCSV(quota, separator), quota}.next
				return err
			}
		}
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

// wrongEncoding ends the reading, since it would be said of most lines.
func wrongEncoding(line int) error {
	return fmt.Errorf(`line %d is not UTF-8 text, or not in the encoding that was named: `+
		`save the file as "CSV UTF-8", or name its encoding, such as --encoding windows-1252`, line)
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

type csvRows struct {
	csv   *csv.Reader
	quota *io.LimitedReader // what csv reads from
}

func (c csvRows) next() (row, error) {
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
		if cells = trimRow(cells); len(cells) > 0 {
			return row{line: line, cells: cells}, nil
		}
	}
}

func tooLong(line int) error {
	if line == 0 {
		return fmt.Errorf("more than %d bytes of empty lines follow each other", maxRowBytes)
	}
	return fmt.Errorf("line %d: the row is longer than %d bytes; look for a quotation mark that is never closed", line, maxRowBytes)
}
