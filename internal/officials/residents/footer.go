package residents

import (
	"cmp"
	"fmt"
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

// lookForFooter reports a row that is a report's text, and remembers one that may be its count.
func (s *scan) lookForFooter(person resident, r row) {
	fault := func() Fault {
		return Fault{r.line, fmt.Sprintf("the id %q with the name %q is unlike the rows above, whose first id is %q: this looks like a footer. "+
			"Delete the line, or if it is a resident, give --any-id", person[columnID], person[columnName], s.firstID)}
	}
	switch {
	case s.looksLikeFooter(person, r):
		s.report(fault())
	case s.counts.couldBe(person):
		s.counts.suspect(fault())
	default:
		s.counts.add(person)
	}
}

// looksLikeFooter finds the lines that a report prints under its pages.
func (s *scan) looksLikeFooter(person resident, r row) bool {
	id, name := person[columnID], person[columnName]
	isSum := func(word string) bool { return strings.EqualFold(word, strings.TrimSuffix(name, ":")) }
	switch {
	case slices.ContainsFunc(sums, isSum):
		return true
	case !isText(id):
		return false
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

// counts finds the lines on which a report gives the number of residents where an id belongs.
// In a register that is numbered from 1, some resident's id is often that number by chance.
// But a report that counts also ends with a count, and only then are such lines footers.
type counts struct {
	all        int
	byOffice   map[string]int
	lastID     string
	shortestID int // in bytes

	suspects      []Fault
	lastIsSuspect bool
}

// couldBe reports whether an id is unlike those above, and is their number, in all or in its office.
func (c *counts) couldBe(person resident) bool {
	id := person[columnID]
	if len(id) >= c.shortestID || follows(id, c.lastID) {
		return false
	}
	is := func(count int) bool { return count > 1 && id == strconv.Itoa(count) }
	return is(c.all) || is(c.byOffice[federation.FoldID(person[columnOffice])])
}

func (c *counts) suspect(f Fault) { c.suspects, c.lastIsSuspect = append(c.suspects, f), true }

func (c *counts) add(person resident) {
	if c.byOffice == nil {
		c.byOffice = map[string]int{}
	}
	c.all++
	if len(c.byOffice) <= federation.MaxOffices { // a list with more is refused anyway
		c.byOffice[federation.FoldID(person[columnOffice])]++
	}
	id := person[columnID]
	c.lastID, c.shortestID, c.lastIsSuspect = id, min(cmp.Or(c.shortestID, len(id)), len(id)), false
}

// footers is asked once the whole list has been read.
func (c *counts) footers() []Fault {
	if !c.lastIsSuspect {
		return nil
	}
	return c.suspects
}
