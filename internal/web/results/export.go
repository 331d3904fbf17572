package results

import (
	"encoding/json"
	"io"
	"slices"
	"strconv"

	"referendum/internal/base/spreadsheet"
)

// WriteJSON writes each result as one JSON object.
func WriteJSON(w io.Writer, results ...*Result) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	for _, r := range results {
		if err := encoder.Encode(r); err != nil {
			return err
		}
	}
	return nil
}

var columns = []string{
	"referendum", "office", "name", "parent", "state", "electorate", "reason",
	"option", "count", "ballots", "tokens", "missing", "seal",
}

// WriteCSV writes a row for each option at each office, so that referenda with
// different options share one table. An office without a count has one row, in
// which the cells from the option on are empty.
func WriteCSV(w io.Writer, results ...*Result) error {
	rows := [][]string{columns}
	for _, r := range results {
		for _, a := range slices.Concat([]Area{r.Office}, r.Beneath) {
			rows = append(rows, a.rows(&r.Referendum)...)
		}
	}
	sheet := spreadsheet.NewWriter(w)
	for _, row := range rows {
		if err := sheet.Write(row...); err != nil {
			return err
		}
	}
	return sheet.Flush()
}

func (a Area) rows(q *Referendum) (rows [][]string) {
	number := func(n uint64) string { return strconv.FormatUint(n, 10) }
	head := []string{q.ID, a.ID, a.Name, a.Parent, string(a.State), number(a.Electorate), a.Reason}
	c := a.Count
	if c == nil {
		return [][]string{slices.Concat(head, make([]string, len(columns)-len(head)))}
	}
	for i, option := range q.Options {
		rows = append(rows, slices.Concat(head,
			[]string{option, number(c.Options[i]), number(c.Ballots), number(c.Tokens), number(c.Missing), c.Seal}))
	}
	return rows
}
