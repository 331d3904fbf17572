package clerk

import (
	"strings"
	"testing"
)

func TestFindingAResident(t *testing.T) {
	key := strings.Repeat("07", 32)
	book := "\ufeffid,name,key\r\n0042,\"Rossi, Anna\"," + key + "\r\n'-7,Bo," + key + "\r\n9,Cy,07\r\n"
	for id, name := range map[string]string{"0042": "Rossi, Anna", "-7": "Bo"} {
		if row, err := find(strings.NewReader(book), id); err != nil || row.Name != name || row.Key[31] != 7 {
			t.Errorf("%s: %+v, %v", id, row, err)
		}
	}
	for _, c := range [][3]string{
		{book, "42", `no row has the id "42"`},
		{book, "9", "is damaged"},
		{strings.ReplaceAll(book, ",", ";"), "0042", "not a copy saved by a spreadsheet"},
		{"id,name,office,credential\r\n", "0042", "its first line is not id,name,key"},
	} {
		if _, err := find(strings.NewReader(c[0]), c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %q", err, c[2])
		}
	}
}
