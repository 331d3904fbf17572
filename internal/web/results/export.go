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
	"no_answer", "not_served", "outcome", "could_change", "uncounted", "paper", "kept_out",
}

// WriteCSV writes a row for each option at each office, so that referenda with
// different options share one table. An office without a count has one row, in
// which the cells from the option on are empty.
func WriteCSV(w io.Writer, results ...*Result) error {
	return writeSheet(spreadsheet.NewWriter(w), results)
}

// WriteSpreadsheet is WriteCSV for people. It starts with the byte order mark
// that Excel needs, and that a program may take for part of the first column's name.
func WriteSpreadsheet(w io.Writer, results ...*Result) error {
	return writeSheet(spreadsheet.NewMarkedWriter(w), results)
}

func writeSheet(sheet *spreadsheet.Writer, results []*Result) error {
	rows := [][]string{columns}
	for _, r := range results {
		rows = append(rows, r.Office.rows(&r.Referendum, r.Outcome)...)
		for _, a := range r.Beneath {
			rows = append(rows, a.rows(&r.Referendum, nil)...)
		}
	}
	for _, row := range rows {
		if err := sheet.Write(row...); err != nil {
			return err
		}
	}
	return sheet.Flush()
}

func (a Area) rows(q *Referendum, outcome *Outcome) (rows [][]string) {
	head := []string{q.ID, a.ID, a.Name, a.Parent, string(a.State), number(&a.Electorate), a.Reason}
	c := a.Count
	if c == nil {
		return [][]string{slices.Concat(head, make([]string, len(columns)-len(head)))}
	}
	ground, couldChange := "", ""
	if outcome != nil {
		ground, couldChange = outcome.Ground, strconv.FormatBool(outcome.CouldChange)
	}
	tail := []string{
		number(&c.Ballots), number(&c.Tokens), number(&c.Missing), c.Seal,
		number(c.NoAnswer), number(c.NotServed), ground, couldChange, number(c.Uncounted), number(c.Paper), number(a.KeptOut),
	}
	for i, option := range q.Options {
		rows = append(rows, slices.Concat(head, []string{option, number(&c.Options[i])}, tail))
	}
	return rows
}

// number leaves the cell of an unknown number empty.
func number(n *uint64) string {
	if n == nil {
		return ""
	}
	return strconv.FormatUint(*n, 10)
}
