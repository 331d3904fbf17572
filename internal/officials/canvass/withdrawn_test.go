package canvass_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// Release 0.11.0 has recorded M1 as failed and has sealed the total, which does not say that M1 had withdrawn the vote.
func TestAWithdrawalThatOnlyTheDistrictsLogHasKeepsATownsPaperOut(t *testing.T) {
	t.Parallel()
	const count, none = viaHeader + "M1,40,40,30,10,0,TOP,It is off\n", viaHeader + "M1,40,0,0,0,0,TOP,It was withdrawn\n"
	spec := federationtest.Flat(100, 100)
	spec.Version = federation.LineageVersion
	f := federationtest.New(spec)
	o := newOffices(f.Manifest, f.Officials[f.Manifest.Top], nil)
	o.sealed = maps.Collect(slices.All(recordtest.RollUp(f, 0, func(office int) record.Filling {
		return map[int]record.Filling{0: recordtest.Sealed(f, 0, 0, 30, 20, 0), 1: recordtest.Failed(f, 0, 1, "It is off")}[office]
	})))
	o.down[1], o.withdrawn = true, []string{"M1"}
	o.expectRefusal(t, count, false, "withdrawn")

	o.withdrawn = nil // as for the earlier release, which took that count
	must.Do(o.enter(t, count, false))
	o.withdrawn = []string{"M1"}
	certifiable := func() error {
		return canvass.Counter{Offices: o, Timeout: time.Minute}.CheckPassedBy(t.Context(), o.books[o.m.Top], o.sealed[o.m.Top].Seal.Seal)
	}
	if err := certifiable(); !strings.Contains(fmt.Sprint(err), "withdrawn in M1") {
		t.Errorf("certifying with that count gives %v", err)
	}
	must.Do(o.enter(t, none, true))
	must.Do(certifiable())
}

func TestAWithdrawalThatOnlyTheDistrictsLogHasVoidsAnOutcomeThatItCouldTurn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ version, roll int }{{federation.LineageVersion, 100}, {federation.LineageVersion, 40}, {federation.Version, 100}, {federation.Version, 40}} {
		spec, roll, isVoid := federationtest.Flat(100, c.roll), c.roll, c.roll == 100
		spec.Version = c.version
		f := federationtest.New(spec)
		n := publictest.Start(t, f)
		n.RollUp(0, func(office int) record.Filling {
			return map[int]record.Filling{0: recordtest.Sealed(f, 0, 0, 80, 10, 0), 1: recordtest.Failed(f, 0, 1, "It is off")}[office]
		})
		n.StopOffice(1)
		draft := func() (canvass.Certification, error) {
			return canvass.DraftCertificate(t.Context(), n.Client(), 0, "It is off", 2*time.Second)
		}
		unaware, top := must.Get(draft()), n.Offices[f.Manifest.Top] // as the earlier release was
		top.Change(func() {
			top.Standing = []api.ReferendumStatus{{ID: f.Manifest.Referenda[0].ID, WithdrawnAt: []string{"M1"}}}
		})
		for _, filed := range []bool{false, true} {
			if filed {
				n.File(recordtest.Certified(f, unaware.Certificate))
			}
			shown := must.Get(results.NewReader(results.Live(n.Client())).Patient().Read(t.Context(), 0, f.Manifest.Top, results.Alone))
			if (shown.Outcome.Passed == nil) != (isVoid && !filed) || !slices.Equal(shown.WithdrawnAt, []string{"M1"}) {
				t.Errorf("with a withdrawn roll of %d and a certificate filed (%v), the results give %+v", roll, filed, shown.Outcome)
			}
			if _, err := draft(); errors.Is(err, record.ErrWithdrawn) != isVoid || (err != nil) != isVoid {
				t.Errorf("with a lead of 70, a withdrawn roll of %d and a certificate filed (%v), certifying gives %v", roll, filed, err)
			}
		}
	}
}
