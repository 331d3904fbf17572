package residents

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"referendum/federation"
)

var date = regexp.MustCompile(`^(\d\d?[./]\d\d?[./]\d{4}|\d{4}-\d\d-\d\d)( |$)`)

// sums are what reports call their last line.
var sums = []string{"total", "totale", "subtotal", "grand total", "summe", "gesamt", "insgesamt", "totaal"}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

// isText reports whether an id is a date, or has a word without a digit, as "Total" and "Page 1 of 9" do.
func isText(id string) bool {
	for word := range strings.FieldsSeq(id) {
		if !hasDigit(word) {
			return true
		}
	}
	return strings.ContainsAny(id, "./-") && date.MatchString(id)
}

// looksLikeFooter finds the lines that a report prints under its pages.
func (s *scan) looksLikeFooter(person resident, r row) bool {
	id, name := person[columnID], person[columnName]
	isSum := func(word string) bool { return strings.EqualFold(word, strings.TrimSuffix(name, ":")) }
	switch {
	case id == "":
		return false
	case slices.ContainsFunc(sums, isSum):
		return true
	case !isText(id):
		return len(id) < s.shortestID && !follows(id, s.lastID) && s.isCount(id, person[columnOffice])
	case isText(s.firstID): // such as "AB 101", beside which only other words stand out
		alike := func(a, b string) bool { return hasDigit(a) == hasDigit(b) }
		return hasDigit(s.firstID) && !slices.EqualFunc(strings.Fields(id), strings.Fields(s.firstID), alike)
	}
	// An id that was drawn from letters and digits may lack a digit by chance, but then it is as long as the first, in an ordinary row.
	return len(id) != len(s.firstID) || len(r.cells) < len(s.table.header) || strings.ContainsFunc(id, unicode.IsSpace) ||
		name == "" || hasDigit(name)
}

// follows reports whether two ids are numbers that could stand next to each other in a falling list.
func follows(id, last string) bool {
	this, err := strconv.Atoi(id)
	before, lastErr := strconv.Atoi(last)
	return err == nil && lastErr == nil && this < before && this > before/2
}

// isCount reports whether an id is the number of residents above it, in all or in its office.
func (s *scan) isCount(id, office string) bool {
	rows := s.summary.Offices[federation.FoldID(office)]
	return s.summary.Residents > 1 && id == strconv.Itoa(s.summary.Residents) || rows != nil && rows.Count > 1 && id == strconv.Itoa(rows.Count)
}
