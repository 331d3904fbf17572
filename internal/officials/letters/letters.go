// Package letters turns the codes that an office drew into letters that are ready to print.
package letters

import (
	"errors"
	"fmt"
	"html/template"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/sig"
)

// A Letter is one resident's, or a spare. Templates use its fields and methods.
type Letter struct {
	ID, Name string
	Address  []string // its lines
	Code     string
	Card     string // the number of its barcode
	Spare    bool   // it is of the reserve, and has no name or address

	TestAnswer string // the option that a test letter is to choose

	row        residents.Line
	credential federation.Credential
	qr         template.URL
}

// Window returns what the envelope shows: the name and the address, or a spare letter's id.
func (l *Letter) Window() template.HTML {
	if l.Spare {
		return template.HTML("<strong>" + template.HTMLEscapeString(l.ID) + "</strong>")
	}
	lines := template.HTMLEscapeString(l.Name + "\n" + strings.Join(l.Address, "\n"))
	return template.HTML(strings.ReplaceAll(lines, "\n", "<br>"))
}

// Column returns what the list of residents says of the resident under a heading.
func (l *Letter) Column(heading string) (string, error) {
	cell, found := l.row.Under(heading)
	if !found && !l.Spare {
		return "", fmt.Errorf("the list of residents has no column %q", heading)
	}
	return spreadsheet.Plain(cell), l.row.CheckHeading(heading)
}

// codesAtOnce is how many codes' keys are derived together, on all cores.
const codesAtOnce = 1 << 14

// Codes are what `roll import` wrote into a directory.
type Codes struct {
	Dir  string
	Roll *federation.Roll
	// Address has the headings of the columns for each line of an address, joined by "+".
	Address []string
}

// A reader goes through the codes and the poll book side by side.
type reader struct {
	Codes
	visit func(*Letter) error

	nextRow func() (clerk.Row, error, bool)
	// passed has the rows that were read in search of another. It stays empty unless one of the files was sorted anew.
	passed map[sig.PublicKey]clerk.Row
}

// Visit hands on each letter, the spares last. It fails unless there is one for each key of the roll, once, and each is addressed
// to the resident whom the poll book has for that key. That is known only at the end, since it keeps none of them.
func (c Codes) Visit(visit func(*Letter) error) error {
	r := reader{Codes: c, visit: visit, passed: map[sig.PublicKey]clerk.Row{}}
	var stop func()
	r.nextRow, stop = iter.Pull2(clerk.PollBookRows(filepath.Join(c.Dir, residents.PollbookName)))
	defer stop()
	if err := r.read(residents.LettersName, c.Roll.Electorate()-c.Roll.Paper()); err != nil {
		return err
	}
	err := r.read(residents.ReserveName, c.Roll.Reserve())
	if c.Roll.Reserve() == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *reader) read(name string, want int) error {
	path, codes := filepath.Join(r.Dir, name), 0
	var lines []residents.Line
	for line, err := range residents.Lines(path, residents.CredentialColumn) {
		if err != nil {
			return err
		}
		lines, codes = append(lines, line), codes+1
		if len(lines) < codesAtOnce {
			continue
		}
		if err := r.take(path, lines); err != nil {
			return err
		}
		lines = lines[:0]
	}
	if err := r.take(path, lines); err != nil {
		return err
	}
	if codes != want {
		return fmt.Errorf("%s has %d codes, but the roll has %d", path, codes, want)
	}
	return nil
}

func (r *reader) take(path string, lines []residents.Line) (err error) {
	credentials := make([]federation.Credential, len(lines))
	for i, line := range lines {
		if credentials[i], err = federation.ParseCredential(line.Cells[0]); err != nil {
			return fmt.Errorf("%s: line %d: the code is damaged", path, line.Number)
		}
	}
	spare := filepath.Base(path) == residents.ReserveName
	for i, key := range federation.PublicKeys(credentials) {
		holder, err := r.holderOf(key)
		if err != nil {
			return err
		}
		c := credentials[i]
		letter := &Letter{ID: holder.ID, Name: holder.Name, Code: c.Code(), Card: c.Card(), Spare: spare, row: lines[i], credential: c}
		if problem := r.problem(letter, key, holder); problem != "" {
			return fmt.Errorf("%s: line %d: %s", path, lines[i].Number, problem)
		}
		if err := letter.setAddress(r.Address); err != nil {
			return err
		}
		if err := r.visit(letter); err != nil {
			return err
		}
	}
	return nil
}

// holderOf gives each row of the poll book once, and a zero one if none is left for a key.
func (r *reader) holderOf(key sig.PublicKey) (clerk.Row, error) {
	if row, found := r.passed[key]; found {
		delete(r.passed, key)
		return row, nil
	}
	for {
		row, err, more := r.nextRow()
		if !more || err != nil || row.Key == key {
			return row, err
		}
		r.passed[row.Key] = row
	}
}

func (r *reader) problem(l *Letter, key sig.PublicKey, holder clerk.Row) string {
	isHolder := func(cell string) bool { return spreadsheet.Plain(cell) == holder.ID }
	switch place, onRoll := r.Roll.Index(key); {
	case !onRoll || l.Spare != (place >= r.Roll.Electorate()):
		return "the code is not on the roll that the manifest holds"
	case holder.Key != key:
		return "the code stands twice, or is not in the poll book"
	case !slices.ContainsFunc(l.row.All(), isHolder):
		return fmt.Sprintf("the code was drawn for the id %q, which this line does not have: a spreadsheet may have changed the ids, or sorted one column alone", holder.ID)
	case holder.Letter != "" && holder.Letter != residents.CheckValue(l.row.Through(residents.CredentialColumn)...):
		return fmt.Sprintf("this is not the line that `roll import` wrote for the id %q: a spreadsheet may have changed a cell, or sorted some columns alone. "+
			"If you changed it on purpose, empty that id's %s in the poll book", holder.ID, residents.LetterCheckColumn)
	}
	return ""
}

func (l *Letter) setAddress(lines []string) error {
	if l.Spare {
		return nil
	}
	for _, headings := range lines {
		var cells []string
		for heading := range strings.SplitSeq(headings, "+") {
			cell, err := l.Column(heading)
			if err != nil {
				return err
			}
			if strings.Contains(cell, l.Code) {
				return errors.New("the code is secret, and must not be part of the address")
			}
			cells = append(cells, cell)
		}
		for line := range strings.Lines(strings.Join(cells, " ")) {
			if line = strings.TrimSpace(line); line != "" {
				l.Address = append(l.Address, line)
			}
		}
	}
	return nil
}
