package results

import (
	"encoding/json"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
	"referendum/record"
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
	"paper_count", "total_count", "total_ballots", "paper_received", "paper_blank", "paper_invalid", "paper_contested", "paper_unopened", "certified",
	"group", "adopted", "newcomers", "moved_in", "moved_out", "reinstated", "cut_short", "cut_short_non_voters", "beyond_doubt", "dropped", "leads",
	"losses", "interrupted", "voided",
}

// WriteCSV writes a row for each option at each office, so that referenda with
// different options share one table. An office without a count or a return has one row, in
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
		rows = append(rows, r.Office.rows(&r.Referendum, r.decided(), r.leaders())...)
		for _, a := range r.Beneath {
			rows = append(rows, a.rows(&r.Referendum, nil, nil)...)
		}
	}
	for _, row := range rows {
		if err := sheet.Write(row...); err != nil {
			return err
		}
	}
	return sheet.Flush()
}

// decided returns the cells that only the rows of the result's own office have.
func (r *Result) decided() map[string]string {
	cells := map[string]string{}
	if o := r.Outcome; o != nil {
		cells["outcome"], cells["could_change"], cells["certified"] = o.Ground, strconv.FormatBool(o.CouldChange), strconv.FormatBool(o.Certified)
		cells["beyond_doubt"] = strconv.FormatBool(o.BeyondDoubt)
	} else if r.ReturnsUnread() {
		cells["outcome"] = returnsUnread
	}
	if g := r.Group; g != nil {
		cells["group"], cells["adopted"] = g.ID, string(g.Adopted)
	}
	return cells
}

// leaders is nil unless a plurality has a stated winner or tie.
func (r *Result) leaders() []int {
	if r.Outcome == nil {
		return nil
	}
	return r.Outcome.Leaders
}

func (a Area) rows(q *Referendum, decided map[string]string, leaders []int) (rows [][]string) {
	cells := map[string]string{
		"referendum": q.ID, "office": a.ID, "name": a.Name, "parent": a.Parent, "state": string(a.State), "electorate": number(&a.Electorate), "reason": a.Reason,
	}
	maps.Copy(cells, decided)
	if a.Shown() == nil {
		return [][]string{inColumns(cells)}
	}
	if a.Count != nil {
		cells["seal"] = a.Count.Seal
	}
	for i, option := range q.Options {
		if cells["option"] = option; leaders != nil {
			cells["leads"] = strconv.FormatBool(slices.Contains(leaders, i))
		}
		for column, n := range a.numbers(q, i) {
			cells[column] = number(n)
		}
		rows = append(rows, inColumns(cells))
	}
	return rows
}

// numbers returns those in an option's row, by column.
func (a Area) numbers(q *Referendum, option int) map[string]*uint64 {
	all := map[string]*uint64{"total_count": &a.Shown().Options[option], "total_ballots": &a.Shown().Ballots, "kept_out": a.KeptOut}
	if c := a.Count; c != nil {
		maps.Copy(all, map[string]*uint64{
			"count": &c.Options[option], "ballots": &c.Ballots, "tokens": &c.Tokens, "missing": &c.Missing,
			"no_answer": c.NoAnswer, "not_served": c.NotServed, "dropped": c.Dropped, "uncounted": c.Uncounted, "paper": c.Paper, "cut_short": c.CutShort, "cut_short_non_voters": c.NonVoters,
			"losses": &c.Losses, "interrupted": c.Interrupted, "voided": &c.Voided,
		})
	}
	if c := a.Roll; c != nil {
		maps.Copy(all, map[string]*uint64{"newcomers": &c.Newcomers, "moved_in": &c.MovedIn, "moved_out": &c.MovedOut, "reinstated": &c.Reinstated})
	}
	if p := a.Paper; p != nil {
		c := record.PaperCount(p.PaperCount).Reported(q.Options)
		maps.Copy(all, map[string]*uint64{
			"paper_count": &p.Options[option], "paper_received": &p.Received,
			"paper_blank": &c.Blank, "paper_invalid": &c.Invalid, "paper_contested": &c.Contested, "paper_unopened": &p.Unopened,
		})
	}
	return all
}

func inColumns(cells map[string]string) (row []string) {
	for _, column := range columns {
		row = append(row, cells[column])
	}
	return row
}

// number leaves the cell of an unknown number empty.
func number(n *uint64) string {
	if n == nil {
		return ""
	}
	return strconv.FormatUint(*n, 10)
}

// PollingDay returns the date of the voters' last deadline in a question, online or on paper. Midnight ends a day.
func PollingDay(m *federation.Manifest, referendum int) string {
	return m.Local(m.LastDeadline(referendum).Add(-time.Millisecond)).Format(time.DateOnly)
}
