package residents

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// The longest cells, in bytes.
var maxCellBytes = [...]int{columnID: 64, columnName: 300}

// rounded matches what a spreadsheet leaves of a long id that it took for a number.
var rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

// A resident is the id, name and office of one row. A faulty cell is left empty.
type resident [len(columnNames)]string

// resident reads a row below the header, and reports all that is wrong with it.
func (s *scan) resident(r row) (person resident) {
	t := s.table
	if len(r.cells) > len(t.header) {
		s.report(Fault{r.line, fmt.Sprintf("%d cells, but the header has %d: a cell that holds the separator needs quotation marks", len(r.cells), len(t.header))})
	}
	person[columnOffice] = s.officeOf(r)
	for column := range maxCellBytes {
		// What looks alike must compare alike: a letter can be stored whole or with
		// a separate accent, and a space can be a no-break one.
		cell := strings.ReplaceAll(norm.NFC.String(t.cell(r, column)), "\u00a0", " ")
		if problem := checkCell(column, cell); problem != "" {
			s.report(Fault{r.line, problem})
		} else {
			person[column] = cell
		}
	}
	return person
}

func checkCell(column int, cell string) (problem string) {
	name := columnNames[column]
	switch {
	case cell == "":
		return "the " + name + " is empty"
	case len(cell) > maxCellBytes[column]:
		return fmt.Sprintf("the %s is longer than %d bytes", name, maxCellBytes[column])
	case strings.ContainsFunc(cell, unicode.IsControl):
		return fmt.Sprintf("the %s %q has a line break, a tab or another control character", name, cell)
	case column == columnID && strings.ContainsFunc(cell, invisible):
		return fmt.Sprintf("the id %+q has an invisible character, which could hide a repeat", cell)
	case column == columnID && strings.Contains(cell, "E+") && rounded.MatchString(cell):
		return fmt.Sprintf("the id %q was rounded by a spreadsheet: export the list again, with the ids as text", cell)
	}
	return ""
}

// garbled also finds bytes that are not UTF-8, which read as this rune.
func garbled(cell string) bool { return strings.ContainsRune(cell, utf8.RuneError) }

func invisible(c rune) bool { return c >= utf8.RuneSelf && unicode.Is(unicode.Cf, c) }
