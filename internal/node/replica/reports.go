package replica

import (
	"cmp"

	"referendum/internal/base/smallset"
	"referendum/internal/node/witness"
)

// A heardReport is a keeper's furthest. Its signature is checked only once it is needed.
type heardReport struct {
	witness.Report
	checked bool
}

// takeReport keeps a report that goes further than the last, since answers may come out of order.
func (s *panelist) takeReport(report witness.Report) {
	if cmp.Or(cmp.Compare(report.Term, s.report.Term), report.Head.Compare(s.report.Head.Position)) > 0 {
		s.report = heardReport{Report: report}
	}
}

// gatherReports returns the true reports of as few of some keepers as are enough. Every replica will check each of them.
func (r *Replica) gatherReports(keepers smallset.Set, enough func(smallset.Set) bool) (reports []witness.KeeperReport, ok bool) {
	if !enough(keepers) {
		return nil, false
	}
	needed := keepers
	for i := range r.panel.panelists {
		if without := needed.With(i, false); enough(without) {
			needed = without
			continue
		}
		heard := &r.panel.panelists[i].report
		report := witness.KeeperReport{Keeper: i, Report: heard.Report}
		if !heard.checked && r.checker().CheckReport(report) != nil {
			*heard = heardReport{}
			return r.gatherReports(keepers.With(i, false), enough)
		}
		heard.checked, reports = true, append(reports, report)
	}
	return reports, true
}
