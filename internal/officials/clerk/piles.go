package clerk

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/gofrs/flock"

	"referendum/internal/base/durable"
	"referendum/merkle"
	"referendum/sig"
)

// Every registration bears the id of a pile. An office takes a card that comes twice under one id for the same card,
// and answers "repeated", which lets its ballots into the box. Under another id it is a second card.
// So no id comes from a name that a clerk can use again. That of a list comes from its cards, and that of a scan is random.

const (
	// TraysSuffix follows the name of a desk's key in that of the folder of its notes.
	TraysSuffix = ".trays"
	// The note of a list is this line, and then its credentials. Release 0.10.0 also wrote "open" as the last word.
	listHeader = "referendum tray v1 finished\n"
	// The note of a scanner is this line, and then a credential and the id of its pile for each card in doubt.
	doubtsHeader, doubtsName = "referendum cards in doubt v1\n", "in-doubt"
)

// listName matches [Pile.Name].
var listName = regexp.MustCompile(`^list-[0-9a-f]{16}$`)

// ErrOtherPile means that a list is said to have grown from one whose cards it lacks.
var ErrOtherPile = errors.New("this desk has read no list of that name whose cards are all in this one. " +
	"So this is another pile, in which a second card would pass: read it without --tray")

// BeginList comes before a list's cards are registered. The clerk's name for the pile may be empty.
// A name of the clerk's own only tells apart two piles that have the same cards. The name of an earlier list says
// that this one has grown from it, which the desk's note of that list must bear out.
// Any error but [ErrOtherPile] only means that this list cannot grow.
func (t *Tray) BeginList(keyFile string, pile *Pile, name string) error {
	switch desk := t.Key.Public(); {
	case name == "":
		t.pile = sha256.Sum256([]byte(pile.Name))
	case listName.MatchString(name):
		t.pile = sha256.Sum256([]byte(name))
	default:
		t.pile = sha256.Sum256(slices.Concat(desk[:], []byte(pile.Name+" "+name)))
		return nil
	}
	cards := map[sig.PublicKey]bool{}
	for _, scan := range pile.Scans {
		if scan.Row.ID != "" {
			cards[scan.Row.Key] = true
		}
	}
	path := filepath.Join(keyFile+TraysSuffix, fmt.Sprintf("%x", t.pile[:16]))
	note, err := os.ReadFile(path)
	_, note, _ = bytes.Cut(note, []byte("\n"))
	hasAll := err == nil
	for ; len(note) >= len(sig.PublicKey{}); note = note[len(sig.PublicKey{}):] {
		hasAll, cards[sig.PublicKey(note)] = hasAll && cards[sig.PublicKey(note)], true
	}
	if name != "" && name != pile.Name && !hasAll {
		return ErrOtherPile
	}
	note = []byte(listHeader)
	for card := range cards {
		note = append(note, card[:]...)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.Replace(path, durable.Secret, note)
}

// A card from a scanner is in doubt from just before it is sent, until the clerk has seen its answer and gone on.
// Only then is it sent under the same id again, however long that takes, and whatever the clerk calls the pile.
type doubts struct {
	piles    map[sig.PublicKey]merkle.Hash
	answered []sig.PublicKey // since the last scan began
	path     string          // empty if the note is not this session's to write
	lock     *flock.Flock
}

// BeginScanner takes over the cards that the desk's last session left in doubt. After an error the session
// goes on without that note. A key serves one session at a time, or two could each pass a copy of one card.
func (t *Tray) BeginScanner(keyFile string) error {
	t.doubts.piles = map[sig.PublicKey]merkle.Hash{}
	path := filepath.Join(keyFile+TraysSuffix, doubtsName)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	t.doubts.lock = flock.New(path + ".lock")
	if locked, err := t.doubts.lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return errors.New("another session is scanning with this key")
	}
	note, err := os.ReadFile(path)
	const size = len(sig.PublicKey{}) + len(merkle.Hash{})
	note, isNote := bytes.CutPrefix(note, []byte(doubtsHeader))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !isNote || len(note)%size != 0:
		return fmt.Errorf("%s is damaged", path)
	}
	for item := range slices.Chunk(note, size) {
		t.doubts.piles[sig.PublicKey(item)] = merkle.Hash(item[len(sig.PublicKey{}):])
	}
	t.doubts.path = path
	return nil
}

// NoteScans comes before a scanner's cards are registered, since the desk may be killed.
func (t *Tray) NoteScans(scans []Scan) error {
	d := &t.doubts
	for _, card := range d.answered {
		delete(d.piles, card)
	}
	d.answered, t.pile = nil, sig.Random(rand.Reader)
	for i := range scans {
		if row := scans[i].Row; row.ID != "" {
			d.piles[row.Key] = t.pileOf(row.Key)
		}
	}
	if d.path == "" {
		return nil
	}
	note := []byte(doubtsHeader)
	for card, pile := range d.piles {
		note = append(append(note, card[:]...), pile[:]...)
	}
	return durable.Replace(d.path, durable.Secret, note)
}

// Shown comes after the lines of a scanner's cards have been printed.
func (t *Tray) Shown(scans []Scan) {
	for i := range scans {
		if scans[i].Err == nil {
			t.doubts.answered = append(t.doubts.answered, scans[i].Row.Key)
		}
	}
}

// EndScanner leaves in doubt only the cards that have had no answer.
func (t *Tray) EndScanner() error {
	err := t.NoteScans(nil)
	if t.doubts.lock != nil {
		err = errors.Join(err, t.doubts.lock.Close())
	}
	return err
}

func (t *Tray) pileOf(card sig.PublicKey) merkle.Hash {
	if pile, inDoubt := t.doubts.piles[card]; inDoubt {
		return pile
	}
	return t.pile
}

// byPile sorts some cards into those that can share a registration, and keeps their order.
func (t *Tray) byPile(cards []sig.PublicKey) (registrations [][]sig.PublicKey) {
	piles := map[merkle.Hash][]sig.PublicKey{}
	for _, card := range cards {
		piles[t.pileOf(card)] = append(piles[t.pileOf(card)], card)
	}
	for _, pile := range piles {
		registrations = append(registrations, t.registrations(pile)...)
	}
	return registrations
}
