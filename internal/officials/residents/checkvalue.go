package residents

import (
	"crypto/sha256"
	"strings"

	"referendum/internal/base/spreadsheet"
)

// The poll book's columns of check values. A spreadsheet changes cells that look like numbers or dates,
// and sorts some columns without the others, and nothing else would show that. The poll books
// of releases up to 0.7.0 lack both columns.
const (
	RowCheckColumn    = "check"        // of the row's own id, name, key and card
	LetterCheckColumn = "letter_check" // of the line of the letters or the reserve, up to its code
)

const checkLetters = 10

// CheckValue returns ten letters that stand for some cells, however a sound file spells them.
func CheckValue(cells ...string) string {
	text := make([]byte, 0, 256)
	for _, cell := range cells {
		separator := ""
		for word := range strings.FieldsSeq(plainText(spreadsheet.Plain(cell))) {
			text, separator = append(append(text, separator...), word...), " "
		}
		text = append(text, '\n')
	}
	return checkOf(text, checkLetters)
}

func checkOf(text []byte, letters int) string {
	hash := sha256.Sum256(text)
	value := hash[:letters]
	for i := range value {
		value[i] = "bcdfghjklmnpqrst"[value[i]%16] // no number, date or word
	}
	return string(value)
}

// RowCheck returns the check value of a poll book's row. One of release 0.8.0 has no card, and a paper key has what it is owed in that place.
func RowCheck(id, name, key, card string) string {
	if card == "" {
		return CheckValue(id, name, key)
	}
	return CheckValue(id, name, key, card)
}
