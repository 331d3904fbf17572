package results_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/base/must"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

func wantWritten(t *testing.T, write func(io.Writer, ...*results.Result) error, r *results.Result, parts ...string) *bytes.Buffer {
	t.Helper()
	var out bytes.Buffer
	must.Do(write(&out, r))
	for _, part := range parts {
		if !strings.Contains(out.String(), part) {
			t.Errorf("%q is not in\n%s", part, &out)
		}
	}
	return &out
}

// Online it is 90 to 60, without the failed O-0-0.
func TestPaperStandsBesideTheSealsInEveryForm(t *testing.T) {
	t.Parallel()
	n := start(t, "O-0-0", "")
	f, top := n.Federation, n.Offices[0].Referenda[0]
	guest := rt.Uncounted(f, "O-1-1", 3, "O-1-0")
	host := rt.Hosting(rt.PaperCount(f, "O-1-0", 10, 30, 0), guest)
	n.File(rt.Returned(f, guest))
	n.File(rt.Returned(f, rt.Via(rt.PaperCount(f, "O-0-0", 30, 65, 5), n.Office("O-0"))))
	wantWritten(t, results.WriteText, read(t, n, "TOP", results.Alone), "Without a return that counts: Office O-1-1")
	n.File(rt.Returned(f, host))
	postNotices(n, time.Now(), map[string]int{"O-0-1": 0, "O-1-0": 0, "O-1-1": 0})
	r := read(t, n, "TOP", results.Descendants)
	wantStates(t, read(t, n, "TOP", results.Alone), "TOP sealed[90 60 0]")
	if o := r.Outcome; o.Binding || o.Certified || *o.Passed || o.CouldChange {
		t.Errorf("the outcome is %+v", o)
	}
	wantWritten(t, results.WriteText, r, "Rejected (provisional). 130 for “yes” and 155 against", "290 ballots from 400", "Counted with Office O-1-0")
	if len(r.Returns.Unreturned) > 0 {
		t.Errorf("%v is awaited, although nobody there is registered for paper", r.Returns.Unreturned)
	}
	if text := wantWritten(t, results.WriteText, r).String(); strings.Contains(text, "On paper: 0.") {
		t.Errorf("the seal's number contradicts the returns in\n%s", text)
	}
	wantWritten(t, results.WriteCSV, r, ",40,130,290,140,5,0,0,0,false,,,0,0,0,0,0,0,false,0,,0,0,0\r\n", "failed,100,'=flooded,no,,,,,,,,,,,,,65,65,100,100,")
	wantWritten(t, results.WriteText, read(t, n, "O-0-0", results.Alone), "Received: 100")

	n.File(rt.Certified(f, must.Get(top.Book.Certify(top.Seal, ""))))
	n.File(rt.Returned(f, rt.Revised(rt.Hosting(rt.PaperCount(f, "O-1-0", 30, 10, 0), guest), 2)))
	r = read(t, n, "TOP", results.Descendants)
	wantWritten(t, results.WriteJSON, r, `"headline": "Rejected (certified)"`, `"binding": true`, `"certified": true`, `"after_certificate": 1`)
	wantWritten(t, results.WriteText, r, "It came after the certificate")
	wantWritten(t, results.WriteJSON, read(t, n, "O-0-1", results.Alone), `"after_certificate": 0`)
	wantWritten(t, results.WriteText, read(t, n, "O-1-0", results.Alone), "40 for “yes” and 50 against", "With the ballots of Office O-1-1")
	report := wantWritten(t, results.WriteNIST, r, `"Status":"certified"`, `"Count":130,"GpUnitId":"office.TOP","Type":"total"`, `"Count":30,"GpUnitId":"office.O-0-0","OtherType":"paper"`)
	must.Do(must.Get(jsonschema.NewCompiler().Compile("testdata/NIST_V2_election_results_reporting.json")).Validate(must.Get(jsonschema.UnmarshalJSON(report))))

	n.StopOffice(0)
	r = read(t, n, "O-1-0", results.Alone)
	wantWritten(t, results.WriteText, r, "cannot be read. So far, there are 60 for", "cannot be read just now")
	wantWritten(t, results.WriteJSON, r, `"unread": true`, `"unreturned": null`)
	if r.UnreadAbove = nil; r.Record().Unread == nil {
		t.Error("a record can be signed without the returns")
	}
}

