package replica

import (
	"cmp"

	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
)

// A heardReport is a keeper's furthest. Its signature is checked only once it is needed.
type heardReport struct {
	keeping.Report
	checked bool
}

// takeReport keeps a report that goes further than the last, since answers may come out of order.
func (s *panelist) takeReport(report keeping.Report) {
	if cmp.Or(cmp.Compare(report.Term, s.report.Term), report.Head.Compare(s.report.Head.Position)) > 0 {
		s.report = heardReport{Report: report}
	}
}

// fewestReports returns as few of some keepers as are enough, and whose reports are true. Every replica will check each of them.
func (r *Replica) fewestReports(keepers smallset.Set, enough func(smallset.Set) bool) (needed smallset.Set, ok bool) {
	if !enough(keepers) {
		return 0, false
	}
	needed = keepers
	for keeper := range r.panel.panelists {
		if without := needed.With(keeper, false); needed.Has(keeper) && enough(without) {
			needed = without
		}
	}
	unchecked := r.reportsOf(needed &^ r.panel.those(func(s *panelist) bool { return s.report.checked }))
	if i := r.checker().FindFalseReport(unchecked); i >= 0 {
		r.panel.panelists[unchecked[i].Keeper].report = heardReport{}
		return r.fewestReports(keepers.With(unchecked[i].Keeper, false), enough)
	}
	for _, report := range unchecked {
		r.panel.panelists[report.Keeper].report.checked = true
	}
	return needed, true
}

func (r *Replica) reportsOf(keepers smallset.Set) (reports []keeping.KeeperReport) {
	for i := range r.panel.panelists {
		if keepers.Has(i) {
			reports = append(reports, keeping.KeeperReport{Keeper: i, Report: r.panel.panelists[i].report.Report})
		}
	}
	return reports
}
