package replica

import (
	"cmp"

	"referendum/internal/node/witness"
)

// A heardReport is a keeper's furthest. Its signature is checked only once it is needed.
type heardReport struct {
	witness.Report
}

// takeReport keeps a report that goes further than the last, since answers may come out of order.
func (s *panelist) takeReport(report witness.Report) {
	if cmp.Or(cmp.Compare(report.Term, s.report.Term), report.Head.Compare(s.report.Head.Position)) > 0 {
		s.report = heardReport{Report: report}
	}
}
