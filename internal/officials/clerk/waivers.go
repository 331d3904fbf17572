package clerk

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/officials/residents"
	"referendum/record"
	"referendum/sig"
)

// unlock keeps the waiver of a row that has one, and its card's number. One that is damaged would have the office refuse many cards.
func (t *Tray) unlock(row Row) error {
	if row.Waiver == "" || row.Card == federation.CardHash(row.Card) {
		return nil
	}
	var locked sig.Signature
	err := locked.UnmarshalText([]byte(strings.TrimPrefix(row.Waiver, residents.WaiverPrefix)))
	waiver := federation.TurnLock(row.Card, row.Key, locked)
	if err != nil || !row.Key.Verify(federation.WaiverDigest(), waiver) {
		return fmt.Errorf("the waiver of the id %q is damaged: %w", row.ID, errChangedBook)
	}
	if t.waivers == nil {
		t.waivers = map[sig.PublicKey]sig.Signature{}
	}
	t.waivers[row.Key] = waiver
	return nil
}

func (t *Tray) lacksWaiver(card sig.PublicKey) bool {
	_, has := t.waivers[card]
	return !has && !federation.IsPaperKey(card)
}

// registrations keeps the cards that lack a waiver apart, since the office may refuse all that come with them.
func (t *Tray) registrations(cards []sig.PublicKey) [][]sig.PublicKey {
	byLack := map[bool][]sig.PublicKey{}
	for _, card := range cards {
		byLack[t.lacksWaiver(card)] = append(byLack[t.lacksWaiver(card)], card)
	}
	return slices.AppendSeq(slices.Collect(slices.Chunk(byLack[false], record.MaxCards)), slices.Chunk(byLack[true], record.MaxCards))
}

// waiversOf returns nil if any card lacks one.
func (t *Tray) waiversOf(cards []sig.PublicKey) (waivers []sig.Signature) {
	if slices.ContainsFunc(cards, t.lacksWaiver) {
		return nil
	}
	for _, card := range cards {
		waivers = append(waivers, t.waivers[card])
	}
	return waivers
}

// readSpares returns the rows of a poll book's reserve.
func readSpares(book string) (map[sig.PublicKey]Row, error) {
	spares := map[sig.PublicKey]Row{}
	for row, err := range rowsOf(book, func(line residents.Line) bool { return line.Cells[1] == "" }) {
		if err != nil {
			return nil, err
		}
		spares[row.Key] = row
	}
	return spares, nil
}
