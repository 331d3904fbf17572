package web_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/internal/shutting"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAResultStatesWhatASealSaysOfItsEvening(t *testing.T) {
	f := federationtest.New(federationtest.Flat(400))
	n, closes, town := publictest.Start(t, f), f.Manifest.Referenda[0].Closes, f.Manifest.Offices[0].ID
	box, _ := recordtest.FilledBox(f, 0, 0, 60)
	from := closes.Add(-90 * time.Second)
	box.Recall(record.Evening{LastVoter: from, Interruptions: []record.Interruption{{Cause: shutting.Reported, From: from, To: closes}}})
	box.Close(closes, true)
	box.CutShort()
	box.Weigh(400)
	n.SealLog(box.Seal())
	n.SealParent(f.Manifest.Top, 0)
	bodies, at := crawl(t, resultsOf(n)), from.UTC().Format(time.RFC3339)
	page, top := fmt.Sprintf("/%s/%s", f.Manifest.Referenda[0].ID, town), fmt.Sprintf("/%s/%s", f.Manifest.Referenda[0].ID, f.Manifest.Offices[f.Manifest.Top].ID)
	for _, path := range []string{page, top + ".record"} {
		wantText(t, bodies, path, "There were signs that voters could not get through, for 90 s from", "The last voter was heard on", at, "Up to 341 may have been kept out")
	}
	wantText(t, bodies, page+".json", `"last_voter_at": "`+at, `"cause": "reported"`)
}
