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

// elsewhereRow returns the row of a resident of another office. Within one list an id names one resident, so the row has
// no name, which a clerk may well type otherwise. It has just what [sameID] compares.
func elsewhereRow(id, office string) []string {
	forms, regrouped := idForms(id), ""
	if len(forms) > 1 {
		regrouped = CheckValue(forms[1]) + " " + checkOfSeparators(id)
	}
	return []string{CheckValue(forms[0]), regrouped, office}
}

// checkOfSeparators counts every space, which [CheckValue] would not.
func checkOfSeparators(id string) string { return checkOf([]byte(separatorsOf(id)), checkLetters) }

// EnrolledElsewhere returns another place of the vote that has a person, by the files in the directory of an import.
func EnrolledElsewhere(m *federation.Manifest, dir string, p Person) (place string, _ error) {
	forms := idForms(p.ID)
	joined, notation := CheckValue(forms[len(forms)-1]), checkOfSeparators(p.ID)
	// The last of each is what release 0.10.0 wrote.
	ids := []string{CheckValue(forms[0]), joined, CheckValue(looseWords(p.ID))}
	named := append(p.checks(), CheckValue(loosely(p.ID)+" "+loosely(p.Name)))
	matches := func(id, retyped string) bool {
		return slices.Contains(ids, id) || strings.HasPrefix(retyped, joined+" ") && !strings.HasSuffix(retyped, notation) ||
			slices.ContainsFunc(named, func(check string) bool { return strings.Contains(retyped, check) })
	}
	for _, name := range []string{ElsewhereName, comparedName} {
		err := VisitFile(filepath.Join(dir, name), "", elsewhereHeader, func(line Line) {
			if !matches(line.Cells[0], line.Cells[1]) {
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
