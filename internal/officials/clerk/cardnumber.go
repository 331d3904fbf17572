package clerk

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const cardDigits = 18

// digitRows are what the keys 0 to 9 type without Shift: on most keyboards, and on French, Belgian, Czech and Slovak ones.
// A scanner presses the keys of an American one, whatever the computer's is.
var digitRows = []string{"0123456789", `à&é"'(-è_ç`, `à&é"'(§è!ç`, "é+ěščřžýáí", "é+ľščťžýáí"}

// cardNumber allows any letter, since the key C types another on a Greek or Cyrillic keyboard.
var cardNumber = regexp.MustCompile(`\pL(\d+)`)

// plainCard returns the one card's number in what a scanner or a clerk has typed, or else nothing.
// Scanners and machines add prefixes, times and quotation marks.
func plainCard(text string) string {
	text = norm.NFKC.String(text)
	for _, row := range digitRows {
		keys := []rune(row)
		typed := strings.Map(func(c rune) rune {
			if digit := slices.Index(keys, c); digit >= 0 {
				return '0' + rune(digit)
			}
			return c
		}, text)
		cards := cardsOf(typed)
		if cards == nil {
			cards = cardsOf(unspaced(typed))
		}
		if len(cards) == 1 {
			return cards[0]
		} else if strings.ContainsAny(text, digitRows[0]) {
			break // its digits came as such, so no mark makes up for a missing one
		}
	}
	return ""
}

func cardsOf(text string) (cards []string) {
	for _, match := range cardNumber.FindAllStringSubmatch(text, -1) {
		if len(match[1]) == cardDigits {
			cards = append(cards, "C"+match[1])
		}
	}
	return cards
}
