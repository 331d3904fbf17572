package clerk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/officials/residents"
	"referendum/merkle"
)

func TestAPastedIDGetsNoSecondLetter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pollbook.csv")
	must.Do(os.WriteFile(path, []byte("id,name,key\n\u00e956 07,Anna,"+strings.Repeat("07", 32)+"\nreserve-1,,"+strings.Repeat("08", 32)+"\n"), 0o600))
	book := must.Get(ReadPollBook(path))
	for _, id := range []string{
		"\u00e956 07", "\u00e956\u00a007", "\u00e956\u202f07", "\u00e956  07", "e\u030156 07", "\ufeff\u00e956 07\u00a0", "\u00e956 \u200b07", "\u00e956\t07", "\u00e95607", "reserve-2",
		"\u00c956 07", "\u00e956\u201107",
	} {
		if row, err := book.Newcomer("reserve-1", id, "Anna"); err == nil {
			t.Errorf("%+q is admitted as %+q", id, row.ID)
		}
	}
	row := must.Get(book.Newcomer("reserve-1", "756\u00a008", "Zoe\u0308\u00a0Rossi"))
	must.Do(book.Add(row))
	if read, err := must.Get(ReadPollBook(path)).Find("756\u00a008"); err != nil || read != row {
		t.Errorf("%+v is read back as %+v, %v", row, read, err)
	}
}

func TestAResidentWithAnotherTownsPaperBallotIsNoNewcomer(t *testing.T) {
	dir, ben := filepath.Join(t.TempDir(), "voters"), residents.Person{ID: "2", Name: "Ben"}
	list := residents.List{Reader: strings.NewReader("id,name\n1,Ada\n2,Ben\n"), Office: "M0"}
	list.Earlier = residents.Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[residents.Person]residents.Fate{
		{ID: "1", Name: "Ada"}: residents.KeepsLetter, ben: residents.PaperElsewhere,
	}}
	must.Get(residents.Import(t.Context(), list, 1, dir))
	book := must.Get(ReadPollBook(filepath.Join(dir, residents.PollbookName)))
	if book.CheckOnNoRoll(twoTowns.Manifest, Row{ID: ben.ID, Name: ben.Name}) == nil {
		t.Error("he gets a letter beside his paper ballot")
	}
	must.Do(book.CheckOnNoRoll(twoTowns.Manifest, Row{ID: "3", Name: "Cy"}))
}

func TestNoResidentOfAComparedRollIsAdmittedAsANewcomer(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "voters")
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name\n1,Ada\n"), Office: "A"}, 1, dir))
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name\n2,Ben\n"), Office: "B"}, 1, dir+"-of-B"))
	for _, other := range []string{dir + "-of-B", dir} { // the second keeps what the first has brought
		must.Get(residents.Compare(dir, nil, []string{filepath.Join(other, residents.EnrolledName)}))
	}
	book := must.Get(ReadPollBook(filepath.Join(dir, residents.PollbookName)))
	if book.CheckOnNoRoll(twoTowns.Manifest, Row{ID: "002", Name: "Ben"}) == nil {
		t.Error("a resident of B gets a second letter")
	}
	must.Do(book.CheckOnNoRoll(twoTowns.Manifest, Row{ID: "2", Name: "Cy"}))
}

// Release 0.10.0 wrote the same row for a resident who had died as for one who had moved, and no enrolled.csv.
func TestWhomAnOlderCorrectionLeftOutMayHaveMoved(t *testing.T) {
	ben := residents.Person{ID: "2", Name: "Ben"}
	corrected := func(fates map[residents.Person]residents.Fate) (dir string, admit func() error) {
		dir, fates[residents.Person{ID: "1", Name: "Ada"}] = filepath.Join(t.TempDir(), "voters"), residents.KeepsLetter
		list := residents.List{Reader: strings.NewReader("id,name\n1,Ada\n"), Office: "M0", Earlier: residents.Earlier{Rolls: []merkle.Hash{{1}}, Fates: fates}}
		must.Get(residents.Import(t.Context(), list, 1, dir))
		book := must.Get(ReadPollBook(filepath.Join(dir, residents.PollbookName)))
		return dir, func() error { return book.CheckOnNoRoll(twoTowns.Manifest, Row{ID: ben.ID, Name: ben.Name}) }
	}
	dir, admit := corrected(map[residents.Person]residents.Fate{ben: residents.LeftOut})
	must.Do(admit())
	must.Do(os.Remove(filepath.Join(dir, residents.EnrolledName)))
	if err := admit(); !errors.Is(err, ErrMayHaveMoved) {
		t.Errorf("with the older files: %v", err)
	}
	if _, admit := corrected(must.Get(residents.ReadLeftOut(dir))); !errors.Is(admit(), ErrMayHaveMoved) {
		t.Errorf("after a further correction: %v", admit())
	}
}

func TestNoResidentOfASeparateListIsAdmittedAsANewcomer(t *testing.T) {
	known.Bug(t, "two-towns-give-two-letters", "gets a second letter")
	dir := filepath.Join(t.TempDir(), "voters")
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name\n1,Ada\n"), Office: "A"}, 1, dir))
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader("id,name\n2,Ben\n"), Office: "B"}, 1, dir+"-of-B"))
	if must.Get(ReadPollBook(filepath.Join(dir, residents.PollbookName))).CheckOnNoRoll(twoTowns.Manifest, Row{ID: "2", Name: "Ben"}) == nil {
		t.Error("a resident of B gets a second letter")
	}
}
