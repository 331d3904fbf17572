package residents

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// The other town's roll is not of the very same rows, as after a correction.
func TestAResidentOfAnotherTownIsKnownHoweverTheIDIsTyped(t *testing.T) {
	m, dir := federationtest.New(federationtest.Flat(1, 1)).Manifest, filepath.Join(t.TempDir(), "voters")
	must.Get(Import(t.Context(), List{Reader: strings.NewReader("id,name,office\n1-1,Ada,M0\n11-12,Ben,M1\n"), Office: "M0", AnyID: true}, 0, dir))
	for p, want := range map[Person]string{{"11-12", "B"}: "M1", {"011\u201112", "B"}: "M1", {"1112", "BEN"}: "M1", {"1-112", "Cy"}: "", {"1-1", "Ada"}: ""} {
		if place, err := EnrolledElsewhere(m, dir, p); place != want || err != nil {
			t.Errorf("%v is enrolled at %q: %v", p, place, err)
		}
	}
}

func TestTheCheckValuesOfTheLastReleaseStillMatch(t *testing.T) {
	m, dir := federationtest.New(federationtest.Flat(1, 1)).Manifest, t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, ElsewhereName), []byte("check,retyped,office\nncgqpkcpjh,gnfnplrfqg,M1\n"), 0o600))
	for _, p := range []Person{{"CH-0012", "B"}, {"ch0012", "BEN ZUBER"}} {
		if place, err := EnrolledElsewhere(m, dir, p); place != "M1" {
			t.Errorf("%v is enrolled at %q: %v", p, place, err)
		}
	}
}
