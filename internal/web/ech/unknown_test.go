package ech_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

func TestNoDeliveryPassesForWholeWhileItsReturnsAreUnread(t *testing.T) {
	t.Parallel()
	const file = "TOP.ech-0252.xml"
	n, dir, languages := countedCanton(t), t.TempDir(), must.Get(results.ReadTexts(nil))
	site, folder := web.Results(results.Live(n.Client()), languages), web.NewFolder(dir, results.Live(n.Client()), languages)
	offered := func() (status int, written bool) {
		answer := httptest.NewRecorder()
		site.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/"+file, nil))
		must.Do(folder.Renew(t.Context()))
		_, err := os.Stat(filepath.Join(dir, file+".gz"))
		return answer.Code, !errors.Is(err, fs.ErrNotExist)
	}
	if status, written := offered(); status != http.StatusOK || !written {
		t.Fatalf("a sound delivery has the status %d, and is written: %v", status, written)
	}
	n.StopOffice(n.Manifest.Top)
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		status, written := offered()
		if status == http.StatusServiceUnavailable && !written {
			break
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("without its district, the delivery has the status %d, and is written: %v", status, written)
		}
	}
	if delivery := deliver(t, n, "TOP", 2); bytes.Contains(delivery, []byte("isFullyCounted>true")) {
		t.Errorf("a circle is fully counted in\n%s", delivery)
	}
}

func TestACircleWhoseVoteWasWithdrawnHasNoFigures(t *testing.T) {
	t.Parallel()
	const towns = 6
	f := federationtest.New(cantonSpec())
	for _, withdrawn := range []int{1, towns} {
		n := publictest.Start(t, f)
		for town := range towns {
			box := record.NewBox(f.Manifest, town, federal)
			if town < withdrawn {
				box.Order(rt.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, town, record.Withdrawal{Reason: "A misprint"}))))
			}
			box.Close(f.Manifest.Referenda[federal].Closes, town >= withdrawn)
			n.SealLog(box.Seal())
		}
		for _, sealAbove := range []func(){func() {}, func() { n.SealParent(f.Manifest.Top, federal) }} {
			sealAbove()
			if got := bytes.Count(deliver(t, n, "TOP", 2), []byte("<resultData")); got != towns-withdrawn {
				t.Errorf("with %d towns withdrawn, %d circles have figures", withdrawn, got)
			}
		}
		r := must.Get(results.NewReader(results.Live(n.Client())).Patient().Read(t.Context(), federal, f.Manifest.Top, results.Children))
		if note := r.Note(r.Beneath[0]); !strings.Contains(note, "withdrawn") {
			t.Errorf("the row of a withdrawn town says %q", note)
		}
	}
}

func TestALostTownsOwnQuestionHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	const town = 0
	f := federationtest.New(cantonSpec())
	for failed, want := range map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable} {
		n := publictest.Start(t, f)
		n.RollUp(federal, func(office int) record.Filling {
			switch {
			case office == f.Manifest.Top:
				return record.Filling{}
			case office == town && failed:
				return rt.Failed(f, federal, office, "flooded")
			}
			return rt.Sealed(f, federal, office, 30, 20, 1)
		})
		n.StopOffice(town)
		dir := t.TempDir()
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		for _, source := range []results.Source{results.Live(n.Client()), results.Archived(must.Get(audit.OpenArchive(dir)))} {
			answer := httptest.NewRecorder()
			web.Results(source, must.Get(results.ReadTexts(nil))).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/TOP.ech-0252.xml", nil))
			if answer.Code != want {
				t.Errorf("the town is recorded as failed: %v; the status from %T is %d: %.200s", failed, source, answer.Code, answer.Body)
			}
		}
	}
}

// lapsing is a source that can lose all offices but the top.
type lapsing struct {
	results.Source
	silent atomic.Bool
}

func (l *lapsing) Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error) {
	if l.silent.Load() && office != l.Manifest().Top {
		return nil, api.ErrUnreachable
	}
	return l.Source.Fillings(ctx, office, referendum)
}

func (l *lapsing) Seal(ctx context.Context, office, referendum int) (*record.SignedSeal, error) {
	if l.silent.Load() && office != l.Manifest().Top {
		return nil, api.ErrUnreachable
	}
	return l.Source.Seal(ctx, office, referendum)
}

func TestADeliveryComesBackBesideASettledPage(t *testing.T) {
	t.Parallel()
	spec := federationtest.Tree(100, 1, 1, 2)
	spec.Offices[0].Number, spec.Referenda = "18", cantonSpec().Referenda[:1]
	spec.Referenda[0].Classes = nil
	f := federationtest.New(spec)
	n, dir := publictest.Start(t, f), t.TempDir()
	n.RollUp(federal, func(office int) record.Filling {
		if !f.Manifest.Offices[office].Municipal() {
			return record.Filling{}
		}
		return rt.Sealed(f, federal, office, 30, 20, 1)
	})
	source := &lapsing{Source: results.Live(n.Client())}
	folder := web.NewFolder(dir, source, must.Get(results.ReadTexts(nil)))
	for _, silent := range []bool{true, true, false} {
		source.silent.Store(silent)
		time.Sleep(1100 * time.Millisecond) // for which an office's answer is reused
		must.Do(folder.Renew(t.Context()))
		if _, err := os.Stat(filepath.Join(dir, "TOP.ech-0252.xml")); (err != nil) != silent {
			t.Errorf("offices are silent: %v; the delivery: %v", silent, err)
		}
	}
}
