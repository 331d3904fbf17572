package residents

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"referendum/federation"
)

// Two stray quotation marks, such as ditto marks, make one cell of all the rows between them. That is sound
// CSV, and only its separators tell it from an address of several lines: they are written as the file's own are.
// What the ids look like says nothing. A cell that could still be either is named to whoever reads the list.

func (c *csvRows) noteOffice(r row) {
	if office := c.table.cell(r, columnOffice); !c.offices[office] && len(c.offices) < federation.MaxOffices && len(office) <= federation.MaxNameBytes {
		c.offices[strings.Clone(office)] = true
	}
}

// rowsAreFull reports whether the start of a file has rows of one line, and each has a cell for every column, as programs write them.
// A line with fewer is then no row of that file.
func rowsAreFull(start []byte, separator rune, headerLine, width int) (seen bool) {
	if len(start) == maxRowBytes {
		start = start[:bytes.LastIndexByte(start, '\n')+1]
	}
	for reader := newCSV(bytes.NewReader(start), separator); ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return seen
		} else if err != nil || slices.ContainsFunc(cells, broken) || len(trimRow(cells)) == 0 {
			continue
		}
		if line, _ := reader.FieldPos(0); line > headerLine {
			if seen = true; len(cells) < width {
				return false
			}
		}
	}
}

func broken(cell string) bool { return strings.Contains(cell, "\n") }

// swallowed takes a record's cells with their spaces. If several of its lines have the cells of a row, that is a
// problem, unless the separators between the marks are those of prose, or the lines are too short for this file.
// Then it returns what would be the further lines' ids.
func (c *csvRows) swallowed(cells []string) (problem string, inner []string) {
	t := c.table
	if !slices.ContainsFunc(cells, broken) || t.wanted[columnID][0] == CredentialColumn { // whose codes are counted, and never printed
		return "", nil
	}
	separator, flat := string(c.csv.Comma), slices.Clone(cells)
	quoted := make([]string, len(cells)) // only the cells of several lines
	separated, asInRows := false, c.spaced(cells)
	for i, cell := range cells {
		if !broken(cell) {
			flat[i] = strings.ReplaceAll(cell, separator, " ")
		} else if quoted[i] = cell; strings.Contains(cell, separator) {
			separated, asInRows = true, asInRows || !isProse(cell, separator)
		}
	}
	var rows []row
	full := 0
	for line := range strings.Lines(strings.Join(flat, separator)) {
		parts := strings.Split(line, separator)
		if r := (row{cells: trimRow(parts)}); len(parts) >= t.needed() && t.cell(r, columnID) != "" {
			if rows = append(rows, r); len(parts) >= c.headerWidth || !c.areFull {
				full++
			}
		}
	}
	if !separated || len(rows) < 2 {
		return "", nil
	}
	// The last line ends with the record's own cells, so a known office there shows nothing unless another is between the marks.
	officeQuoted := slices.ContainsFunc(strings.Split(strings.Join(quoted, separator), "\n"), func(line string) bool {
		office := t.cell(row{cells: trimRow(strings.Split(line, separator))}, columnOffice)
		return office != "" && c.offices[office]
	})
	for _, r := range rows[1:] {
		id, office := t.cell(r, columnID), t.cell(r, columnOffice)
		if asInRows && full > 1 || office != "" && (officeQuoted && c.offices[office] || office == t.cell(rows[0], columnOffice)) {
			return fmt.Sprintf("a quotation mark makes one cell of several lines, which read as rows, such as that of %.64q: "+
				"take out the stray marks, or the line breaks", id), nil
		}
		inner = append(inner, id)
	}
	return "", inner
}

// isProse reports whether each separator in a cell is followed by a space or a line break, and then by more text.
func isProse(cell, separator string) bool {
	return !slices.ContainsFunc(strings.Split(cell, separator)[1:], func(after string) bool {
		return strings.TrimSpace(after) == "" || after[0] != ' ' && after[0] != '\n'
	})
}

// spaced reports whether the record that was just read has a space after its own separators, as prose has.
func (c *csvRows) spaced(cells []string) bool {
	var gaps []int // in bytes, with any quotation marks
	for i := 1; i < len(cells); i++ {
		lineBefore, before := c.csv.FieldPos(i - 1)
		if line, column := c.csv.FieldPos(i); line == lineBefore {
			gaps = append(gaps, column-before-len(cells[i-1]))
		}
	}
	return len(gaps) > 0 && slices.Min(gaps) == len(", ")
}
