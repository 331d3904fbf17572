package residents

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// lookAhead finds the table's first id, with which the rows above the header are compared.
// The table then starts again with the rows that were read for that.
func (t *table) lookAhead() {
	type result struct {
		row
		err error
	}
	var ahead []result
	rest := t.next
	for {
		r, err := rest()
		r.cells = slices.Clone(r.cells)
		ahead = append(ahead, result{r, err})
		if fault, is := errors.AsType[Fault](err); is && fault.Line <= t.headerLine {
			continue
		}
		if err != nil || r.line > t.headerLine {
			t.firstID = t.cell(r, columnID)
			break
		}
	}
	t.next = func() (row, error) {
		if len(ahead) == 0 {
			return rest()
		}
		first := ahead[0]
		ahead = ahead[1:]
		return first.row, first.err
	}
}

// readsAsData tells a title from a row that stands above the header because a sheet was sorted with it.
// Many a title has one mark of a row, so it takes two of the three.
func (t *table) readsAsData(r row) bool {
	if len(r.cells) == 0 {
		return true // a row of formulas without values
	}
	id := t.cell(r, columnID)
	if id == "" {
		return false
	}
	filled := len(r.cells) >= t.needed() && t.cell(r, columnName) != ""
	likeTheIDs := shape(id) == shape(t.firstID)
	if filled {
		return likeTheIDs || hasDigit(id)
	}
	return likeTheIDs && hasDigit(id)
}

var (
	plainRun   = regexp.MustCompile(`[0-9A-Za-z]+`)
	foreignRun = regexp.MustCompile(`[^\x00-\x7f]+`)
)

// shape is what the ids of one register have in common: their spaces, punctuation and kind of script.
func shape(id string) string {
	return foreignRun.ReplaceAllString(plainRun.ReplaceAllString(id, "a"), "b")
}

func (t *table) aboveHeader() string {
	return fmt.Sprintf("this looks like a row of the table, but the header comes later, on line %d. Move it below, or if it is a title, delete it", t.headerLine)
}
