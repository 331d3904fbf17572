package web_test

import (
	"testing"

	"referendum/record/recordtest"
)

func TestPagesShowEachReturnAndItsReasonAsText(t *testing.T) {
	n := eventful(t)
	f := n.Federation
	recount := recordtest.Revised(recordtest.PaperCount(f, "O-0-0", 201, 59, 0), 2)
	recount.Reason = hostile
	n.File(recordtest.Returned(f, recordtest.PaperCount(f, "O-0-0", 199, 61, 0)))
	n.File(recordtest.Returned(f, recount))
	n.File(recordtest.Returned(f, recordtest.Via(recordtest.PaperCount(f, "O-1-1", 333, 7, 0), 0)))
	bodies := crawl(t, resultsOf(n))
	for _, path := range []string{"/federal/O-0-0", "/federal/TOP", "/federal/TOP.record"} {
		wantText(t, bodies, path, "(provisional)", "<td>199</td>", "<td>201</td>", "it is superseded")
	}
	wantText(t, bodies, "/federal/O-1", "only its 340 on paper count", "<td>333</td>")
	wantText(t, bodies, "/federal/O-1-1", "<td>333</td>")
}
