package clerk

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/residents"
	"referendum/merkle"
)

// AddedSuffix follows a poll book's name in that of its supplement, which has the residents whom officials have admitted.
const AddedSuffix = ".added"

// Newcomer returns the row of a resident who is to get a letter of the reserve. The book must be read whole.
// Only the same resident with the same letter can be asked for twice.
func (b *PollBook) Newcomer(spareID, id, name string) (Row, error) {
	id, name = plainID(id), residents.AsListed(name)
	if err := cmp.Or(residents.CheckPerson(residents.Person{ID: id, Name: name}),
		federation.CheckText("id", id, federation.MaxNameBytes), federation.CheckText("name", name, federation.MaxNameBytes)); err != nil {
		return Row{}, err
	}
	spare, err := b.Find(spareID)
	if err != nil {
		return Row{}, err
	}
	row := Row{ID: id, Name: name, Key: spare.Key, Card: spare.Card, Waiver: spare.Waiver, Added: true}
	for _, other := range b.Rows {
		switch {
		case other.Added && other.ID == row.ID && other.Key == row.Key:
			return other, nil
		case row.isOf(other.ID, other.Name):
			return Row{}, fmt.Errorf("resident %v has a letter already", other)
		case other.Key == row.Key && other.Name != "":
			return Row{}, fmt.Errorf("the letter %s is that of resident %v", spareID, other)
		}
	}
	return row, nil
}

// CheckOnNoRoll refuses a resident who may have a vote at another place. It is [ErrMayHaveMoved] only if there is no other doubt.
func (b *PollBook) CheckOnNoRoll(m *federation.Manifest, newcomer Row) error {
	leftOut := b.checkLeftOut(newcomer)
	if leftOut != nil && !errors.Is(leftOut, ErrMayHaveMoved) {
		return leftOut
	}
	place, err := residents.EnrolledElsewhere(m, filepath.Dir(b.path), residents.Person{ID: newcomer.ID, Name: newcomer.Name})
	if place != "" {
		return fmt.Errorf("the list of residents had the id %s at %s: have that give `cancel --cause moved`, and admit the resident with --moved. "+
			"If a correction has left the resident off its roll, it gives `admit --new` first", newcomer.ID, place)
	}
	return cmp.Or(err, leftOut)
}

// ErrMayHaveMoved is the one refusal of a newcomer that officials can overrule, since only they can find out.
var ErrMayHaveMoved = errors.New("a correction has left the resident off this roll, and its files do not say whether that was for a move. " +
	"If another office has admitted them, have that give `cancel --cause moved`, and admit them with --moved. If none has, add --never-moved")

// checkLeftOut refuses a resident whom a correction has left off this roll, since another office has them.
func (b *PollBook) checkLeftOut(newcomer Row) error {
	leftOut, err := residents.ReadLeftOut(filepath.Dir(b.path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	why := map[residents.Fate]string{residents.PaperElsewhere: "has a paper ballot of", residents.MovedAway: "has moved to"}
	for person, fate := range leftOut {
		switch {
		case !newcomer.isOf(person.ID, person.Name):
		case why[fate] != "":
			return fmt.Errorf("resident %v %s another office: have that give `cancel --cause moved`, and admit the resident with --moved", person, why[fate])
		case fate == residents.MayHaveMoved:
			err = fmt.Errorf("resident %v: %w", person, ErrMayHaveMoved)
		}
	}
	return err
}

// isOf reports whether a row is of some resident, who may have been typed otherwise.
func (r Row) isOf(id, name string) bool {
	return unspaced(id) == unspaced(r.ID) || residents.Person{ID: id, Name: name}.Is(residents.Person{ID: r.ID, Name: r.Name})
}

// Sender stands for a newcomer in an admission, so that the office confirms a spare for the same resident at any desk, and for no other.
func (r Row) Sender() merkle.Hash {
	return sha256.Sum256([]byte(federation.CardHash(r.Card) + "\n" + r.ID))
}

func unspaced(id string) string { return strings.Join(strings.Fields(id), "") }

// Add keeps a row of [PollBook.Newcomer] in the supplement, and in that of the desks' book.
func (b *PollBook) Add(newcomer Row) error {
	if !slices.Contains(b.Rows, newcomer) {
		b.byID[newcomer.ID], b.Rows = len(b.Rows), append(b.Rows, newcomer)
	}
	if err := b.writeAdded(b.path, func(card string) string { return card }); err != nil || filepath.Base(b.path) != residents.PollbookName {
		return err
	}
	return b.writeAdded(filepath.Join(filepath.Dir(b.path), residents.DeskbookName), federation.CardHash)
}

func (b *PollBook) writeAdded(book string, shown func(card string) string) error {
	var text bytes.Buffer
	out := spreadsheet.NewMarkedWriter(&text)
	_ = out.Write("id", "name", "key", residents.RowCheckColumn, residents.CardColumn, residents.WaiverColumn) // Flush reports every error
	for _, row := range b.Rows {
		if row.Added {
			key, card := hex.EncodeToString(row.Key[:]), shown(row.Card)
			_ = out.Write(row.ID, row.Name, key, residents.RowCheck(row.ID, row.Name, key, card), card, row.Waiver)
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return durable.Replace(book+AddedSuffix, durable.Secret, text.Bytes())
}

// LockSupplement waits until nobody else is adding to a poll book. Two who did so at once could give one resident two letters.
func LockSupplement(pollBook string) (*flock.Flock, error) {
	lock := flock.New(pollBook + AddedSuffix + ".lock")
	return lock, lock.Lock()
}
