// Package letters turns the codes that an office drew into letters that are ready to print.
package letters

import (
	"errors"
	"fmt"
	"io/fs"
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
	Spare    bool // it is of the reserve, and has no name or address

	row  residents.Line
	page string
}

// Column returns what the list of residents says of the resident under a heading.
func (l *Letter) Column(heading string) (string, error) {
	cell, found := l.row.Under(heading)
	if !found && !l.Spare {
		return "", fmt.Errorf("the list of residents has no column %q", heading)
	}
	return spreadsheet.Plain(cell), nil
}

// Read reads what `roll import` wrote into a directory, and makes sure that it is a letter for each
// key of the roll, once, and that each is addressed to the resident whom the poll book has for that key.
// Each line of the address is given by its columns' headings, joined by "+".
func Read(dir string, roll *federation.Roll, address []string) (voters, spares []*Letter, _ error) {
	book, err := clerk.ReadPollBook(filepath.Join(dir, residents.PollbookName))
	if err != nil {
		return nil, nil, err
	}
	holders := make(map[sig.PublicKey]clerk.Row, len(book.Rows))
	for _, row := range book.Rows {
		holders[row.Key] = row
	}
	if voters, err = readCodes(filepath.Join(dir, residents.LettersName), roll, holders, false); err != nil {
		return nil, nil, err
	}
	if spares, err = readCodes(filepath.Join(dir, residents.ReserveName), roll, holders, true); err != nil && (roll.Reserve() > 0 || !errors.Is(err, fs.ErrNotExist)) {
		return nil, nil, err
	}
	for _, letter := range voters {
		if err := letter.setAddress(address); err != nil {
			return nil, nil, err
		}
	}
	return voters, spares, nil
}

// readCodes takes each key that it finds out of holders.
func readCodes(path string, roll *federation.Roll, holders map[sig.PublicKey]clerk.Row, spare bool) (all []*Letter, _ error) {
	lines, err := residents.ReadFile(path, "", residents.CredentialColumn)
	if err != nil {
		return nil, err
	}
	credentials := make([]federation.Credential, len(lines))
	for i, line := range lines {
		if credentials[i], err = federation.ParseCredential(line.Cells[0]); err != nil {
			return nil, fmt.Errorf("%s: line %d: the code is damaged", path, line.Number)
		}
	}
	for i, key := range federation.PublicKeys(credentials) {
		place, onRoll := roll.Index(key)
		holder, unused := holders[key]
		delete(holders, key)
		problem := ""
		switch isHolder := func(cell string) bool { return spreadsheet.Plain(cell) == holder.ID }; {
		case !onRoll || spare != (place >= roll.Electorate()):
			problem = "the code is not on the roll that the manifest holds"
		case !unused:
			problem = "the code stands twice, or is not in the poll book"
		case !slices.ContainsFunc(lines[i].All(), isHolder):
			problem = fmt.Sprintf("the code was drawn for the id %q, which this line does not have: a spreadsheet may have changed the ids, or sorted one column alone", holder.ID)
		case holder.Letter != "" && holder.Letter != residents.CheckValue(lines[i].Through(residents.CredentialColumn)...):
			problem = fmt.Sprintf("this is not the line that `roll import` wrote for the id %q: a spreadsheet may have changed a cell, or sorted some columns alone. "+
				"If you changed it on purpose, empty that id's %s in the poll book", holder.ID, residents.LetterCheckColumn)
		}
		if problem != "" {
			return nil, fmt.Errorf("%s: line %d: %s", path, lines[i].Number, problem)
		}
		all = append(all, &Letter{ID: holder.ID, Name: holder.Name, Code: credentials[i].Code(), Spare: spare, row: lines[i]})
	}
	want := roll.Electorate() - roll.Paper()
	if spare {
		want = roll.Reserve()
	}
	if len(all) != want {
		return nil, fmt.Errorf("%s has %d codes, but the roll has %d", path, len(all), want)
	}
	return all, nil
}

func (l *Letter) setAddress(lines []string) error {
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
