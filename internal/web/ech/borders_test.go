package ech_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web"
	"referendum/internal/web/ech"
	"referendum/internal/web/ech/echtest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

func TestNoCircleIsFullyCountedWhosePaperHasCrossedTheBorder(t *testing.T) {
	t.Parallel()
	spec := federationtest.Tree(100, 2, 1)
	spec.Offices[1].Number, spec.Offices[2].Number = "18", "4"
	spec.Referenda = []federation.DraftReferendum{{ID: "federal", Language: "de"}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	n.RollUp(federal, func(office int) record.Filling {
		if !f.Manifest.Offices[office].Municipal() {
			return record.Filling{}
		}
		return rt.Sealed(f, federal, office, 30, 20, 1)
	})
	guest := rt.Uncounted(f, "O-1-0", 3, "O-0-0")
	n.File(rt.Returned(f, guest))
	n.File(rt.Returned(f, rt.Hosting(rt.PaperCount(f, "O-0-0", 10, 30, 0), guest)))
	for canton, name := range map[string]string{"O-0": "Office O-0-0 + Office O-1-0", "O-1": "Office O-1-0"} {
		delivery := deliver(t, n, canton, 2)
		if echtest.Read(t, delivery)[0].Circles[0].Name != name || !bytes.Contains(delivery, []byte("isFullyCounted>false")) || bytes.Contains(delivery, []byte("voterTurnout")) {
			t.Errorf("%s delivers\n%s", canton, delivery)
		}
	}
}

func TestADeadlineJustBeforeMidnightKeepsItsPollingDay(t *testing.T) {
	t.Parallel()
	m := federationtest.New(cantonSpec()).Manifest
	m.Referenda[0].Closes = time.Date(2025, 2, 9, 23, 59, 59, 0, m.Local(m.Referenda[0].Closes).Location()).Add(m.Mixing.LastCall)
	if day := results.PollingDay(m, 0); day != "2025-02-09" {
		t.Errorf("the polling day is %s", day)
	}
}

func TestEachPollingDayHasItsOwnDelivery(t *testing.T) {
	t.Parallel()
	spec := cantonSpec()
	spec.Referenda[local].PaperCloses = spec.Referenda[local].Closes.Add(12 * time.Hour)
	n, dir := publictest.Start(t, federationtest.New(spec)), t.TempDir()
	if _, err := ech.New(n.Manifest, n.Manifest.Top, nil); err == nil || !strings.Contains(err.Error(), "name the questions of one day") {
		t.Errorf("a delivery of both days: %v", err)
	}
	must.Do(web.NewFolder(dir, results.Live(n.Client()), must.Get(results.ReadTexts(nil))).Renew(t.Context()))
	for day, id := range map[string]string{"2025-02-09": "federal", "2025-02-10": "local"} {
		delivery := must.Get(os.ReadFile(filepath.Join(dir, "TOP."+day+".ech-0252.xml")))
		if votes := echtest.Read(t, delivery); len(votes) != 1 || votes[0].ID != id || bytes.Count(delivery, []byte(">"+day+"<")) != 2 {
			t.Errorf("%s has\n%s", day, delivery)
		}
	}
	if report := must.Get(os.ReadFile(filepath.Join(dir, "all.nist.json"))); !bytes.Contains(report, []byte(`"EndDate":"2025-02-10"`)) {
		t.Error("the NIST report ends before the paper polls do")
	}
}
