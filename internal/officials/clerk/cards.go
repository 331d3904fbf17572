package clerk

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"regexp"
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
type Cards map[string]Row

// Add takes the cards of a poll book.
func (c Cards) Add(book *PollBook) error {
	for _, row := range book.Rows {
		if other, taken := c[row.Card]; taken && other.Key != row.Key {
			return fmt.Errorf("%v and %v have the same card: give the poll book as `roll import` wrote it", other, row)
		}
		if row.Card != "" {
			c[row.Card] = row // a newcomer's row follows that of her spare letter, and has her name
		}
	}
	return nil
}

// Scan finds the resident of what a scanner has read.
func (c Cards) Scan(text string) Scan {
	return Scan{Text: strings.TrimSpace(text), Row: c[plainCard(text)]}
}

// ReadScans reads a list of cards, or of the ids of the residents who have sent them. It is a number on each line, or a table with
// a column card or id. The tray's name stands for the file's content. The notes are for the clerk to read.
func ReadScans(path string, cards Cards, books []*PollBook) (scans []Scan, tray string, notes []string, _ error) {
	content, err := setup.ParseFile(path, maxListBytes, func(data []byte) ([]byte, error) { return data, nil })
	if err != nil {
		return nil, "", nil, err
	}
	tray = fmt.Sprintf("list-%.8x", sha256.Sum256(content))
	if first, _, _ := bytes.Cut(bytes.TrimSpace(content), []byte("\n")); cardNumber.MatchString(plainCard(string(first))) {
		for line := range strings.Lines(string(content)) {
			if plainCard(line) != "" {
				scans = append(scans, cards.Scan(line))
			}
		}
		return scans, tray, nil, nil
	}
	cardsErr := residents.VisitFile(path, "", []string{residents.CardColumn}, func(line residents.Line) {
		for _, text := range append(line.Cells, line.Inner...) {
			if !line.Title || cardNumber.MatchString(plainCard(text)) {
				scans = append(scans, cards.Scan(text))
			}
		}
	})
	if cardsErr == nil || scans != nil {
		return scans, tray, nil, cardsErr
	}
	list, err := ReadList(path)
	if err != nil {
		return nil, "", nil, fmt.Errorf("%w\n%w", cardsErr, err)
	}
	scans, notes, err = list.scans(books)
	return scans, tray, notes, err
}

func (l *List) scans(books []*PollBook) (scans []Scan, notes []string, _ error) {
	if len(books) != 1 {
		return nil, nil, fmt.Errorf("%s has ids, and each place may number its own residents: give one poll book at a time", l.path)
	}
	others, err := l.KeepBook(books[0].path)
	if err != nil {
		return nil, nil, err
	}
	rows, notes, err := l.Rows(books[0])
	if others > 0 {
		notes = append(notes, fmt.Sprintf("Passed over: %d of the residents in %s, who are in other poll books.", others, l.path))
	}
	for _, row := range rows {
		scans = append(scans, Scan{Text: row.ID, Row: row, ByID: true})
	}
	return scans, notes, err
}
