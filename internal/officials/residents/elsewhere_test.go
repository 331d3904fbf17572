package residents

import (
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestOnlyARollOfTheSameRowsShowsThatAResidentHasALetter(t *testing.T) {
	m, dir := federationtest.New(federationtest.Flat(1, 1)).Manifest, filepath.Join(t.TempDir(), "voters")
	summary := must.Get(Import(t.Context(), List{Reader: strings.NewReader("id,name,office\n1-1,Ada,M0\n11-12,Ben,M1\n"), Office: "M0", AnyID: true}, 0, dir))
	if place := must.Get(EnrolledElsewhere(m, dir, "11-12")); place != "" {
		t.Errorf("%s made its roll from other rows, and is taken to have sent a letter", place)
	}
	m.Offices[1].Register = summary.Offices[federation.FoldID("M1")].Register()
	for id, want := range map[string]string{"11-12": "M1", "011\u201112": "M1", "1-112": "", "1-1": ""} {
		if place := must.Get(EnrolledElsewhere(m, dir, id)); place != want {
			t.Errorf("%s is enrolled at %q", id, place)
		}
	}
}
