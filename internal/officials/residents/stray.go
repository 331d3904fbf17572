package residents

import (
	"fmt"
	"slices"
	"strings"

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
	var first row
	for line := range strings.Lines(strings.Join(flat, separator)) {
		parts := strings.Split(line, separator)
		r := row{cells: trimRow(parts)}
		switch id := t.cell(r, columnID); {
		case len(parts) < t.needed() || id == "":
		case first.cells == nil:
			first = r
		case c.alike(first, r):
			return fmt.Sprintf("a quotation mark makes one cell of several lines, which read as rows, such as that of %.64q: "+
				"take out the stray marks, or the line breaks", id)
		}
	}
	return ""
}

func (c *csvRows) alike(a, b row) bool {
	t := c.table
	x, y, slack := t.cell(a, columnID), t.cell(b, columnID), 2
	if len(t.columns[columnOffice]) > 0 && t.columns[columnOffice][0] != t.columns[columnID][0] {
		if office := t.cell(b, columnOffice); office != "" && (c.offices[office] || office == t.cell(a, columnOffice)) {
			return true
		}
		slack = 0 // it would be the first row of its office
	}
	if strings.Contains(x, " ") || strings.Contains(y, " ") {
		return strings.Fields(x)[0] == strings.Fields(y)[0]
	}
	return len(x) == len(y) || isText(x) == isText(y) && max(len(x)-len(y), len(y)-len(x)) <= slack
}
