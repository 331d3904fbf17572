package clerk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

// The lists of M1 and M2 have Ben at M0, which has left him out.
func TestTwoCopiesOfAPollBookLetAResidentGoOnce(t *testing.T) {
	known.Bug(t, "two-desks-release-one-resident", "gets a letter in each of two towns")
	m, dir := federationtest.New(federationtest.Flat(1, 1, 1)).Manifest, t.TempDir()
	for town, rows := range map[string]string{"M0": "1,Ada,M0\n", "M1": "2,Ben,M0\n3,Cy,M1\n", "M2": "2,Ben,M0\n4,Di,M2\n"} {
		must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name,office\n" + rows), Office: town}, 1, filepath.Join(dir, town)))
	}
	m.Offices[0].RollRoot = must.Get(setup.ReadRoll(filepath.Join(dir, "M0", residents.RollName))).Root()
	must.Do(os.CopyFS(filepath.Join(dir, "copy"), os.DirFS(filepath.Join(dir, "M0"))))
	book := func(name string) *PollBook {
		return must.Get(ReadPollBook(filepath.Join(dir, name, residents.PollbookName)))
	}
	move := func(desk string, to int) error {
		ben, there := Row{ID: "2", Name: "Ben"}, book(m.Offices[to].ID)
		if there.CheckOnNoRoll(m, to, ben, "") == nil {
			t.Fatal("he needs no departure")
		}
		departure, err := book(desk).LetGo(m, ben.ID, to)
		if err != nil {
			return err
		}
		return there.CheckOnNoRoll(m, to, ben, departure)
	}
	must.Do(move("M0", 1))
	if move("M0", 2) == nil {
		t.Fatal("one book lets him go twice")
	}
	if move("copy", 2) == nil {
		t.Error("he gets a letter in each of two towns")
	}
}
