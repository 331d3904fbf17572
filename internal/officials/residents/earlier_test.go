package residents

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
)

func TestACancelledResidentIsNeverTakenForANewOne(t *testing.T) {
	const list = "id,name,office\n01,Ada,A\n02,Ben,A\n03,Cy,A\n04,Cy,A\n"
	earlier := Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{
		{"01", "Ada"}: KeepsLetter, {"02", "Ben"}: OnPaper, {"03", "Cy"}: LeftOut, {"04", "Cy"}: KeepsLetter,
	}, Newcomers: map[string]bool{"05": true, "3": true, "03": true}}
	for _, edit := range []struct{ from, to, want string }{
		{"", "", "3 voters, 1 on paper"},
		{"03,Cy,A\n", "", "3 voters, 1 on paper"},
		{"01,Ada", "05,Cy", "3 voters, 1 on paper"},
		{"03,Cy", "3,Cy", "under a new id"},
		{"03,Cy", "05,CY", "under a new id"},
		{"03,Cy,A\n", "03,Cy,A\n3,Cy,A\n", "under a new id"},
		{"03,Cy", "03,Cyrus", "keep that name"},
		{"01,Ada,A\n", "01,Ada,A\n06,Dora,A\n", "no such resident"}, // another office may have cancelled her
		{"02,Ben,A", "02,Ben,B", "keep the resident at this office"},
		{"03,Cy,A", "3,CY,B", "keep the resident at this office"},
		{"02,Ben,A\n", "", "has a paper ballot, and is gone"},
	} {
		var got string
		summary, err := Import(t.Context(), List{
			Reader: strings.NewReader(strings.Replace(list, edit.from, edit.to, 1)), Office: "A", Earlier: earlier,
			Fault: func(f Fault) { got += f.Problem },
		}, 0, filepath.Join(t.TempDir(), "voters"))
		if err != nil {
			got += err.Error()
		} else {
			got = fmt.Sprintf("%d voters, %d on paper", summary.Residents, summary.Paper)
		}
		if !strings.Contains(got, edit.want) {
			t.Errorf("with %q for %q: got %q, want %q", edit.to, edit.from, got, edit.want)
		}
	}
}

func TestADeadResidentIsKnownUnderANewIDAndName(t *testing.T) {
	earlier := Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{{"01", "Ada"}: KeepsLetter, {"03", "Cy"}: LeftOut}}
	list := List{Reader: strings.NewReader("id,name\n01,Ada\n07,Cyrus\n"), Office: "A", Earlier: earlier, Fault: func(Fault) {}}
	if summary, err := Import(t.Context(), list, 0, filepath.Join(t.TempDir(), "voters")); err == nil && summary.Residents > 1 {
		t.Error("the dead resident has a new letter")
	}
}

func TestOneRegisterMayListAMoverOnlyWhereSheWent(t *testing.T) {
	cy := Person{"03", "Cy"}
	earlier := Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{{"01", "Ada"}: KeepsLetter, cy: LeftOut}, MovedTo: map[Person][]string{cy: {federation.FoldID("B")}}}
	for office, good := range map[string]bool{"B": true, "C": false} {
		list := List{Reader: strings.NewReader("id,name,office\n01,Ada,A\n03,Cy," + office), Office: "A", Earlier: earlier, Fault: func(Fault) {}}
		dir := filepath.Join(t.TempDir(), "voters")
		_, err := Import(t.Context(), list, 0, dir)
		if leftOut, _ := ReadLeftOut(dir); (err == nil) != good || len(leftOut) > 0 {
			t.Errorf("at %s: %v, and %v are to be taken off the register", office, err, leftOut)
		}
	}
}

func TestAMoverStaysWithHerPaperBallotWhereverOneRegisterHasHer(t *testing.T) {
	cy := Person{"03", "Cy"}
	earlier := Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{{"01", "Ada"}: KeepsLetter, cy: OnPaper}, MovedTo: map[Person][]string{cy: {federation.FoldID("B")}}}
	for lines, good := range map[string]bool{"03,Cy,A": true, "03,Cy,B": true, "3,CY,B": true, "03,Cy,C": false, "03,Cy,A\n3,Cy,B": false, "": false} {
		list := List{Reader: strings.NewReader("id,name,office\n01,Ada,A\n" + lines), Office: "A", Earlier: earlier, Fault: func(Fault) {}}
		if summary, err := Import(t.Context(), list, 0, filepath.Join(t.TempDir(), "voters")); (err == nil) != good || good && summary.Paper != 1 {
			t.Errorf("with %q: %+v, %v", lines, summary, err)
		}
	}
}

func TestTheNextCorrectionKnowsWhoIsOnPaperElsewhere(t *testing.T) {
	cy, di, dir := Person{"03", "Cy"}, Person{"04", "Di"}, filepath.Join(t.TempDir(), "voters")
	earlier := Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{{"01", "Ada"}: KeepsLetter, cy: PaperElsewhere, di: LeftOut}}
	_, err := Import(t.Context(), List{Reader: strings.NewReader("id,name\n01,Ada\n"), Office: "A", Earlier: earlier}, 0, dir)
	if fates, _ := ReadLeftOut(dir); fates[cy] != PaperElsewhere || fates[di] != LeftOut {
		t.Errorf("got %v, %v", fates, err)
	}
}

func TestAMoverWhomTheListHasAtHerNewTownIsNoNewcomerAtTheOld(t *testing.T) {
	m, cy := federationtest.New(federationtest.Flat(1, 1)).Manifest, Person{"03", "Cy"}
	earlier := Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{{"01", "Ada"}: KeepsLetter, cy: MovedAway}, MovedTo: map[Person][]string{cy: {federation.FoldID("M1")}}}
	for _, id := range []string{"03", "3"} {
		dir := filepath.Join(t.TempDir(), "voters")
		must.Get(Import(t.Context(), List{Reader: strings.NewReader("id,name,office\n01,Ada,M0\n" + id + ",Cy,M1"), Office: "M0", Earlier: earlier}, 0, dir))
		if place, err := EnrolledElsewhere(m, dir, cy); place != "M1" {
			t.Errorf("listed as %s, she can get a second letter: %v", id, err)
		}
	}
}
