package residents

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"referendum/federation"
)

// Two stray quotation marks, such as ditto marks, make one cell of all the rows between them. That is sound
// CSV, and only its lines tell it from an address of several: they have the offices or the ids of other rows.

func (c *csvRows) noteOffice(r row) {
	if office := c.table.cell(r, columnOffice); !c.offices[office] && len(c.offices) < federation.MaxOffices && len(office) <= federation.MaxNameBytes {
		c.offices[strings.Clone(office)] = true
	}
}

// swallowed says if a record's lines read as several rows. It takes the cells with their spaces.
func (c *csvRows) swallowed(cells []string) (problem string) {
	t := c.table
	quoted := slices.IndexFunc(cells, func(cell string) bool { return strings.Contains(cell, "\n") })
	if quoted < 0 || t.wanted[columnID][0] == CredentialColumn { // whose codes are counted, and never printed
		return ""
	}
	separator, flat := string(c.csv.Comma), slices.Clone(cells)
	for i, cell := range flat {
		if !strings.Contains(cell, "\n") {
			flat[i] = strings.ReplaceAll(cell, separator, " ")
		}
	}
	inner := strings.TrimLeft(cells[quoted], " ")
	ditto := strings.HasPrefix(inner, "\n") || strings.HasPrefix(inner, separator) // the first mark was a whole cell
	var first row
	for line := range strings.Lines(strings.Join(flat, separator)) {
		parts := strings.Split(line, separator)
		r := row{cells: trimRow(parts)}
		switch id := t.cell(r, columnID); {
		case len(parts) < t.needed() || id == "":
		case first.cells == nil:
			first = r
		case c.alike(first, r, ditto):
			return fmt.Sprintf("a quotation mark makes one cell of several lines, which read as rows, such as that of %.64q: "+
				"take out the stray marks, or the line breaks", id)
		}
	}
	return ""
}

func (c *csvRows) alike(a, b row, ditto bool) bool {
	t := c.table
	x, y, slack := t.cell(a, columnID), t.cell(b, columnID), 1
	if len(t.columns[columnOffice]) > 0 && t.columns[columnOffice][0] != t.columns[columnID][0] {
		if office := t.cell(b, columnOffice); office != "" && (c.offices[office] || office == t.cell(a, columnOffice)) {
			return true
		}
		slack = 0 // it would be the first row of its office
	}
	wordsX, wordsY := strings.Fields(x), strings.Fields(y)
	sameKind := slices.EqualFunc(wordsX, wordsY, func(v, w string) bool { return hasDigit(v) == hasDigit(w) })
	switch {
	case sameKind && ditto:
		return true
	case sameKind && isText(x) && len(wordsX) > 1: // as "AB 101" is, and "Flat 2" too
		return len(wordsX[0]) == len(wordsY[0])
	case sameKind:
		return max(len(x)-len(y), len(y)-len(x)) <= slack
	}
	// An id that is drawn from letters and digits may lack a digit by chance.
	return len(x) == len(y) && len(wordsX) == len(wordsY) && strings.ContainsFunc(x, unicode.IsLetter)
}
