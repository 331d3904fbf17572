package clerk

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/officials/residents"
)

// Cards says whose each card is, by its number or its hash.
type Cards map[string]*Row

// ReadCards reads those of some poll books and their supplements. If cards are given, it keeps only those.
func ReadCards(books []string, only ...string) (Cards, error) {
	cards, wanted := Cards{}, map[string]bool{}
	for _, text := range only {
		card := plainCard(text)
		wanted[card], wanted[federation.CardHash(card)] = true, true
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
		if err == nil {
			err = c.take(&row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c Cards) take(row *Row) error {
	if other := c[row.Card]; other != nil && other.Key != row.Key {
		return fmt.Errorf("%v and %v have the same card: %w", other, row, errChangedBook)
	}
	c[row.Card] = row // a newcomer's row takes the place of that of her spare letter
	return nil
}

// Scan finds the resident of what a scanner has read.
func (c Cards) Scan(text string) Scan {
	scan := Scan{Text: strings.TrimSpace(text)}
	card := plainCard(text)
	if row := cmp.Or(c[card], c[federation.CardHash(card)]); row != nil {
		scan.Row = *row
		scan.Row.Card = card
	}
	return scan
}

// A Pile is the cards that a list names.
type Pile struct {
	Scans []Scan
	Name  string   // stands for its cards, however the list was saved or sorted
	Notes []string // for the clerk to read
}

// ReadPile reads a list of cards, or of the ids of the residents who have sent them. It is a
// number on each line, or a table with a column card or id.
func ReadPile(path string, books []string) (*Pile, error) {
	pile := new(Pile)
	entries, err := cardsIn(path)
	switch {
	case entries == nil && err == nil:
		return nil, fmt.Errorf("%s lists no card", path)
	case entries == nil:
		list, noIDs := ReadList(path)
		if noIDs != nil {
			return nil, errors.Join(err, noIDs)
		}
		err = pile.addIDs(list, books)
	case err == nil:
		err = pile.addCards(entries, books)
	}
	if err != nil {
		return nil, err
	}
	pile.Name = pile.name() // since the list may be read again with other books
	return pile, nil
}

// name leaves out what is no card, but not the cards that the books lack.
func (p *Pile) name() string {
	var lines []string
	for _, scan := range p.Scans {
		if card := cmp.Or(scan.Row.Card, scan.Row.ID, plainCard(scan.Text)); card != "" {
			lines = append(lines, card+"\n")
		}
	}
	slices.Sort(lines)
	return fmt.Sprintf("list-%.8x", sha256.Sum256([]byte(strings.Join(lines, ""))))
}

// An entry is what one line of a list gives as a card.
type entry struct {
	line int
	text string
}

func (e entry) isCard() bool { return plainCard(e.text) != "" }

var heading = regexp.MustCompile(`(?i)(^|[,;|\t])[ "]*(id|card)[ "]*($|[,;|\t])`)

func (e entry) isHeader() bool { return heading.MatchString(e.text) }

// cardsIn returns the entries of a column card, up to any fault. Without any header it returns every line, if any of them has a card.
func cardsIn(path string) (entries []entry, _ error) {
	err := residents.VisitFile(path, "", []string{residents.CardColumn}, func(line residents.Line) {
		for _, text := range slices.Concat(line.Cells, line.Inner) {
			if e := (entry{line.Number, text}); !line.Title || e.isCard() {
				entries = append(entries, e)
			}
		}
	})
	if entries != nil || err == nil {
		return entries, err
	}
	fault := residents.VisitRows(path, func(line int, text string) { entries = append(entries, entry{line, text}) })
	if entries == nil || slices.ContainsFunc(entries, entry.isCard) && !slices.ContainsFunc(entries, entry.isHeader) {
		return entries, fault
	}
	return nil, err
}

func (p *Pile) addCards(entries []entry, books []string) error {
	texts := make([]string, len(entries))
	for i, e := range entries {
		texts[i] = e.text
	}
	cards, err := ReadCards(books, texts...)
	for _, e := range entries {
		scan := cards.Scan(e.text)
		scan.Line = e.line
		p.Scans = append(p.Scans, scan)
	}
	return err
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
	spares, err := readSpares(books[0])
	if err != nil {
		return err
	}
	rows, notes, err := list.Rows(book)
	if p.Notes = notes; others > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("Passed over: %d of the residents in %s, who are in other poll books.", others, list.path))
	}
	for _, row := range rows {
		p.Scans = append(p.Scans, Scan{Text: row.ID, Row: row, ByID: true, spares: spares})
	}
	return err
}
