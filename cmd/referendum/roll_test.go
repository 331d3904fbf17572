package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
)

// TestRegistriesExports gives the commands lists as registries export them, and
// as clerks spoil them.
func TestRegistriesExports(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.env = append(s.env, "LISTS="+must.Get(filepath.Abs("../../internal/officials/residents/testdata")))
	s.write("places.csv", "Place;Office\nsan  martino;NORTH\nZu\u0308rich;SOUTH\n")
	s.write("places-1252.csv", "place,office\nSan Martino,NORTH\nZ\xc3\xbcrich,NORTH\nK\xf6ln,SOUTH\n")
	const german = `registry-cp1252.csv --id-column Personen-Nr --name-column Vorname --name-column Name --office-column Gemeinde`
	for _, c := range []struct {
		args   string
		status int
		want   string
	}{
		{"office-typo.csv", 0, `Left out: +1 resident .*\n  NROTH has 1 resident, on line 3\n(?s).* 2 voters of NORTH`},
		{"repeated-header.csv", 0, `Residents: +2\nOffices: +1\n.*\nPassed over: the header, which is repeated on line 3`},
		{"registry-headers.csv", 1, `no line names the columns.*--id-column`},
		{`registry-headers.csv --id-column "Resident ID" --name-column "First name" --name-column "Last name" --office-column Municipality --place HILL=NORTH`, 0, `3 voters of NORTH(?s).*0004831,Søren,Müller,HILL`},
		{german, 1, `^[^\n]*line 2 is not UTF-8[^\n]*\n$`},
		{german + " --encoding windows-1252", 0, `3 voters of NORTH(?s).*0004702,Eva,Weiß,NORTH,2 Quay Street,01667,13.04.1946,NORTH-`},
		{"no-office-column.csv", 0, `ALL of its residents(?s).* 3 voters of NORTH`},
		{"no-office-column.csv --office-column town", 1, `no line names the columns`},
		{"office-names.csv", 1, `line 2: the office "San Martino" is not an office's id.*--place`},
		{`office-names.csv --place "San Martino=NORTH" --place Zürich=NORTH`, 0, `2 voters of NORTH`},
		{"office-names.csv --places places.csv", 0, `SOUTH has 1 resident, on line 3(?s).* 1 voters of NORTH`},
		{"office-names.csv --places places.csv --place Zürich=NORTH", 1, `given to both NORTH and SOUTH`},
		{"office-names.csv --places places-1252.csv --encoding windows-1252", 0, `2 voters of NORTH`},
		{"filtered.xlsx", 1, `^line 3: the row is hidden.*\nline 4: the row is hidden.*\nref`},
		{"errors.xlsx", 1, `^line 2: .*"name".*#N/A\nline 3: .*"id".*#REF!\nref`},
		{"footer.csv --id-column Nr", 1, `^line 6: (?s).*"Total".*\nline 7: the id "Seite 1 von 1"`},
		{"residents.xlsx", 0, `Residents: +4\n(?s).* 4 voters of NORTH`},
	} {
		out := filepath.Join(t.TempDir(), "voters")
		printed, status := s.try("referendum roll import --office NORTH --out " + out + ` "$LISTS"/` + c.args + " && cat " + out + "/letters.csv")
		if status != c.status || !regexp.MustCompile(c.want).MatchString(printed) {
			t.Errorf("%s exited with %d, want %d and %q:\n%s", strings.Fields(c.args)[0], status, c.status, c.want, printed)
		}
	}
}

func TestARollHasAReserveUnlessItIsDeclined(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	for _, c := range []struct {
		residents int
		flag      string
		want      int
	}{{40, "", 5}, {701, "", 8}, {701, "--reserve 2", 2}, {701, "--reserve 0", 0}} {
		list := "id,name\n"
		for i := range c.residents {
			list += fmt.Sprintf("%d,Anna Rossi\n", i)
		}
		s.write("residents.csv", list)
		out := filepath.Join(t.TempDir(), "voters")
		s.run("referendum roll import residents.csv --office NORTH --out " + out + " " + c.flag)
		roll := must.Get(federation.ParseRoll(must.Get(os.ReadFile(filepath.Join(out, "roll")))))
		letters, _ := os.ReadFile(filepath.Join(out, "reserve.csv"))
		if spares := strings.Count(string(letters), "reserve-"); roll.Electorate() != c.residents || roll.Reserve() != c.want || spares != c.want {
			t.Errorf("%+v gave %d voters, a reserve of %d and %d spare letters", c, roll.Electorate(), roll.Reserve(), spares)
		}
	}
}
