package audit_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/web"
	"referendum/internal/web/ech"
	"referendum/internal/web/ech/echtest"
	"referendum/internal/web/results"
	"referendum/record"
)

// wantEveryForm holds all forms of a story's result against the model, as the running offices give them and as their archive does.
func (s story) wantEveryForm(t *testing.T, v paperVote, archive string) {
	t.Helper()
	for name, source := range map[string]results.Source{"offices": results.Live(v.Client()), "archive": results.Archived(must.Get(audit.OpenArchive(archive)))} {
		want := func(form string, got, want any) {
			t.Helper()
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%+v: by the %s, %s is %v, want %v", s, name, form, got, want)
			}
		}
		reader, site := results.NewReader(source).Patient(), web.Results(source, must.Get(results.ReadTexts(nil)))
		for question := range s.forYes {
			r := must.Get(reader.Read(t.Context(), question, top, results.Full))
			s.wantTables(want, question, r)
			want("the ground of the district alone", must.Get(reader.Read(t.Context(), question, top, results.Alone)).Outcome.Ground, s.certified(question))
			path := "/" + r.Referendum.ID + "/TOP"
			forms := map[string]string{"the text": written(results.WriteText, r), "the NIST report": written(results.WriteNIST, r), "the page": page(site, path)}
			if s.certified(question) != record.WasWithdrawn {
				forms["the record"] = page(site, path+".record")
				for _, e := range s.extensions(question) {
					want("the reason of an extension in the record", strings.Contains(forms["the record"], e.Reason), true)
				}
			}
			for form, text := range forms {
				want("the outcome in "+form, strings.Contains(text, r.Outcome.Headline), true)
				want("the adoption in "+form, r.Group == nil || strings.Contains(text, r.Group.Headline), true)
				want("the split in "+form, strings.Contains(text, fmt.Sprintf("%d for “yes” and %d against", s.counts(question)[0], s.counts(question)[1])), true)
			}
		}
		delivery, file := must.Get(ech.New(v.Manifest, top, nil)), new(bytes.Buffer)
		must.Do(delivery.Write(file, 2, must.Get(delivery.Read(t.Context(), reader))))
		for question, vote := range echtest.Read(t, file.Bytes()) {
			var sum [3]int
			for _, c := range vote.Circles {
				sum = [3]int{sum[0] + c.Figures.Yes, sum[1] + c.Figures.No, sum[2] + c.Figures.Blank}
			}
			want("the sum of eCH-0252's circles", sum, s.counts(question))
		}
	}
}

// wantTables checks the forms that programs read.
func (s story) wantTables(want func(form string, got, want any), question int, r *results.Result) {
	var decoded results.Result
	must.Do(json.Unmarshal([]byte(written(results.WriteJSON, r)), &decoded))
	want("the ground in JSON", decoded.Outcome.Ground, s.certified(question))
	want("the total in JSON", decoded.Office.Total.Options, s.counts(question))
	want("the withdrawal in JSON", decoded.Office.Count.Withdrawn == 4, s.withdrawn)
	want("the failure in JSON", len(decoded.Gaps) == 1, s.failed)
	if decoded.Group != nil {
		want("the adoption in JSON", decoded.Group.Adopted, s.adopted())
	}
	var extensions []record.Extension
	for _, e := range decoded.Beneath[slices.IndexFunc(decoded.Beneath, func(a results.Area) bool { return a.ID == "B" })].Extensions {
		extensions = append(extensions, record.Extension{Closes: e.Closes.UTC(), Reason: e.Reason, Paper: e.Paper})
	}
	want("B's extensions in JSON", extensions, s.extensions(question))

	rows := must.Get(csv.NewReader(strings.NewReader(written(results.WriteCSV, r))).ReadAll())
	for option, row := range rows[1:4] {
		cell := func(column string) string { return row[slices.Index(rows[0], column)] }
		want("a row of the CSV", []string{cell("outcome"), cell("adopted"), cell("total_count")}, []any{s.certified(question), s.adopted(), s.counts(question)[option]})
		want("the newcomers in the CSV", cell("newcomers"), s.newcomers)
		// Under manifest 5 no seal tells who has since taken paper, and only a certificate does.
		if s.version > federation.LodgingVersion {
			want("the dropped ballots in the CSV", cell("dropped"), s.dropped())
		}
		if s.version > federation.LodgingVersion || decoded.Outcome.Certified {
			want("those not served in the CSV", cell("not_served"), s.dropped())
		}
	}

	var report struct {
		Election []struct {
			Contest []struct {
				ContestSelection []struct{ VoteCounts []struct{ Count uint64 } }
			}
		}
	}
	must.Do(json.Unmarshal([]byte(written(results.WriteNIST, r)), &report))
	for option, selection := range report.Election[0].Contest[0].ContestSelection {
		want("a total in the NIST report", selection.VoteCounts[0].Count, s.counts(question)[option])
	}
}

func written(write func(io.Writer, ...*results.Result) error, r *results.Result) string {
	var text strings.Builder
	must.Do(write(&text, r))
	return text.String()
}

var markup = regexp.MustCompile(`<[^>]*>`)

func page(site http.Handler, path string) string {
	w := httptest.NewRecorder()
	site.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return html.UnescapeString(markup.ReplaceAllString(w.Body.String(), ""))
}
