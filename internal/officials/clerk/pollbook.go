// Package clerk is what officials do for one resident on the day of a vote: find
// the resident's credential, see whether it has voted, and cancel or replace it.
// It handles public keys only, so a clerk holds nothing with which to vote.
package clerk

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"iter"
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
	Card     string        // the number on that letter, or in a desk's book its hash, or empty
	Waiver   string        // under the lock of that card, or empty
	Owed     string        // see [Row.OwedIDs]
	Added    bool          // the resident was admitted after the freeze, with a letter of the reserve
}

func (r Row) String() string {
	if r.Name == "" {
		return r.ID
	}
	return fmt.Sprintf("%s, %q", r.ID, r.Name)
}

// A PollBook says whose each key on a roll is.
type PollBook struct {
	Rows []Row
	byID map[string]int
	path string
}

// ReadPollBook reads the poll book as `roll import` wrote it, and then any supplement. If ids are given,
// it keeps only their rows, and those whose ids a spreadsheet would turn into the same.
func ReadPollBook(path string, ids ...string) (*PollBook, error) {
	wanted := map[string]bool{}
	for _, id := range ids {
		wanted[asNumber(id)] = true
	}
	book := &PollBook{byID: map[string]int{}, path: path}
	if err := book.read(path, wanted); err != nil {
		return nil, err
	}
	frozen := len(book.Rows)
	if err := book.read(path+AddedSuffix, wanted); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for i := frozen; i < len(book.Rows); i++ {
		book.Rows[i].Added = true
	}
	return book, nil
}

func (b *PollBook) read(path string, wanted map[string]bool) error {
	keep := func(line residents.Line) bool { return len(wanted) == 0 || wanted[asNumber(line.Cells[0])] }
	for row, err := range rowsOf(path, keep) {
		if err != nil {
			return err
		}
		if _, repeated := b.byID[row.ID]; repeated {
			return fmt.Errorf("%s: the id %q is repeated: %w", path, row.ID, errChangedBook)
		}
		b.byID[row.ID], b.Rows = len(b.Rows), append(b.Rows, row)
	}
	return nil
}

// PollBookRows yields each row of a poll book that is too long to keep.
func PollBookRows(path string) iter.Seq2[Row, error] {
	return rowsOf(path, func(residents.Line) bool { return true })
}

func rowsOf(path string, keep func(residents.Line) bool) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		headings := []string{residents.CardColumn, residents.WaiverColumn, residents.OwedColumn, residents.RowCheckColumn, residents.LetterCheckColumn}
		for line, err := range residents.Lines(path, "id", "name", "key") {
			for _, heading := range headings {
				if twice := line.CheckHeading(heading); twice != nil {
					err = fmt.Errorf("%s: %w: %w", path, twice, errChangedBook)
				}
			}
			headings = nil // all lines have the same
			if err != nil {
				yield(Row{}, err)
				return
			}
			if !keep(line) {
				continue
			}
			row, err := parseRow(line)
			if err != nil {
				err = fmt.Errorf("%s: line %d: %w", path, line.Number, err)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

var errChangedBook = errors.New("give the poll book as `roll import` wrote it")

func parseRow(line residents.Line) (Row, error) {
	row := Row{ID: plainID(line.Cells[0]), Name: spreadsheet.Plain(line.Cells[1])}
	key, err := hex.DecodeString(line.Cells[2])
	if err != nil || len(key) != len(row.Key) {
		return row, fmt.Errorf("the key of the id %q is damaged: %w", row.ID, errChangedBook)
	}
	row.Key = sig.PublicKey(key)
	row.Letter, _ = line.Under(residents.LetterCheckColumn)
	row.Card, _ = line.Under(residents.CardColumn)
	row.Waiver, _ = line.Under(residents.WaiverColumn)
	row.Owed, _ = line.Under(residents.OwedColumn)
	if check, has := line.Under(residents.RowCheckColumn); has && check != residents.RowCheck(line.Cells[0], line.Cells[1], line.Cells[2], row.Card+row.Owed) {
		return row, fmt.Errorf("the id %q, its name and its key do not belong together, as after a spreadsheet has changed ids or sorted some columns alone: %w",
			row.ID, errChangedBook)
	}
	return row, nil
}

func plainID(id string) string { return spreadsheet.Plain(residents.AsListed(id)) }

// Find returns the row with an id.
func (b *PollBook) Find(id string) (Row, error) {
	i, found := b.byID[plainID(id)]
	if !found {
		return Row{}, fmt.Errorf("no row of the poll book has the id %q; a spreadsheet may have dropped leading zeros", id)
	}
	return b.Rows[i], nil
}

// WithKey returns the first row that has a key.
func (b *PollBook) WithKey(key sig.PublicKey) (Row, bool) {
	for i := range b.Rows {
		if b.Rows[i].Key == key {
			return b.Rows[i], true
		}
	}
	return Row{}, false
}

// Residents returns the rows that have a name. Those of the reserve have none.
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
