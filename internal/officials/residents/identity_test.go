package residents

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
)

// twice has pairs of rows, and whether they are of one resident.
var twice = map[[2]Person]bool{
	{{"0012345", "Anna Keller"}, {"12345", "Anna Keller"}}:                           true,
	{{"12345", "Anna Keller"}, {"12345.0", "KELLER, Anna"}}:                          true,
	{{"12345", "Anna Müller"}, {"12'345", "Anna Mueller"}}:                           true,
	{{"12000", "Anna Keller"}, {"12.000", "Anna Keller"}}:                            true,
	{{"756.0123.4567.89", "Anna Keller"}, {"756 0123 4567 89", "Anna Keller"}}:       true,
	{{"756.0123.4567.89", "Anna Keller"}, {"7560123456789", "Anna Keller"}}:          true,
	{{"CH-00123", "Anna Keller"}, {"ch123", "Anna Keller"}}:                          true,
	{{"12-007", "Anna Keller"}, {"12/7", "Anna Keller"}}:                             true,
	{{"120", "Anna Keller"}, {"١٢٠", "Anna Keller"}}:                                 true,
	{{"120", "Anna Keller"}, {"１２０", "Anna Keller"}}:                                 true,
	{{"12345", "Anna Keller"}, {"12,345.00", "Anna Keller"}}:                         true,
	{{"0012345", "Anna Keller"}, {"12.345,00", "Anna Keller"}}:                       true,
	{{"12345", "Anna Keller"}, {"12345.000000", "Anna Keller"}}:                      true,
	{{"12345678", "Anna Keller"}, {"1.2345678E7", "Anna Keller"}}:                    true,
	{{"756.1234.5678.00", "Anna Keller"}, {"7561234567800", "Anna Keller"}}:          true,
	{{"7561234567897", "Anna Maria Keller"}, {"756.1234.5678.97", "A. Keller"}}:      true,
	{{"756.1234.5678.97", "Anna Maria Keller"}, {"7561234567897", "Anna Keller"}}:    true,
	{{"756.1234.5678.97", "Anna Keller"}, {"756 123 456 7897", "Anna Keller-Moser"}}: true,
	{{"756 1234 5678 97", "Anna Maria Keller"}, {"7561234567897", "Anna Keller"}}:    true,
	{{"12.345.000", "Anna Keller"}, {"12.345", "Anna Keller"}}:                       false,
	{{"007", "Anna Keller"}, {"7", "Beat Keller"}}:                                   false,
	{{"1-12", "Anna Keller"}, {"11-2", "Beat Moser"}}:                                false,
	{{"1-12", "Anna Keller"}, {"11-2", "Anna Keller"}}:                               false,
	{{"756.0123.4567", "Anna Keller"}, {"7560 123 4567", "Anna Keller"}}:             true,
	{{"105", "Anna Keller"}, {"150", "Anna Keller"}}:                                 false,
	{{"A7", "Anna Keller"}, {"B7", "Anna Keller"}}:                                   false,
}

func listOf(office string, rows ...Person) List {
	text := "id,name,office\n"
	for i, p := range rows {
		text += fmt.Sprintf("%q,%q,M%d\n", p.ID, p.Name, i)
	}
	return List{Reader: strings.NewReader(text), Office: office, AnyID: true}
}

func TestAListHasAResidentOnceHoweverHerIDIsWritten(t *testing.T) {
	pairs := map[[2]Person]bool{{{"007", "Anna Maria Keller"}, {"7", "A. Keller"}}: true}
	for pair, same := range twice {
		pairs[pair], pairs[[2]Person{pair[1], pair[0]}] = same, same
	}
	for pair, same := range pairs {
		list, faults := listOf("", pair[:]...), ""
		list.Fault = func(f Fault) { faults += f.Error() + "\n" }
		_, err := Check(t.Context(), list)
		if named := strings.HasPrefix(faults, "line 3") && strings.Count(faults, "also on line 2") == 1; named != same || (err != nil) != same || pair[0].Is(pair[1]) != same {
			t.Errorf("%v: %v\n%s", pair, err, faults)
		}
	}
}

func TestNoGuardPassesAResidentWhoseIDIsWrittenOtherwise(t *testing.T) {
	m := federationtest.New(federationtest.Flat(1, 1)).Manifest
	for pair, same := range twice {
		if !same {
			continue
		}
		dir := filepath.Join(t.TempDir(), "voters")
		must.Get(Import(t.Context(), listOf("M0", Person{"9", "Cy"}, pair[0]), 0, dir))
		if place, err := EnrolledElsewhere(m, dir, pair[1]); place != "M1" {
			t.Errorf("%v is not known at another town: %v", pair, err)
		}
		list := listOf("M0", pair[1])
		list.Earlier = Earlier{Rolls: []merkle.Hash{{1}}, Fates: map[Person]Fate{pair[0]: LeftOut}, Newcomers: map[string]bool{pair[1].ID: true}}
		if _, err := Check(t.Context(), list); err == nil {
			t.Errorf("%v was cancelled, and passes for a newcomer", pair)
		}
	}
}

func FuzzIDForms(f *testing.F) {
	f.Add("CH-12.007")
	f.Fuzz(func(t *testing.T, id string) {
		for _, form := range idForms(id) {
			if strings.ContainsAny(form, "\t\n") || len(form) > 1 && form[0] == '0' && form[1] >= '0' && form[1] <= '9' {
				t.Errorf("%q has the form %q", id, form)
			}
		}
	})
}
