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

func TestNoSemicolonStartsAFormula(t *testing.T) {
	const cell, guarded = "x;=2+2;y", "x;'=2+2;y"
	var out strings.Builder
	w := NewWriter(&out)
	if w.Write(cell) != nil || w.Flush() != nil || out.String() != guarded+"\r\n" || Plain(guarded) != cell {
		t.Errorf("got %q, which reads as %q", out.String(), Plain(guarded))
	}
}

func TestNoQuotationMarkHidesAFormula(t *testing.T) {
	const cell = `Flooded;"=1+1;`
	var out strings.Builder
	w := NewWriter(&out)
	if w.Write(cell) != nil || w.Flush() != nil || out.String() != `"Flooded;'""=1+1;"`+"\r\n" || Plain(`Flooded;'"=1+1;`) != cell {
		t.Errorf("got %q", out.String())
	}
}
