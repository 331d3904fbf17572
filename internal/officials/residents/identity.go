package residents

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Two rows are one resident if their ids are the same in canonical form, and their names agree. The id alone cannot
// decide, since a register may well have given 007 and 7 to two people.

// A program that takes an id for a number may add decimals to it, or write it as a power of ten.
var (
	// decimals matches 12.0, 12345.000, 12,345.00 and 12.345,00. It does not match 12.000, whose zeros may be thousands.
	decimals = regexp.MustCompile(`^(?:(\d+)[.,]00?|(\d{5,})[.,]0+|(\d{1,3}(?:[,'’ ]\d{3})+)\.0+|(\d{1,3}(?:[.'’ ]\d{3})+),0+)$`)
	// powerOfTen matches 1.2345678E7, which has kept all its digits. A list with a [rounded] id is refused.
	powerOfTen = regexp.MustCompile(`^\d\.\d+[Ee]1?\d$`)
)

// wholeNumber undoes both.
func wholeNumber(id string) string {
	switch {
	case !strings.ContainsAny(id, ".,"):
		return id
	case powerOfTen.MatchString(id):
		number, _ := strconv.ParseFloat(id, 64) // the pattern has checked it
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return decimals.ReplaceAllString(id, "$1$2$3$4")
}

// idForms returns what stays of an id however it is written: small letters without accents, and numbers without leading zeros.
// A separator between two digits either parts two numbers or only groups the digits of one, so such an id has two forms.
// For example, "CH-12.007" has "ch12 7" and "ch12007", and so matches both "ch 12/7" and "CH0012007".
func idForms(id string) []string {
	id = wholeNumber(norm.NFKD.String(id))
	forms := []string{idForm(id, true)}
	if strings.Contains(forms[0], " ") {
		forms = append(forms, idForm(id, false))
	}
	return forms
}

func idForm(id string, partNumbers bool) string {
	form := make([]rune, 0, len(id))
	digits, parted := 0, false // in the number at the end of the form, and whether a separator has come since
	for _, c := range id {
		switch {
		case unicode.IsLetter(c):
			form, digits = append(form, unicode.ToLower(c)), 0
		case !unicode.IsDigit(c):
			parted = partNumbers
			continue
		case parted && digits > 0:
			form, digits = append(form, ' ', plainDigit(c)), 1
		case digits == 1 && form[len(form)-1] == '0':
			form[len(form)-1] = plainDigit(c)
		default:
			form, digits = append(form, plainDigit(c)), digits+1
		}
		parted = false
	}
	return string(form)
}

// plainDigit relies on Unicode having each script's digits in a run from zero to nine.
func plainDigit(c rune) rune {
	value := rune(0)
	for unicode.IsDigit(c - value - 1) {
		value++
	}
	return '0' + value%10
}

// Is reports whether two rows are of one resident.
func (p Person) Is(other Person) bool {
	return sameID(p.ID, other.ID) && namesAgree(p.Name, other.Name)
}

// sameID regroups the digits only of ids whose separators differ. Within one notation, such as a town's
// number, a hyphen and a resident's number, 1-12 and 11-2 are two ids.
func sameID(a, b string) bool {
	x, y := idForms(a), idForms(b)
	return x[0] == y[0] || x[len(x)-1] == y[len(y)-1] && separatorsOf(a) != separatorsOf(b)
}

func separatorsOf(id string) string {
	return without(id, func(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) })
}

func namesAgree(a, b string) bool {
	return loosely(a) == loosely(b) || CompareNames(a, b) != OtherName || CompareNames(b, a) != OtherName
}

// People finds a resident among some, however their id is written.
type People map[string][]Person

// Add adds one.
func (people People) Add(p Person) {
	for _, form := range idForms(p.ID) {
		people[form] = append(people[form], p)
	}
}

// Find returns one who [Person.Is] the same resident.
func (people People) Find(p Person) (Person, bool) {
	for _, form := range idForms(p.ID) {
		if i := slices.IndexFunc(people[form], p.Is); i >= 0 {
			return people[form][i], true
		}
	}
	return Person{}, false
}

// noteForms keeps a row for [scan.compareForms]. No cell holds a control character, so the records sort by form and then by line.
func (s *scan) noteForms(p Person, line int) {
	for _, form := range idForms(p.ID) {
		s.byForm.add(form, "\t", lineKey(line), p.ID, "\t", p.Name)
	}
}

// compareForms finds the residents who stand twice with ids that are written differently. [scan.compareIDs] finds the others.
func (s *scan) compareForms(ctx context.Context) error {
	type listed struct {
		Person
		line int
	}
	var (
		lastForm []byte
		alike    []listed // one row for each id that has that form
	)
	return s.byForm.each(ctx, func(record []byte) error {
		form, rest, _ := bytes.Cut(record, []byte{'\t'})
		if !bytes.Equal(form, lastForm) {
			lastForm, alike = append(lastForm[:0], form...), alike[:0]
		}
		id, name, _ := strings.Cut(string(rest[lineBytes:]), "\t")
		if slices.ContainsFunc(alike, func(other listed) bool { return other.ID == id }) {
			return nil
		}
		i := slices.IndexFunc(alike, func(other listed) bool { return other.Is(Person{id, name}) })
		if i < 0 {
			alike = append(alike, listed{Person{id, name}, lineOf(rest)})
		} else if forms := idForms(id); forms[0] == string(form) || !slices.Contains(idForms(alike[i].ID), forms[0]) { // once for both forms
			s.report(Fault{lineOf(rest), fmt.Sprintf("resident %v is also on line %d, as %v: delete one, or give one another id if they are two people",
				Person{id, name}, alike[i].line, alike[i].Person)})
		}
		return nil
	})
}
