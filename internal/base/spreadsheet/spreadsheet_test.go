package spreadsheet

import (
	"strings"
	"testing"
)

func TestNoCellStartsAFormula(t *testing.T) {
	var out strings.Builder
	w := NewWriter(&out)
	if err := w.Write("=1+1", "+31", "-2", "@A1", "\t=1", "a=b", "007", "", `x","=1`); err != nil {
		t.Fatal(err)
	}
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	if want := "'=1+1,'+31,'-2,'@A1,'\t=1,a=b,007,,\"x\"\",\"\"=1\"\r\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
