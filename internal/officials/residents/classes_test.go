package residents

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/merkle"
)

const classedList = `id,name,office,Status
1,Anna Rossi,NORTH,Auslandschweizer
2,Beat Keller,NORTH,Citizen
3,Carla Meier,NORTH, citizen
4,Dario Conti,NORTH,abroad
5,Eva Frei,SOUTH,foreign
`

func withClasses(text string, faults *[]string) List {
	list := List{Reader: strings.NewReader(text), Office: "NORTH", Columns: Columns{Class: "status"}}
	list.Fault = func(f Fault) { *faults = append(*faults, f.Error()) }
	for _, pair := range [][2]string{{"citizen", "citizen"}, {"Auslandschweizer", "abroad"}, {"foreign", "foreign"}} {
		must.Do(list.Classes.Add(pair[0], pair[1]))
	}
	return list
}

func TestEachClassHasItsOwnKeysAndReserve(t *testing.T) {
	list, dir := withClasses(classedList, nil), filepath.Join(t.TempDir(), "voters")
	list.Earlier = Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{
		{"1", "Anna Rossi"}: KeepsLetter, {"2", "Beat Keller"}: KeepsLetter, {"3", "Carla Meier"}: KeepsLetter, {"4", "Dario Conti"}: OnPaper,
	}}
	must.Get(Import(t.Context(), list, 1, dir))
	roll := must.Get(federation.ParseRoll(must.Get(os.ReadFile(filepath.Join(dir, RollName)))))
	if got, want := fmt.Sprint(roll.Label().Classes, roll.Divisions()), "[CITIZEN ABROAD FOREIGN] [{2 1 0} {2 1 1} {0 1 0}]"; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	places := map[string][]int{"2": {0, 1}, "3": {0, 1}, "1": {2, 3}, "reserve-citizen-1": {4}, "reserve-abroad-1": {5}, "reserve-foreign-1": {6}}
	for _, file := range []string{LettersName, ReserveName} {
		for _, line := range must.Get(ReadFile(filepath.Join(dir, file), "", "id", CredentialColumn)) {
			id, key := line.Cells[0], must.Get(federation.ParseCredential(line.Cells[1])).Key()
			if place, found := roll.Index(key.Public()); !found || !slices.Contains(places[id], place) {
				t.Errorf("%s is at place %d of the roll", id, place)
			}
			delete(places, id)
		}
	}
	if len(places) > 0 {
		t.Errorf("these have no letter: %v", places)
	}
}

func TestAnUnknownOrEmptyClassIsAFault(t *testing.T) {
	var faults []string
	_, err := Check(t.Context(), withClasses(classedList+"6,Fritz Huber,NORTH,citzen\n7,Gina Roth,NORTH,\n", &faults))
	if !errors.Is(err, ErrFaulty) || len(faults) != 2 || !strings.HasPrefix(faults[0], `line 7: the class "citzen"`) || faults[1] != "line 8: the class is empty" {
		t.Errorf("got %v and %q", err, faults)
	}
	if _, err := Check(t.Context(), withClasses("id,name,office\n1,Anna Rossi,NORTH\n", &faults)); !errors.Is(err, errNoHeader) {
		t.Errorf("without the column: %v", err)
	}
	if list := withClasses("", nil); list.Classes.Add("Abroad", "foreign") == nil {
		t.Error("one name stands for two classes")
	}
}

func TestTheFingerprintCoversClassesOnlyIfTheyAreAskedFor(t *testing.T) {
	swapped := strings.NewReplacer("Auslandschweizer", "citizen", "Citizen", "abroad").Replace(classedList)
	register := func(list List) uint64 { return must.Get(Check(t.Context(), list)).Offices["NORTH"].Register() }
	if register(withClasses(classedList, nil)) == register(withClasses(swapped, nil)) {
		t.Error("two residents have swapped classes unnoticed")
	}
	plain := func(text string) List {
		return List{Reader: strings.NewReader(strings.Replace(text, "Status", "class", 1))}
	}
	if register(plain(classedList)) != register(plain(swapped)) {
		t.Error("a column that happens to be called class has changed a fingerprint")
	}
}
