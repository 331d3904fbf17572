package residents

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/spreadsheet"
)

// Towns that import separate lists know nothing of each other's residents. So each import writes the check values of its own,
// and towns exchange those. Each town may number its residents itself, so only an id and a name together match.
const (
	// EnrolledName is the file that a town gives to the others. It has the last two columns of [ElsewhereName].
	EnrolledName = "enrolled.csv"
	// comparedName is the file in which a town keeps what the others have given it.
	comparedName = "compared.csv"
	// enrolledLetters is the length of their check values. Every resident is compared with every other,
	// so among 22 million people some 200 pairs would share a value of the usual ten letters.
	enrolledLetters = 16
)

// checks returns the check values of each form of a person's id, with each spelling of the name, whatever the order of its words.
// A hash cannot show that one name is short for another, so they find less than [Person.Is].
func (p Person) checks() (values []string) {
	names, forms := spellings(p.Name), idForms(p.ID)
	for _, name := range slices.Compact(names[:]) {
		parts := words(without(name, isApostrophe))
		slices.Sort(parts)
		for _, form := range forms {
			values = append(values, checkOf([]byte(form+"\n"+strings.Join(parts, "")), enrolledLetters))
		}
	}
	return values
}

// A Double is a resident of one roll who is on another's too.
type Double struct {
	Person
	Office string
}

// Compare returns those of a town's residents whom some other towns' files have too. It keeps those files' rows in the
// directory of the town's import, in place of any earlier ones of the same towns, so that [EnrolledElsewhere] finds them.
func Compare(dir string, own []Person, files []string) (doubles []Double, _ error) {
	var home string
	if err := VisitFile(filepath.Join(dir, EnrolledName), "", elsewhereHeader[1:], func(line Line) { home = federation.FoldID(line.Cells[1]) }); err != nil {
		return nil, fmt.Errorf("only an import of release 0.11.0 or later can be compared: %w", err)
	}
	byCheck := map[string]Person{}
	for _, p := range own {
		for _, check := range p.checks() {
			byCheck[check] = p
		}
	}
	var text bytes.Buffer
	out, source := spreadsheet.NewMarkedWriter(&text), map[string]int{} // the first file that has each office
	_ = out.Write(elsewhereHeader...)                                   // Flush reports every error
	kept := filepath.Join(dir, comparedName)
	for i, file := range append(slices.Clone(files), kept) {
		err := VisitFile(file, "", elsewhereHeader[1:], func(line Line) {
			office := federation.FoldID(line.Cells[1])
			if first, seen := source[office]; office == home || seen && first != i {
				return
			}
			source[office] = i
			_ = out.Write("", line.Cells[0], line.Cells[1])
			for check := range strings.FieldsSeq(line.Cells[0]) {
				if p, found := byCheck[check]; found {
					doubles = append(doubles, Double{p, line.Cells[1]})
					return
				}
			}
		})
		if err != nil && (i < len(files) || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
	}
	if err := out.Flush(); err != nil {
		return nil, err
	}
	return doubles, durable.Replace(kept, durable.Secret, text.Bytes())
}
