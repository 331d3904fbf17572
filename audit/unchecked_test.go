package audit_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
)

var onlyTown = audit.Options{Referenda: []int{federal}, Offices: func(office int) bool { return office == town }}

func TestAPartFailsIfASealAboveItIsAltered(t *testing.T) {
	n := finishedVote(t)
	for _, above := range []string{"P", "TOP"} {
		dir := t.TempDir()
		wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, onlyTown)))
		path := filepath.Join(dir, "offices", above, "referenda", "federal", "seal")
		must.Do(os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("sealed "), []byte("sealeD "), 1), 0o600))
		wantFindings(t, must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), onlyTown)), "altered: office "+above)
	}
	n.StopOffice(province)
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), t.TempDir(), onlyTown)), "unreachable: office P")
}

func TestAPartIsComparedWithItsSlotWhileItsParentWaits(t *testing.T) {
	n := finishedVote(t)
	parent := n.Offices[province]
	slot, _ := n.Manifest.Offices[province].Slot(town)
	for _, c := range []struct {
		filling  record.Filling
		findings []string
	}{
		{parent.Referenda[federal].Fillings[slot], nil},
		{record.Filling{}, []string{"not sealed: office P"}},
		{recordtest.Sealed(n.Federation, federal, town, 1, 2, 0), []string{"invalid: office TOWN*two different seals"}},
	} {
		parent.Change(func() { parent.Referenda[federal].Seal, parent.Referenda[federal].Fillings[slot] = nil, c.filling })
		wantFindings(t, must.Get(audit.Run(t.Context(), n.Client(), onlyTown)), c.findings...)
	}
}

func TestADamagedFileThatCannotBeFetchedAgainIsAFinding(t *testing.T) {
	n := finishedVote(t, townRuns()...)
	holder := n.Manifest.Holders(town)[0]
	options := audit.Options{Referenda: []int{local}}
	n.Offices[holder].Change(func() {
		n.Offices[holder].Records = []*record.Closing{n.Offices[town].Referenda[local].Opening.Closing}
	})
	dir := t.TempDir()
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, options)))
	must.Do(os.Truncate(filepath.Join(dir, "offices", n.Manifest.Offices[holder].ID, "held", "TOWN", "local"), 0))
	n.StopOffice(holder)
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, options)), "altered")
}

func TestADownloadThatWasKilledAtItsStartResumes(t *testing.T) {
	n, dir := finishedVote(t), t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, "format"), []byte("referendum archive 1\n"), 0o600))
	must.Do(os.WriteFile(filepath.Join(dir, "manifest.unfinished-X"), nil, 0o600))
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})))
}

func TestAStaleReplicaHidesNoLateSeal(t *testing.T) {
	n := finishedVote(t)
	stale := api.SignConflicts(n.Signer(top, 0), federal, nil)
	n.Wrap(federation.ReplicaID{Office: top}, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, api.ConflictsName) {
				must.Get(w.Write(stale))
			} else {
				next.ServeHTTP(w, r)
			}
		})
	})
	client := n.Client()
	for range 12 {
		report := must.Get(audit.Run(t.Context(), client, audit.Options{Offices: func(office int) bool { return office == top }}))
		if !slices.ContainsFunc(report.Notes, func(note string) bool { return strings.Contains(note, "after it was recorded as failed") }) {
			t.Fatalf("the notes are %q", report.Notes)
		}
	}
}

func TestTheOneReplicaWithAProofIsAskedAgainIfItIsBusy(t *testing.T) {
	n := finishedVote(t)
	statement := federation.Statement{Office: town, Body: (&record.Bundle{Run: shuffle.RunID{9}, Lanes: n.Manifest.Offices[town].LanesOf(local)}).Body()}
	for i := range 2 {
		statement.Signatures = append(statement.Signatures, n.Signer(town, i).Statement(record.PurposeReceipt, statement.Body).Signatures...)
	}
	var asked atomic.Int32
	n.Wrap(federation.ReplicaID{Office: town}, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasSuffix(r.URL.Path, "local/"+api.SignedName):
				next.ServeHTTP(w, r)
			case asked.Add(1) == 1:
				w.WriteHeader(http.StatusTooManyRequests)
			default:
				must.Get(w.Write(api.SignSigned(n.Signer(town, 0), local, []federation.Statement{statement})))
			}
		})
	})
	patient := remote.NewClient(n.Manifest, remote.ClientConfig{Dial: n.Dial, Patience: time.Minute})
	defer patient.Close()
	wantFindings(t, recount(t, patient), "invalid: office TOWN, referendum local: gave receipts")
}
