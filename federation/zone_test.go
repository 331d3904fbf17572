package federation_test

import (
	"testing"
	"time"
	_ "time/tzdata"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestAManifestShowsTimesAsItsZoneDoes(t *testing.T) {
	for _, name := range []string{"UTC", "Europe/Zurich", "America/St_Johns", "Australia/Lord_Howe", "Africa/Casablanca", "Asia/Kathmandu"} {
		for _, year := range []int{2030, 2040} {
			spec, opens := federationtest.Flat(1), time.Date(year, 12, 20, 8, 0, 0, 0, time.UTC)
			spec.Zone = must.Get(time.LoadLocation(name))
			spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: opens, Closes: opens.AddDate(0, 0, 27)}}
			m := federationtest.New(spec).Manifest
			for at := opens.AddDate(-1, 0, 1); at.Before(opens.AddDate(1, 0, 0)); at = at.Add(30 * time.Minute) {
				for _, at := range []time.Time{at.Add(-time.Second), at} {
					if got, want := m.FormatTime(at), at.In(spec.Zone).Format(federation.TimeLayout); got != want {
						t.Fatalf("in %s got %s, want %s", name, got, want)
					}
				}
			}
		}
	}
}

func TestAManifestWithoutAZoneShowsUTC(t *testing.T) {
	m := federationtest.New(federationtest.Flat(1)).Manifest
	if got := m.FormatTime(federationtest.Opens.In(time.FixedZone("X", 3600))); got != "2030-03-03 08:00:00 UTC" {
		t.Errorf("got %s", got)
	}
}
