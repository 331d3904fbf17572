package results_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// Of 260 on the rolls, only the 60 citizens abroad vote, and M1 has none of those.
func TestEveryFormGoesByTheQuestionsOwnElectorate(t *testing.T) {
	t.Parallel()
	spec := federationtest.WithClasses(100, 60, 0, 100)
	spec.Referenda = []federation.DraftReferendum{{
		ID: "consulates", Franchise: federation.Franchise{Classes: []int{federationtest.Abroad}}, Opens: time.Unix(1.7e9, 0), Closes: time.Unix(1.71e9, 0),
		Rule: federation.Rule{Majority: federation.MoreThanHalf, Quorum: federation.MoreThanHalf},
	}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		return []record.Filling{recordtest.Sealed(f, 0, 0, 21, 10, 0), recordtest.Sealed(f, 0, 1, 0, 0, 0), {}}[office]
	})
	r := read(t, n, "TOP", results.Descendants)
	wantWritten(t, results.WriteText, r, "Passed", "51.7%", "31 ballots from 60")
	wantWritten(t, results.WriteCSV, r, "M0,TOP,sealed,60,", "M1,TOP,sealed,0,")
	wantWritten(t, results.WriteJSON, r, `"id": "abroad"`, "Entitled to vote: Citizens abroad.")
	wantWritten(t, func(w io.Writer, all ...*results.Result) error {
		return web.WriteRecords(w, f.Manifest, must.Get(results.ReadTexts(nil)), "en", all...)
	}, r, "Entitled to vote: Citizens abroad.", "51.7%")
	wantWritten(t, results.WriteText, read(t, n, "M1", results.Alone), "0 ballots from 0")
	report := wantWritten(t, results.WriteNIST, r, `"ElectionDistrictId":"electorate.consulates"`, `"VotersRegistered":60`)
	if strings.Count(report.String(), "VotersRegistered") != 1 {
		t.Errorf("a unit has voters who may not vote:\n%s", report)
	}
	must.Do(must.Get(jsonschema.NewCompiler().Compile("testdata/NIST_V2_election_results_reporting.json")).Validate(must.Get(jsonschema.UnmarshalJSON(report))))
}