// withoutKeepers is a source whose offices cannot say which of their returns are the latest.
type withoutKeepers struct {
	results.Source
	client *remote.Client
}

func (w withoutKeepers) BookSoFar(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error) {
	return w.client.BookSoFar(ctx, office, referendum, earlier)
}

func (withoutKeepers) Book(context.Context, int, int, *record.Book) (*record.Book, error) {
	return nil, api.ErrNotReady
}

func TestADistrictWithoutKeepersShowsItsPaperAsPerhapsOld(t *testing.T) {
	t.Parallel()
	n := start(t, "O-0-0", "")
	n.File(rt.Returned(n.Federation, rt.PaperCount(n.Federation, "O-1-0", 10, 30, 0)))
	r := must.Get(results.NewReader(withoutKeepers{results.Live(n.Client()), n.Client()}).Patient().Read(t.Context(), 0, n.Office("TOP"), results.Alone))
	wantWritten(t, results.WriteText, r, "Received: 40", "There may be more of them")
}

func TestTheRowsBeneathAFailureAddUp(t *testing.T) {
	t.Parallel()
	n := start(t, "O-1", "")
	n.File(rt.Returned(n.Federation, rt.Via(rt.PaperCount(n.Federation, "O-1-0", 10, 30, 0), n.Office("TOP"))))
	shown := map[string]uint64{}
	for _, a := range read(t, n, "TOP", results.Descendants).Beneath {
		shown[a.ID] = a.Shown().Ballots
	}
	if shown["O-1"] != 40 || shown["O-1-0"] != 40 || shown["O-1-1"] != 0 {
		t.Errorf("the rows have %v", shown)
	}
}

// silentDistrict is a source whose top office takes a request for its book, and does not answer.
type silentDistrict struct {
	results.Source
	until <-chan struct{}
}

func (s silentDistrict) Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error) {
	if office == s.Manifest().Top {
		<-s.until
		return nil, api.ErrUnreachable
	}
	return s.Source.Book(ctx, office, referendum, earlier)
}

func TestASilentDistrictLeavesTimeForAnOfficesOwnBook(t *testing.T) {
	t.Parallel()
	n := start(t, "", "")
	n.File(rt.Returned(n.Federation, rt.PaperCount(n.Federation, "O-1-0", 10, 30, 0)))
	r := must.Get(results.NewReader(silentDistrict{results.Live(n.Client()), t.Context().Done()}).Read(t.Context(), 0, n.Office("O-1"), results.Alone))
	wantWritten(t, results.WriteText, r, "Received: 40", "There may be more of them")
}

func TestAFailedProvincesOwnListHasOnlyPaper(t *testing.T) {
	t.Parallel()
	for _, a := range read(t, start(t, "O-0", ""), "O-0", results.Children).Beneath {
		if a.Count == nil || a.Shown().Ballots != 0 {
			t.Errorf("%s has sealed %v, and shows %v", a.ID, a.Count, a.Shown())
		}
	}
}

func TestNoReportIsCompleteWhileTheOutcomeAwaitsPaper(t *testing.T) {
	t.Parallel()
	n := start(t, "", "")
	n.File(rt.Returned(n.Federation, rt.PaperCount(n.Federation, "O-0-0", 0, 40, 0)))
	n.File(rt.Returned(n.Federation, rt.Uncounted(n.Federation, "O-1-1", 3, "")))
	r := read(t, n, "TOP", results.Descendants)
	wantWords(t, r, "awaits_paper")
	wantWritten(t, results.WriteNIST, r, "in-process")
}
