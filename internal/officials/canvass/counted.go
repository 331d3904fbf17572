package canvass

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/residents"
)

// A results system exports a row for every town, also for those that are still counting. Such a row has zeros or a part of
// the count, and often a column that says so. It must never be filed, since its town would then pass for counted.

// progressHeadings are those under which a sheet can say whether a town has finished its count.
var progressHeadings = []string{
	"counted", "is_counted", "fully_counted", "isFullyCounted", "complete", "completed", "final", "reported", "status", "count_status",
	"ausgezählt", "ausgezaehlt", "gebietAusgezaehlt", "dépouillé", "depouille", "scrutinato", "definitivo", //nolint:misspell // Italian
}

// finishedWords are what such a cell can say of a finished count.
var finishedWords = []string{
	"true", "yes", "y", "x", "1", "ok", "done", "counted", "complete", "completed", "final", "reported", "certified",
	"wahr", "ja", "ausgezählt", "ausgezaehlt", "definitiv", "vrai", "oui", "dépouillé", "définitif", "vero", "sì", "si", "scrutinato", "definitivo", //nolint:misspell // Italian
}

// notOfAHeading matches the joints in a heading, and what programs add to one that a sheet has twice,
// as in "status (2)", "status_y" or "Table2.status". A percent sign stays, since "counted %" is another thing.
var notOfAHeading = regexp.MustCompile(`(?i)^[^.]+\.\b([^\dxy])|[_.](?:x|y|left|right)$|[^\pL%]`)

func isProgressHeading(heading string) bool {
	heading = notOfAHeading.ReplaceAllString(norm.NFC.String(heading), "$1")
	return slices.ContainsFunc(progressHeadings, func(known string) bool { return strings.EqualFold(strings.ReplaceAll(known, "_", ""), heading) })
}

// readProgress reports whether a row's sheet says that its count is finished. Every column that is headed
// so must say it. Any other word is an error, since no list can have all the words for "not yet".
func readProgress(q *federation.Referendum, line residents.Line, received uint64) (finished bool, _ error) {
	for place, heading := range line.Headings() {
		isOption := slices.ContainsFunc(q.Options, func(option string) bool { return strings.EqualFold(option, heading) })
		if isOption || !isProgressHeading(heading) {
			continue
		}
		if err := line.CheckHeading(heading); err != nil {
			return false, err
		}
		cell := line.All()[place]
		word := strings.ToLower(spreadsheet.Plain(cell))
		ballots, err := ParseBallots(word) // such a column may also give how many are counted
		if allCounted := err == nil && ballots == received && ballots > 0; !allCounted && !slices.Contains(finishedWords, word) {
			return false, fmt.Errorf("the column %q has %.40q, which does not say that the count is finished: "+
				"delete the row until the town has counted, or write yes there", heading, spreadsheet.Plain(cell))
		}
		finished = true
	}
	return finished, nil
}

// CheckFilled refuses each row of a sheet that expects ballots and has none for any side, unless
// the sheet says that its count is finished. Formulas give such figures to a town that has yet to report.
func CheckFilled(m *federation.Manifest, rows []Row, drafts []Draft) error {
	var faults []error
	for _, row := range rows {
		expectsBallots := func(d Draft) bool {
			return d.Town == row.Town && d.Referendum == row.Referendum && !d.Filed && !d.Withdrawn && d.Registered+d.Received > 0
		}
		if row.mayBeUnfinished && row.hasNoChoice(m) && slices.ContainsFunc(drafts, expectsBallots) {
			faults = append(faults, fmt.Errorf("%sresidents are registered for paper, and no ballot is counted for any side: "+
				"delete the row until the town has counted. If that is its final count, write yes in a column %q", row.Where, progressHeadings[0]))
		}
	}
	return errors.Join(faults...)
}

func (r Row) hasNoChoice(m *federation.Manifest) bool {
	if r.Count == nil {
		return false
	}
	for option, n := range r.Count.Options {
		if n > 0 && !m.Referenda[r.Referendum].Rule.IsBlank(option) {
			return false
		}
	}
	return true
}
