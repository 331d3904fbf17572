package residents

import (
	"cmp"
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
	rowProblem := t.checkRow(r)
	if rowProblem != "" {
		s.report(Fault{r.line, rowProblem})
	}
	person[columnOffice] = s.officeOf(r)
	for column := range maxCellBytes {
		cell := plainText(t.cell(r, column))
		if problem := checkCell(column, cell); problem != "" {
			s.report(Fault{r.line, problem})
		} else {
			person[column] = cell
		}
	}
	if s.firstID = cmp.Or(s.firstID, person[columnID]); rowProblem == "" && !s.list.AnyID && s.looksLikeFooter(person, r) {
		s.report(Fault{r.line, fmt.Sprintf("the id %q is not written as the first one, %q, is: this looks like a footer. "+
			"Delete the line, or if it is a resident, give --any-id", person[columnID], s.firstID)})
	}
	return person
}

// plainText makes what looks alike compare alike: a letter can be stored whole or with
// a separate accent, and a space can be a no-break one.
func plainText(cell string) string { return strings.ReplaceAll(norm.NFC.String(cell), "\u00a0", " ") }

// formulaError matches what a spreadsheet shows, in any language, for a value that it could not work out.
var formulaError = regexp.MustCompile(`^(#{3,}|#[¡¿]?\p{Lu}[\p{Lu}/_.]+0?[!?]?|Err:\d{3})$`)

// checkRow says what is wrong with a row of any table, whatever its columns mean.
func (t *table) checkRow(r row) (problem string) {
	if r.hidden {
		return "the row is hidden, as by a filter: delete it if it does not belong in the list, and otherwise show it"
	}
	if len(r.cells) > len(t.header) {
		return fmt.Sprintf("%d cells, but the header has %d: a cell that holds the separator needs quotation marks", len(r.cells), len(t.header))
	}
	for i, cell := range r.cells {
		if (strings.HasPrefix(cell, "#") || strings.HasPrefix(cell, "Err:")) && formulaError.MatchString(cell) {
			return fmt.Sprintf("the cell under %q shows a spreadsheet's error, %s", t.header[i], cell)
		}
	}
	return ""
}

var date = regexp.MustCompile(`^(\d\d?[./]\d\d?[./]\d{4}|\d{4}-\d\d-\d\d)( |$)`)

// isText reports whether an id is a date, or has a word without a digit, as "Total" and "Page 1 of 9" do.
func isText(id string) bool {
	for word := range strings.FieldsSeq(id) {
		if !strings.ContainsFunc(word, unicode.IsDigit) {
			return true
		}
	}
	return strings.ContainsAny(id, "./-") && date.MatchString(id)
}

// looksLikeFooter finds the lines that a report prints under its pages. An id that was drawn from
// letters and digits may lack a digit by chance, but then it is as long as the first, in an ordinary row.
func (s *scan) looksLikeFooter(person resident, r row) bool {
	id := person[columnID]
	if !isText(id) || isText(s.firstID) {
		return false
	}
	return len(id) != len(s.firstID) || len(r.cells) < len(s.table.header) || strings.ContainsFunc(id, unicode.IsSpace) ||
		person[columnName] == "" || strings.ContainsFunc(person[columnName], unicode.IsDigit)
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
	case column == columnName && !strings.ContainsFunc(cell, unicode.IsLetter):
		return fmt.Sprintf("the name %q has no letter: delete the line if it is a sum or a footer", cell)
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
