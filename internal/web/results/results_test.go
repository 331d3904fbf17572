package results_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// start serves TOP over O-0 and O-1, each over two offices of 100 voters that
// count 30, 20 and 0, but for those that are failed or late.
func start(t *testing.T, failed, late string) *publictest.Network {
	spec := federationtest.Tree(100, 2, 2)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "park", District: "O-1"}}
	spec.Referenda[0].Opens, spec.Referenda[0].Closes = time.Unix(1.7e9, 0), time.Unix(1.7e9, 0).Add(time.Hour)
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(0, func(office int) record.Filling {
		switch o := &f.Manifest.Offices[office]; {
		case o.ID == failed:
			return recordtest.Failed(f, 0, office, "=flooded")
		case o.ID != late && o.Municipal():
			return recordtest.Sealed(f, 0, office, 30, 20, 0)
		}
		return record.Filling{}
	})
	return n
}

func read(t *testing.T, n *publictest.Network, office string, depth results.Depth) *results.Result {
	t.Helper()
	r, err := results.NewReader(results.Live(n.Client())).Read(t.Context(), 0, n.Office(office), depth)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func wantStates(t *testing.T, r *results.Result, want string) {
	t.Helper()
	var got []string
	for _, a := range slices.Concat([]results.Area{r.Office}, r.Beneath) {
		if got = append(got, a.ID+" "+string(a.State)); a.Count != nil {
			got[len(got)-1] += fmt.Sprint(a.Count.Options)
		}
	}
	if strings.Join(got, ", ") != want {
		t.Errorf("got  %s\nwant %s", strings.Join(got, ", "), want)
	}
}

func TestATotalShowsItsGapsAndWhetherTheyMatter(t *testing.T) {
	r := read(t, start(t, "O-0-0", ""), "TOP", results.Descendants)
	wantStates(t, r, "TOP sealed[90 60 0], O-0 sealed[30 20 0], O-0-0 failed, O-0-1 sealed[30 20 0], "+
		"O-1 sealed[60 40 0], O-1-0 sealed[30 20 0], O-1-1 sealed[30 20 0]")
	if !*r.Outcome.Passed || !r.Outcome.CouldChange || !strings.Contains(r.Outcome.Caveat, "100 eligible voters") ||
		len(r.Gaps) != 1 || r.Beneath[0].Count.Missing != 100 || r.Beneath[1].Reason != "=flooded" {
		t.Errorf("%+v, with the gaps %v and beneath %+v", r.Outcome, r.Gaps, r.Beneath)
	}
}

func TestWhatIsNotSealedHasNoCountInAnyFormat(t *testing.T) {
	r := read(t, start(t, "", "O-0-0"), "TOP", results.Children)
	wantStates(t, r, "TOP not_sealed, O-0 not_sealed, O-1 sealed[60 40 0]")
	var text, asJSON, asCSV bytes.Buffer
	if err := errors.Join(results.WriteText(&text, r), results.WriteJSON(&asJSON, r), results.WriteCSV(&asCSV, r)); err != nil {
		t.Fatal(err)
	}
	if strings.Count(text.String(), "No count yet") != 2 || strings.Contains(text.String(), "Turnout") {
		t.Errorf("as text:\n%s", &text)
	}
	var back results.Result
	if err := json.Unmarshal(asJSON.Bytes(), &back); err != nil || back.Office.Count != nil || back.Outcome != nil {
		t.Errorf("as JSON: %v\n%s", err, &asJSON)
	}
	if !strings.Contains(asCSV.String(), "\nrail,TOP,Office TOP,,not_sealed,400,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,\r\n") {
		t.Errorf("as CSV:\n%s", &asCSV)
	}
}

func TestSealsUnderAFailedOfficeAreMarkedAsNotCounted(t *testing.T) {
	n := start(t, "O-0", "O-0-1")
	wantStates(t, read(t, n, "O-0", results.Children), "O-0 failed, O-0-0 excluded[30 20 0], O-0-1 not_sealed")
	if r := read(t, n, "O-0-0", results.Children); r.Office.State != results.Excluded || r.Failure.ID != "O-0" {
		t.Errorf("%+v", r)
	}
}

func TestASilentOfficeIsReadFromItsParentAndItsChildren(t *testing.T) {
	n := start(t, "", "O-0-0")
	n.StopOffice(n.Office("O-0"))
	n.StopOffice(n.Office("O-1"))
	wantStates(t, read(t, n, "O-1", results.Children), "O-1 sealed[60 40 0], O-1-0 sealed[30 20 0], O-1-1 sealed[30 20 0]")
	wantStates(t, read(t, n, "O-0", results.Children), "O-0 unknown, O-0-0 not_sealed, O-0-1 sealed[30 20 0]")
}

func TestASealWithoutAMajorityIsNeverShown(t *testing.T) {
	n := start(t, "", "")
	top := n.Offices[n.Office("TOP")]
	top.Lock()
	statement := &top.Referenda[0].Seal.Statement
	statement.Signatures = statement.Signatures[:1]
	top.Unlock()
	if r := read(t, n, "TOP", results.Alone); r.Office.State != results.Unknown || r.Office.Count != nil {
		t.Errorf("%+v", r.Office)
	}
}

func TestCSVHasNoFormulaAndAddsUp(t *testing.T) {
	var out bytes.Buffer
	if err := results.WriteCSV(&out, read(t, start(t, "O-0-0", ""), "O-0", results.Children)); err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(&out).ReadAll()
	if err != nil || len(rows) != 8 || rows[4][6] != "'=flooded" || !slices.Equal(rows[1][7:12], []string{"yes", "30", "50", "50", "100"}) {
		t.Errorf("%q, %v", rows, err)
	}
}

func TestManyReadersCostAReplicaOneRequest(t *testing.T) {
	n := start(t, "", "")
	var requests, forPaper, forOfficials atomic.Int32
	for i := range 3 {
		n.Wrap(federation.ReplicaID{Office: n.Office("TOP"), Replica: i}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case strings.HasSuffix(r.URL.Path, "/paper"):
					forPaper.Add(1)
				case strings.HasSuffix(r.URL.Path, "/officials"):
					forOfficials.Add(1)
				default:
					requests.Add(1)
				}
				next.ServeHTTP(w, r)
			})
		})
	}
	reader := results.NewReader(results.Live(n.Client()))
	var readers sync.WaitGroup
	for range 50 {
		readers.Go(func() {
			if all, err := reader.ReadEach(t.Context(), []int{0}, results.District, results.Children); err != nil || all[0].Seal == nil {
				t.Errorf("no seal: %v", err)
			}
		})
	}
	if readers.Wait(); requests.Load() > 3 || forPaper.Load() > 3 || forOfficials.Load() > 3 {
		t.Errorf("%d requests, %d for the paper total, and %d for the officials", requests.Load(), forPaper.Load(), forOfficials.Load())
	}
	if _, err := reader.Read(t.Context(), 1, n.Office("O-0"), results.Alone); !errors.Is(err, results.ErrNoPart) {
		t.Errorf("outside the district: %v", err)
	}
}
