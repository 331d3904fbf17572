package clerk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/sig"
)

// An office takes a card that comes twice under one tray's name for the same card. So a desk notes which
// cards each of its trays has had, and refuses the name for a pile that is evidently another.
const (
	// TraysSuffix follows the name of a desk's key in that of the folder of those notes.
	TraysSuffix = ".trays"
	// A note is one of these lines, and then the credentials.
	openTray, finishedTray = "referendum tray v1 open\n", "referendum tray v1 finished\n"
	// The note of a list's residents is this line, a tray's name, and the hash of each card that the books lacked.
	listNote = "referendum list v1\n"
)

// ErrOtherPile means that a tray's name is being used again.
var ErrOtherPile = errors.New("that tray was finished, and this is another pile, in which a second card would pass: read it without --tray. " +
	"If it is the same pile with more cards, give all of them as a --list")

// A TrayNote is what a desk remembers of one tray. One that cannot be read or written is as that of a new desk.
type TrayNote struct {
	path     string
	cards    map[sig.PublicKey]bool
	finished bool // an earlier reading ended with an answer for every card
}

// Note returns what lies beside the desk's key. Resumed says that a clerk has given the tray's name.
func (t *Tray) Note(keyFile string, resumed bool) *TrayNote {
	hash := t.hash()
	n := &TrayNote{path: filepath.Join(keyFile+TraysSuffix, fmt.Sprintf("%x", hash[:16])), cards: map[sig.PublicKey]bool{}}
	file, err := os.ReadFile(n.path)
	if err != nil && resumed && madeName.MatchString(t.Name) {
		n.path = "" // another desk began it, so this one never knows all its cards
	}
	_, cards, _ := bytes.Cut(file, []byte("\n"))
	for n.finished = bytes.HasPrefix(file, []byte(finishedTray)); len(cards) >= len(sig.PublicKey{}); cards = cards[len(sig.PublicKey{}):] {
		n.cards[sig.PublicKey(cards)] = true
	}
	return n
}

// Add takes some scans before they are registered. A finished tray takes new cards only together with all its old ones, as a list that has grown.
func (n *TrayNote) Add(scans []Scan) error {
	cards, known := map[sig.PublicKey]bool{}, 0
	for i := range scans {
		if key := scans[i].Row.Key; scans[i].Row.ID != "" && !cards[key] {
			if cards[key] = true; n.cards[key] {
				known++
			}
		}
	}
	if n.finished && known < len(cards) && known < len(n.cards) {
		return ErrOtherPile
	}
	maps.Copy(n.cards, cards)
	return nil
}

// Save writes the note.
func (n *TrayNote) Save(finished bool) error {
	if n.path == "" {
		return nil
	}
	text := []byte(openTray)
	if finished || n.finished {
		text = []byte(finishedTray)
	}
	text = slices.Grow(text, len(n.cards)*len(sig.PublicKey{}))
	for card := range n.cards {
		text = append(text, card[:]...)
	}
	if err := os.MkdirAll(filepath.Dir(n.path), 0o700); err != nil {
		return err
	}
	return durable.Replace(n.path, durable.Secret, text)
}

// Recall gives a pile the name under which a desk first read its residents' cards, if it has only lost stray cards since.
func (p *Pile) Recall(keyFile string) {
	var strays []string
	for _, scan := range p.Scans {
		if card := plainCard(scan.Text); scan.Row.ID == "" && card != "" {
			strays = append(strays, federation.CardHash(card))
		}
	}
	slices.Sort(strays)
	whole := filepath.Join(keyFile+TraysSuffix, p.Name)
	known := filepath.Join(keyFile+TraysSuffix, p.name(false))
	if !p.recall(whole, nil) {
		p.recall(known, strays)
	}
	p.noteName(known, strays)
	p.noteName(whole, nil)
}

func (p *Pile) recall(path string, strays []string) bool {
	file, _ := os.ReadFile(path)
	noted := strings.Split(strings.TrimPrefix(string(file), listNote), "\n")
	isNew := func(stray string) bool {
		_, found := slices.BinarySearch(noted[1:], stray)
		return !found
	}
	if !madeName.MatchString(noted[0]) || slices.ContainsFunc(strays, isNew) {
		return false
	}
	p.Name = noted[0]
	return true
}

// noteName keeps an earlier note. If it fails, so does the tray's own note, and that is reported.
func (p *Pile) noteName(path string, strays []string) {
	if _, err := os.Stat(path); err != nil && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = durable.Replace(path, durable.Secret, []byte(listNote+p.Name+"\n"+strings.Join(strays, "\n")))
	}
}
