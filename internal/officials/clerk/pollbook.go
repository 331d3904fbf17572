// Package clerk is what officials do for one resident on the day of a vote: find
// the resident's credential, see whether it has voted, and cancel or replace it.
// It handles public keys only, so a clerk holds nothing with which to vote.
package clerk

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/residents"
	"referendum/sig"
)

// A Row of the poll book is a resident, or a credential of the reserve.
type Row struct {
	ID, Name string
	Key      sig.PublicKey // of the credential that was printed for it
	Letter   string        // the check value of that letter's line, or empty
}

func (r Row) String() string { return fmt.Sprintf("%s, %q", r.ID, r.Name) }

// A PollBook says whose each key on a roll is.
type PollBook struct {
	Rows []Row
	byID map[string]int
}

// ReadPollBook reads the poll book as `roll import` wrote it. If ids are given, it keeps only their rows,
// and those whose ids a spreadsheet would turn into the same.
func ReadPollBook(path string, ids ...string) (*PollBook, error) {
	wanted := map[string]bool{}
	for _, id := range ids {
		wanted[asNumber(id)] = true
	}
	var lines []residents.Line
	err := residents.VisitFile(path, "", []string{"id", "name", "key"}, func(line residents.Line) {
		if !line.Title && (len(ids) == 0 || wanted[asNumber(line.Cells[0])]) {
			lines = append(lines, line)
		}
	})
	if err != nil {
		return nil, err
	}
	book := &PollBook{byID: make(map[string]int, len(lines))}
	for _, line := range lines {
		row := Row{ID: plainID(line.Cells[0]), Name: spreadsheet.Plain(line.Cells[1])}
		key, err := hex.DecodeString(line.Cells[2])
		if _, repeated := book.byID[row.ID]; repeated || err != nil || len(key) != len(row.Key) {
			return nil, fmt.Errorf("%s: line %d: the id %q is repeated, or its key is damaged: give the poll book as `roll import` wrote it", path, line.Number, row.ID)
		}
		if check, has := line.Under(residents.RowCheckColumn); has && check != residents.CheckValue(line.Cells...) {
			return nil, fmt.Errorf("%s: line %d: the id %q, its name and its key do not belong together, as after a spreadsheet has changed ids or sorted some columns alone: "+
				"give the poll book as `roll import` wrote it", path, line.Number, row.ID)
		}
		row.Letter, _ = line.Under(residents.LetterCheckColumn)
		row.Key, book.byID[row.ID] = sig.PublicKey(key), len(book.Rows)
		book.Rows = append(book.Rows, row)
	}
	return book, nil
}

func plainID(id string) string { return spreadsheet.Plain(strings.TrimSpace(id)) }

// Find returns the row with an id.
func (b *PollBook) Find(id string) (Row, error) {
	i, found := b.byID[plainID(id)]
	if !found {
		return Row{}, fmt.Errorf("no row of the poll book has the id %q; a spreadsheet may have dropped leading zeros", id)
	}
	return b.Rows[i], nil
}

// Residents returns the rows that are not of the reserve, whose rows have no name.
func (b *PollBook) Residents() []Row {
	return slices.DeleteFunc(slices.Clone(b.Rows), func(r Row) bool { return r.Name == "" })
}

// asNumber returns what is left of an id in a spreadsheet that takes it for a number.
func asNumber(id string) string {
	if id = plainID(id); strings.Trim(id, "0123456789") == "" {
		return strings.TrimLeft(id, "0")
	}
	return id
}
