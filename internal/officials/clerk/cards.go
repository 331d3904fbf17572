package clerk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

// maxListBytes is room for a list of a few million cards.
const maxListBytes = 256 << 20

var cardNumber = regexp.MustCompile(`^C\d{18}$`)

// plainCard returns a card's number however a scanner or a clerk has typed it.
func plainCard(text string) string {
	return strings.ToUpper(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""))
}

// Cards says whose each card is.
type Cards map[string]*Row

// ReadCards reads those of some poll books and their supplements. If cards are given, it keeps only those.
func ReadCards(books []string, only ...string) (Cards, error) {
	cards, wanted := Cards{}, map[string]bool{}
	for _, text := range only {
		wanted[plainCard(text)] = true
	}
	keep := func(line residents.Line) bool {
		card, _ := line.Under(residents.CardColumn)
		return card != "" && (only == nil || wanted[card])
	}
	for _, path := range books {
		if err := cards.add(path, keep); err != nil {
			return nil, err
		}
		if err := cards.add(path+AddedSuffix, keep); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return cards, nil
}

func (c Cards) add(path string, keep func(residents.Line) bool) error {
	for row, err := range rowsOf(path, keep) {
		if err != nil {
			return err
		}
		if other := c[row.Card]; other != nil && other.Key != row.Key {
			return fmt.Errorf("%v and %v have the same card: %w", other, row, errChangedBook)
		}
		c[row.Card] = &row // a newcomer's row takes the place of that of her spare letter
	}
	return nil
}

// Scan finds the resident of what a scanner has read.
func (c Cards) Scan(text string) Scan {
	scan := Scan{Text: strings.TrimSpace(text)}
	if row := c[plainCard(text)]; row != nil {
		scan.Row = *row
	}
	return scan
}

// A Pile is the cards that a list names.
type Pile struct {
	Scans []Scan
	Name  string   // stands for the list's content
	Notes []string // for the clerk to read
}

// ReadPile reads a list of cards, or of the ids of the residents who have sent them. It is a
// number on each line, or a table with a column card or id.
func ReadPile(path string, books []string) (*Pile, error) {
	content, err := setup.ParseFile(path, maxListBytes, func(data []byte) ([]byte, error) { return data, nil })
	if err != nil {
		return nil, err
	}
	pile := &Pile{Name: fmt.Sprintf("list-%.8x", sha256.Sum256(content))}
	texts, err := cardsIn(path, string(content))
	switch {
	case texts == nil && err == nil:
		return nil, fmt.Errorf("%s lists no card", path)
	case texts == nil:
		list, noIDs := ReadList(path)
		if noIDs != nil {
			return nil, errors.Join(err, noIDs)
		}
		return pile, pile.addIDs(list, books)
	case err != nil:
		return nil, err
	}
	cards, err := ReadCards(books, texts...)
	for _, text := range texts {
		pile.Scans = append(pile.Scans, cards.Scan(text))
	}
	return pile, err
}

// cardsIn returns all that a list gives as cards, up to any fault.
func cardsIn(path, content string) (texts []string, _ error) {
	for line := range strings.FieldsFuncSeq(content, func(r rune) bool { return r == '\r' || r == '\n' }) {
		if plainCard(line) != "" {
			texts = append(texts, line)
		}
	}
	if texts == nil || cardNumber.MatchString(plainCard(texts[0])) {
		return texts, nil
	}
	texts = nil
	err := residents.VisitFile(path, "", []string{residents.CardColumn}, func(line residents.Line) {
		for _, text := range slices.Concat(line.Cells, line.Inner) {
			if !line.Title || cardNumber.MatchString(plainCard(text)) {
				texts = append(texts, text)
			}
		}
	})
	return texts, err
}

func (p *Pile) addIDs(list *List, books []string) error {
	if len(books) != 1 {
		return fmt.Errorf("%s has ids, and each place may number its own residents: give one poll book at a time", list.path)
	}
	others, err := list.KeepBook(books[0])
	if err != nil {
		return err
	}
	book, err := ReadPollBook(books[0], list.IDs()...)
	if err != nil {
		return err
	}
	rows, notes, err := list.Rows(book)
	if p.Notes = notes; others > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("Passed over: %d of the residents in %s, who are in other poll books.", others, list.path))
	}
	for _, row := range rows {
		p.Scans = append(p.Scans, Scan{Text: row.ID, Row: row, ByID: true})
	}
	return err
}
