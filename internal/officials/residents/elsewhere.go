package residents

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"referendum/federation"
)

// ElsewhereName is the file in which an import notes the list's residents of other offices, so that none of them
// is later admitted as one who has no letter. It has check values, and no id or name.
const ElsewhereName = "elsewhere.csv"

var elsewhereHeader = []string{RowCheckColumn, "retyped", "office"}

// Loosely returns what stays of an id or a name when somebody types it again: no case, accents, separators or leading zeros.
func Loosely(text string) string { return strings.ReplaceAll(looseWords(text), " ", "") }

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

func (p Person) loosely() Person { return Person{Loosely(p.ID), Loosely(p.Name)} }

// checks returns a person's two in that file. Ids that differ in their separators are the same only under the same name.
func (p Person) checks() (id, retyped string) {
	return CheckValue(looseWords(p.ID)), CheckValue(Loosely(p.ID) + " " + Loosely(p.Name))
}

// EnrolledElsewhere returns another place of the vote at which the list of a directory's import has a person, and the check value of that row.
func EnrolledElsewhere(m *federation.Manifest, dir string, p Person) (place, row string, _ error) {
	id, retyped := p.checks()
	err := VisitFile(filepath.Join(dir, ElsewhereName), "", elsewhereHeader, func(line Line) {
		if line.Cells[0] != id && line.Cells[1] != retyped {
			return
		}
		if _, takesPart := m.OfficeOfPlace(line.Cells[2]); takesPart {
			place, row = line.Cells[2], line.Cells[0]
		}
	})
	if errors.Is(err, fs.ErrNotExist) { // release 0.9.0 noted none
		return "", "", nil
	}
	return place, row, err
}
