package clerk

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

// One place's list can have a resident at another, which gave them no letter. Only that one knows, so they move
// on its word. It gives that for one office, and then admits them no more itself.
const (
	// goneSuffix follows a poll book's name in that of the note of such moves.
	goneSuffix = ".gone"
	noLetter   = "/no-letter-"
)

// IsLetterless reports whether a departure is from [PollBook.LetGo].
func IsLetterless(departure string) bool { return strings.Contains(departure, noLetter) }

func letterless(m *federation.Manifest, place string, to int, id string) string {
	place = federation.FoldID(place)
	return place + noLetter + residents.CheckValue(hex.EncodeToString(m.Hash[:]), place, m.Offices[to].ID, residents.Loosely(id))
}

// LetGo returns the departure of a resident who has no letter here. The book must be read whole, under [LockSupplement].
func (b *PollBook) LetGo(m *federation.Manifest, id string, to int) (departure string, _ error) {
	loose := residents.Loosely(id)
	if i := slices.IndexFunc(b.Rows, func(r Row) bool { return residents.Loosely(r.ID) == loose }); i >= 0 {
		return "", fmt.Errorf("it has resident %v", b.Rows[i])
	}
	place, err := b.place(m)
	if err != nil {
		return "", fmt.Errorf("to say that a resident has no letter, it needs this vote's roll beside it: %w", err)
	}
	if err := b.checkNoPaperElsewhere(func(p residents.Person) bool { return residents.Loosely(p.ID) == loose }); err != nil {
		return "", err
	}
	notes, gone, err := b.goneTo(id)
	switch {
	case err != nil:
	case gone == "":
		err = durable.Replace(b.path+goneSuffix, durable.Secret, fmt.Appendln(notes, residents.CheckValue(loose), m.Offices[to].ID))
	case gone != m.Offices[to].ID:
		err = errGone(gone)
	}
	return letterless(m, place, to, id), err
}

// place returns whose book this is, if it is of the vote.
func (b *PollBook) place(m *federation.Manifest) (string, error) {
	roll, err := setup.ReadRoll(filepath.Join(filepath.Dir(b.path), residents.RollName))
	if err != nil {
		return "", err
	}
	if setup.CheckListed(m, []*federation.Roll{roll}) != nil {
		return "", errors.New("that roll is of another vote")
	}
	return roll.Label().Office, CheckResidents(roll, b.Residents())
}

// goneTo returns all notes of LetGo, and the office to which it has let a resident go, if any.
func (b *PollBook) goneTo(id string) (notes []byte, office string, _ error) {
	notes, err := os.ReadFile(b.path + goneSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	}
	for line := range strings.Lines(string(notes)) {
		if rest, found := strings.CutPrefix(line, residents.CheckValue(residents.Loosely(id))); found {
			office = strings.TrimSpace(rest)
		}
	}
	return notes, office, err
}

func errGone(office string) error {
	return fmt.Errorf("this place has said that %s may admit the resident: that does so, and can then give `cancel --cause moved`", office)
}

// checkNoPaperElsewhere refuses a resident whom a correction has left off this roll, since another has them on paper.
func (b *PollBook) checkNoPaperElsewhere(is func(residents.Person) bool) error {
	leftOut, err := residents.ReadLeftOut(filepath.Dir(b.path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for person, fate := range leftOut {
		if fate == residents.PaperElsewhere && is(person) {
			return fmt.Errorf("resident %v has a paper ballot of another office: have that give `cancel --cause moved`, and admit the resident with --moved", person)
		}
	}
	return err
}
