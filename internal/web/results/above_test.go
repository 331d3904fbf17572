package results_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// sealedLate serves O-0-0 with a seal that came after it was recorded as failed.
func sealedLate(t *testing.T) (*publictest.Network, int) {
	n := start(t, "O-0-0", "")
	late := n.Office("O-0-0")
	n.Offices[late].Change(func() { n.Offices[late].Referenda[0].Seal = recordtest.Sealed(n.Federation, 0, late, 30, 20, 0).Seal })
	return n, late
}

func TestAnArchiveOfAPartShowsTheFailureAboveIt(t *testing.T) {
	n, late := sealedLate(t)
	dir := t.TempDir()
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{Offices: func(office int) bool { return office == late }}))
	r := must.Get(results.NewReader(results.Archived(must.Get(audit.OpenArchive(dir)))).Read(t.Context(), 0, late, results.Full))
	if wantStates(t, r, "O-0-0 excluded[30 20 0]"); len(r.Record().Failed) != 1 {
		t.Errorf("the record has %+v", r.Record())
	}
}

func TestARecordIsIncompleteWhileAnOfficeAboveMayHideAFailure(t *testing.T) {
	n := start(t, "", "")
	n.StopOffice(n.Office("O-0"))
	if unread := read(t, n, "O-0-0", results.Full).Record().Unread; unread != nil {
		t.Errorf("the seal of O-0 is at its parent, yet %+v is unread", unread)
	}
	n.StopOffice(n.Office("TOP"))
	if unread := read(t, n, "O-0-0", results.Full).Record().Unread; len(unread) != 2 {
		t.Errorf("unread are %+v", unread)
	}
}

// A longLog is a sealed town whose orders take a minute to read.
type longLog struct {
	town
	seal *record.SignedSeal
}

func (o *longLog) Seal(_ context.Context, office, _ int) (*record.SignedSeal, error) {
	if office != o.seal.Office {
		return nil, api.ErrNotSealed
	}
	return o.seal, nil
}

func (*longLog) Extensions(ctx context.Context, _ *record.Seal) ([]record.Extension, error) {
	select {
	case <-time.After(time.Minute):
		return []record.Extension{{Reason: "A court"}}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestARecordWaitsForALongLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spec := federationtest.Tree(100, 1)
		spec.Referenda = []federation.DraftReferendum{{ID: "rail"}}
		f := federationtest.New(spec)
		o := &longLog{town{m: f.Manifest}, recordtest.Sealed(f, 0, 1, 30, 20, 0).Seal}
		o.seal.Closed = f.Manifest.Referenda[0].Closes.Add(time.Hour)
		if lists := must.Get(results.NewReader(o).Read(t.Context(), 0, 1, results.Full)).Record(); lists.Unread != nil || len(lists.Extended) != 1 {
			t.Errorf("the record has %+v", lists)
		}
		time.Sleep(time.Hour) // so that nothing is watched any more
	})
}

func TestAnExtensionOfAWholeDistrictIsShownThere(t *testing.T) {
	for _, left := range []time.Duration{time.Minute, -time.Minute} {
		n := closingIn(t, left)
		top := n.Offices[n.Office("TOP")]
		top.Change(func() {
			top.Standing = []api.ReferendumStatus{{ID: "rail", Phase: api.Open, Closes: time.Now().Add(time.Hour)}}
		})
		wantWords(t, read(t, n, "TOP", results.Children), "Voting is open", "It was extended here", `"voting": "open"`)
	}
}

func TestADeclarationThatLostToTheSealIsNotBelieved(t *testing.T) {
	n, dir := start(t, "", ""), t.TempDir()
	town, parent := n.Office("O-0-0"), n.Office("O-0")
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{Offices: func(office int) bool { return office == parent }}))
	forged := api.EncodeFillings([]record.Filling{recordtest.Failed(n.Federation, 0, town, "Too late"), n.Offices[parent].Referenda[0].Fillings[1]})
	must.Do(os.WriteFile(filepath.Join(dir, "offices", "O-0", "referenda", "rail", "slots"), forged, 0o600))
	if r := must.Get(results.NewReader(results.Archived(must.Get(audit.OpenArchive(dir)))).Read(t.Context(), 0, town, results.Alone)); r.Failure != nil {
		t.Errorf("the archive shows the failure %+v", r.Failure)
	}
	n.Wrap(federation.ReplicaID{Office: parent}, func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { must.Get(w.Write(forged)) })
	})
	for range 10 {
		wantStates(t, read(t, n, "O-0-0", results.Alone), "O-0-0 sealed[30 20 0]")
	}
}

// A farOff is a sealed town at the end of a line on which an answer takes 4.5 s.
type farOff struct{ longLog }

func (o *farOff) Seal(ctx context.Context, office, referendum int) (*record.SignedSeal, error) {
	if err := pause.For(ctx, 4500*time.Millisecond); err != nil {
		return nil, api.ErrUnreachable
	}
	return o.longLog.Seal(ctx, office, referendum)
}

func TestAPatientReaderGetsACountOverASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := federationtest.New(federationtest.Tree(100, 1))
		o := &farOff{longLog{town{m: f.Manifest}, recordtest.Sealed(f, 0, 1, 30, 20, 0).Seal}}
		wantStates(t, must.Get(results.NewReader(o).Patient().Read(t.Context(), 0, 1, results.Alone)), "O-0 sealed[30 20 0]")
		time.Sleep(time.Hour) // so that nothing is watched any more
	})
}

func TestAnOfficeHasOneStateInItsOwnResultAndInItsParents(t *testing.T) {
	n, _ := sealedLate(t)
	silent := closingIn(t, -time.Minute)
	silent.StopOffice(silent.Office("O-0-1"))
	for id, n := range map[string]*publictest.Network{"O-0-0": n, "O-0-1": silent} {
		for _, listed := range read(t, n, "O-0", results.Children).Beneath {
			if own := read(t, n, id, results.Alone).Office; listed.ID == id && listed.State != own.State {
				t.Errorf("%s is %s in its own result, and %s in its parent's", id, own.State, listed.State)
			}
		}
	}
}

func TestALateSealIsInNoFigureOfTheOfficeAbove(t *testing.T) {
	n, _ := sealedLate(t)
	r := read(t, n, "O-0", results.Full)
	if lists := r.Record(); len(lists.Failed) != 1 || lists.Failed[0].Reason == "" || lists.Children[0].Count != nil || lists.Unread != nil {
		t.Errorf("the record has %+v", lists)
	}
	var report strings.Builder
	must.Do(results.WriteNIST(&report, r))
	if counts := regexp.MustCompile(`"GpUnitId": ?"[^"]*O-0-[01]"`).FindAllString(report.String(), -1); len(counts) == 0 || strings.Contains(strings.Join(counts, ""), "O-0-0") {
		t.Errorf("the report counts %q", counts)
	}
}

func (*longLog) Notices(context.Context, int) map[int]results.Notices { return nil }
