package web_test

import (
	"fmt"
	"strings"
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

// The town stayed open for long enough after its outage, so its seal has no mark. Voters may still have given up.
func TestAnInterruptionShowsInEveryFormAboveItsTown(t *testing.T) {
	f := federationtest.New(federationtest.Tree(400, 1, 1))
	n, closes, town := publictest.Start(t, f), f.Manifest.Referenda[0].Closes, f.Office("O-0-0")
	box, _ := recordtest.FilledBox(f, town, 0, 60)
	box.Recall(record.Evening{Interruptions: []record.Interruption{{Cause: shutting.Down, From: closes.Add(-90 * time.Second), To: closes}}})
	box.Close(closes.Add(10*time.Minute), true)
	n.SealLog(box.Seal())
	n.SealParent(f.Office("O-0"), 0)
	n.SealParent(f.Manifest.Top, 0)
	bodies, top := crawl(t, resultsOf(n)), "/"+f.Manifest.Referenda[0].ID+"/TOP"
	for _, form := range []string{".json", ".csv"} {
		bodies[top+form] = get(resultsOf(n), top+form).Body.String()
	}
	for _, form := range []string{"", ".record", ".json"} {
		wantText(t, bodies, top+form, "Voting was interrupted around the deadline in: "+f.Manifest.NameIn(town, 0))
	}
	wantText(t, bodies, top+".record", "The office was not serving, or could not be reached, for 90 s")
	wantText(t, bodies, top+".json", `"interrupted": 1`, `"beyond_doubt": false`)
	wantText(t, bodies, top+".csv", ",interrupted,", ",1,0\r\n")
	if strings.Contains(bodies[top], "at most may have been kept out") {
		t.Error("the page gives a bound on those who were kept out")
	}
}

func TestAnAcceptedLossShowsInTheResultsAboveItsTown(t *testing.T) {
	f := federationtest.New(federationtest.Tree(400, 1, 1))
	n, town := publictest.Start(t, f), f.Office("O-0-0")
	box, _ := recordtest.FilledBox(f, town, 0, 60)
	box.AcceptLoss()
	n.SealLog(box.Seal())
	n.SealParent(f.Office("O-0"), 0)
	n.SealParent(f.Manifest.Top, 0)
	bodies, top := crawl(t, resultsOf(n)), "/"+f.Manifest.Referenda[0].ID+"/TOP"
	bodies[top+".json"] = get(resultsOf(n), top+".json").Body.String()
	for _, form := range []string{"", ".record", ".json"} {
		wantText(t, bodies, top+form, "Officials went on after a loss of data in: "+f.Manifest.NameIn(town, 0))
	}
	wantText(t, bodies, top+".json", `"loss_at"`, `"beyond_doubt": false`, `"could_change": true`)
	bodies[top+".csv"] = get(resultsOf(n), top+".csv").Body.String()
	wantText(t, bodies, top+".csv", ",losses,", ",1,0,0\r\n")
}
