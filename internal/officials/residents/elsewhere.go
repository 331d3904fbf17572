package residents

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"referendum/federation"
)

// ElsewhereName is the file in which an import notes the list's residents of other offices, so that none of them
// is later admitted as one who has no letter. It has check values, and no id or name.
const ElsewhereName = "elsewhere.csv"

var elsewhereHeader = []string{RowCheckColumn, "retyped", "office"}

// loosely returns what stays of a name when somebody types it again: no case, accents or separators.
func loosely(text string) string { return strings.ReplaceAll(looseWords(text), " ", "") }

func looseWords(text string) string {
	plain := strings.Map(func(c rune) rune {
		switch {
		case unicode.IsLetter(c) || unicode.IsDigit(c):
			return unicode.ToLower(c)
		case unicode.IsMark(c):
			return -1
		}
		return ' '
	}, norm.NFKD.String(text))
	return strings.TrimLeft(strings.Join(strings.Fields(plain), " "), "0")
}

// checks returns the check values of each form of a person's id, with each spelling of the name, whatever the order of its words.
// A hash cannot show that one name is short for another, so they find less than [Person.Is].
func (p Person) checks() (values []string) {
	names, forms := spellings(p.Name), idForms(p.ID)
	for _, name := range slices.Compact(names[:]) {
		parts := words(without(name, isApostrophe))
		slices.Sort(parts)
		for _, form := range forms {
			values = append(values, checkOf([]byte(form+"\n"+strings.Join(parts, ""))))
		}
	}
	return values
}

// elsewhereRow returns a person's row. Within one list the id alone names a resident, unless it has to be regrouped to match.
func (p Person) elsewhereRow(office string) []string {
	return []string{CheckValue(idForms(p.ID)[0]), strings.Join(p.checks(), " "), office}
}

// EnrolledElsewhere returns another place of the vote that has a person, by the files in the directory of an import.
func EnrolledElsewhere(m *federation.Manifest, dir string, p Person) (place string, _ error) {
	// The second of each is what release 0.10.0 wrote.
	ids := []string{CheckValue(idForms(p.ID)[0]), CheckValue(looseWords(p.ID))}
	named := append(p.checks(), CheckValue(loosely(p.ID)+" "+loosely(p.Name)))
	for _, name := range []string{ElsewhereName, comparedName} {
		err := VisitFile(filepath.Join(dir, name), "", elsewhereHeader, func(line Line) {
			if !slices.Contains(ids, line.Cells[0]) && !slices.ContainsFunc(named, func(check string) bool { return strings.Contains(line.Cells[1], check) }) {
				return
			}
			if _, takesPart := m.OfficeOfPlace(line.Cells[2]); takesPart {
				place = line.Cells[2]
			}
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // release 0.9.0 noted none, and a town need not have compared
			return "", err
		}
	}
	return place, nil
}
