// Package clerk is what officials do for one resident on the day of a vote: find
// the resident's credential, see whether it has voted, and cancel or replace it.
// It handles public keys only, so a clerk holds nothing with which to vote.
package clerk

import (
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"

	"referendum/sig"
)

// pollBookHeader is the first row of the poll book that `roll import` writes.
var pollBookHeader = []string{"id", "name", "key"}

// A Row of the poll book is a resident, or a credential of the reserve.
type Row struct {
	ID, Name string
	Key      sig.PublicKey // of the credential that was printed for it
}

// Find reads a poll book up to the row with an id.
func Find(pollBook, id string) (Row, error) {
	file, err := os.Open(pollBook)
	if err != nil {
		return Row{}, err
	}
	defer file.Close()
	row, err := find(file, strings.TrimSpace(id))
	if err != nil {
		return Row{}, fmt.Errorf("%s: %w", pollBook, err)
	}
	return row, nil
}

func find(pollBook io.Reader, id string) (Row, error) {
	rows := csv.NewReader(unicode.UTF8BOM.NewDecoder().Reader(pollBook))
	rows.ReuseRecord = true
	if header, err := rows.Read(); err != nil || !slices.Equal(header, pollBookHeader) {
		return Row{}, fmt.Errorf("its first line is not %s: give the poll book as `roll import` wrote it, not a copy saved by a spreadsheet", strings.Join(pollBookHeader, ","))
	}
	for {
		cells, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF):
			return Row{}, fmt.Errorf("no row has the id %q", id)
		case err != nil:
			return Row{}, err
		case cells[0] != id && cells[0] != "'"+id: // an id that starts like a formula is written with an apostrophe
			continue
		}
		key, err := hex.DecodeString(cells[2])
		if err != nil || len(key) != len(sig.PublicKey{}) {
			return Row{}, fmt.Errorf("the key of %q is damaged", id)
		}
		return Row{ID: id, Name: cells[1], Key: sig.PublicKey(key)}, nil
	}
}
