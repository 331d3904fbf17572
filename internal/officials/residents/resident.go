package residents

import (
	"cmp"
	"errors"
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
var rounded = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// spareID matches the ids that Import gives to the reserve.
var spareID = regexp.MustCompile(`^` + sparePrefix + `([\w-]+-)?\d+$`)

// A resident is the id, name, office and class of one row. A faulty cell is left empty.
type resident [len(columnNames)]string

// resident reads a row below the header, and reports all that is wrong with it.
func (s *scan) resident(r row) (person resident) {
	t := s.table
	rowProblem := t.checkRow(r)
	if rowProblem != "" {
		s.report(Fault{r.line, rowProblem})
	}
	person[columnOffice], person[columnClass] = s.officeOf(r), s.classOf(r)
	for column := range maxCellBytes {
		cell := plainText(t.cell(r, column))
		if problem := checkCell(column, cell); problem != "" {
			s.report(Fault{r.line, problem})
		} else {
			person[column] = cell
		}
	}
	s.firstID = cmp.Or(s.firstID, person[columnID])
	if rowProblem == "" && person[columnID] != "" && !s.list.AnyID {
		s.lookForFooter(person, r)
	}
	return person
}

// plainText makes what looks alike compare alike: a letter can be stored whole or with
// a separate accent, and a space can be a no-break one.
func plainText(cell string) string { return strings.ReplaceAll(norm.NFC.String(cell), "\u00a0", " ") }

// AsListed returns text that was typed or pasted as a table's cell would give it.
func AsListed(text string) string { return plainText(strings.TrimFunc(text, isBlank)) }

// CheckPerson refuses an id or a name that no list of residents may have.
func CheckPerson(p Person) error {
	if problem := cmp.Or(checkCell(columnID, p.ID), checkCell(columnName, p.Name)); problem != "" {
		return errors.New(problem)
	}
	return nil
}

// formulaError matches what a spreadsheet shows, in any language, for a value that it could not work out.
var formulaError = regexp.MustCompile(`^(#{3,}|#[¡¿]?\p{Lu}[\p{Lu}/_.]+0?[!?]|#\p{Lu}[\p{Lu}.]*[/_.][\p{Lu}/_.]+|#(N[ABDV]|YOK|\p{Lu}{5,})|Err:\d{3})$`)

// checkRow says what is wrong with a row of any table, whatever its columns mean.
func (t *table) checkRow(r row) (problem string) {
	if r.problem != "" {
		return r.problem
	}
	if len(r.cells) > len(t.header) {
		return tooWide(len(r.cells), len(t.header))
	}
	for i, cell := range r.cells {
		if (strings.HasPrefix(cell, "#") || strings.HasPrefix(cell, "Err:")) && formulaError.MatchString(cell) {
			return fmt.Sprintf("the cell under %q shows a spreadsheet's error, %s", t.header[i], cell)
		}
	}
	return ""
}

func tooWide(cells, headings int) string {
	return fmt.Sprintf("%d cells, but the header has %d: a cell that holds the separator needs quotation marks", cells, headings)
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
	case column == columnID && strings.Contains(cell, "+") && rounded.MatchString(cell):
		return roundedID(cell)
	case column == columnID && strings.HasPrefix(cell, sparePrefix) && spareID.MatchString(cell):
		return fmt.Sprintf("the id %q is kept for a letter of the reserve", cell)
	}
	return ""
}

func roundedID(id string) string {
	return fmt.Sprintf("the id %q was rounded by a spreadsheet: export the list again, with the ids as text", id)
}

// garbled also finds bytes that are not UTF-8, which read as this rune.
func garbled(cell string) bool { return strings.ContainsRune(cell, utf8.RuneError) }

func isBlank(c rune) bool { return c == '\ufeff' || unicode.IsSpace(c) }

func invisible(c rune) bool { return c >= utf8.RuneSelf && unicode.Is(unicode.Cf, c) }
