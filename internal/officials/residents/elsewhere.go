package residents

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"referendum/federation"
)

// ElsewhereName is the file in which an import notes the list's residents of other offices, so that none of them
// is later admitted as one who has no letter. It has a check value of each id, and no name.
const ElsewhereName = "elsewhere.csv"

var elsewhereHeader = []string{RowCheckColumn, "office"}

// Loosely returns what stays of an id or a name when somebody types it again: its words, without case, accents or leading zeros.
func Loosely(text string) string {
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

// noteRegisters ends that file with a row for the fingerprint of each office's part of the list.
func (im *importer) noteRegisters() error {
	offices := im.scan.summary.Offices
	for _, office := range slices.Sorted(maps.Keys(offices)) {
		if err := im.elsewhere.Write(fmt.Sprint(registerMark, offices[office].Register()), office); err != nil {
			return err
		}
	}
	return nil
}

const registerMark = "register-"

// EnrolledElsewhere returns another place whose roll has an id, if the list of a directory's import shows that. It does so
// only if that place has made its roll from the very same rows, and has left out none of them in a correction.
func EnrolledElsewhere(m *federation.Manifest, dir, id string) (string, error) {
	check, registers := CheckValue(Loosely(id)), map[int]uint64{}
	var listed []string
	err := VisitFile(filepath.Join(dir, ElsewhereName), "", elsewhereHeader, func(line Line) {
		if digits, isRegister := strings.CutPrefix(line.Cells[0], registerMark); isRegister {
			register, _ := strconv.ParseUint(digits, 10, 64) // a damaged one fits no roll
			if box, takesPart := m.OfficeOfPlace(line.Cells[1]); takesPart {
				registers[box] ^= register
			}
		} else if line.Cells[0] == check {
			listed = append(listed, line.Cells[1])
		}
	})
	if errors.Is(err, fs.ErrNotExist) { // release 0.9.0 noted none
		return "", nil
	}
	for _, place := range listed {
		if box, takesPart := m.OfficeOfPlace(place); takesPart && registers[box] == m.Offices[box].Register {
			return place, err
		}
	}
	return "", err
}
