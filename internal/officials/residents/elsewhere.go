package residents

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// ElsewhereName is the file in which an import notes the list's residents of other offices, so that none of them
// is later admitted as one who has no letter. It has a check value of each id, and no name.
const ElsewhereName = "elsewhere.csv"

var elsewhereHeader = []string{RowCheckColumn, "office"}

// Loosely returns what stays of an id or a name when somebody types it again: its letters and digits, without case, accents or leading zeros.
func Loosely(text string) string {
	return strings.TrimLeft(strings.Map(func(c rune) rune {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			return unicode.ToLower(c)
		}
		return -1
	}, norm.NFKD.String(text)), "0")
}

func (p Person) loosely() Person { return Person{Loosely(p.ID), Loosely(p.Name)} }

// ListedElsewhere returns the other offices at which the list of a directory's import had an id. Release 0.9.0 noted none.
func ListedElsewhere(dir, id string) (offices []string, _ error) {
	check := CheckValue(Loosely(id))
	err := VisitFile(filepath.Join(dir, ElsewhereName), "", elsewhereHeader, func(line Line) {
		if line.Cells[0] == check {
			offices = append(offices, line.Cells[1])
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return offices, err
}
