// Package spreadsheet writes CSV that is safe to open in a spreadsheet.
package spreadsheet

import (
	"bufio"
	"encoding/csv"
	"io"
	"strings"
	"unicode"
)

// A Writer writes rows whose cells a spreadsheet never takes for formulas.
type Writer struct {
	csv   *csv.Writer
	cells []string
}

// NewWriter returns a Writer that ends its lines as RFC 4180 asks.
func NewWriter(w io.Writer) *Writer {
	out := csv.NewWriter(w)
	out.UseCRLF = true
	return &Writer{csv: out}
}

// NewMarkedWriter is NewWriter for a file that people will open. It starts with
// a byte order mark, without which Excel does not read the file as UTF-8.
func NewMarkedWriter(w io.Writer) *Writer {
	buffered := bufio.NewWriter(w)        // which package csv takes as its own buffer
	_, _ = buffered.WriteString("\ufeff") // any error comes again from Flush
	return NewWriter(buffered)
}

// Write writes one row, with an apostrophe before each cell that starts like a
// formula.
func (w *Writer) Write(cells ...string) error {
	w.cells = w.cells[:0]
	for _, cell := range cells {
		w.cells = append(w.cells, eachPart(cell, guard))
	}
	return w.csv.Write(w.cells)
}

// eachPart changes what a spreadsheet takes for cells if it splits at semicolons, as it does in much of Europe.
func eachPart(cell string, change func(string) string) string {
	parts := strings.Split(cell, ";")
	for i := range parts {
		parts[i] = change(parts[i])
	}
	return strings.Join(parts, ";")
}

func guard(cell string) string {
	if likeFormula(cell) {
		return "'" + cell
	}
	return cell
}

// likeFormula skips quotation marks too, since a reader that splits at semicolons takes a doubled one for an empty quotation.
func likeFormula(cell string) bool {
	isSkipped := func(r rune) bool { return unicode.IsSpace(r) || r == '"' }
	return strings.IndexAny(strings.TrimLeftFunc(cell, isSkipped), "=+-@＝＋－＠") == 0
}

// Plain returns a cell without the apostrophes that a Writer put in it.
func Plain(cell string) string { return eachPart(cell, unguard) }

func unguard(cell string) string {
	if rest, found := strings.CutPrefix(cell, "'"); found && likeFormula(rest) {
		return rest
	}
	return cell
}

// Flush writes what is buffered, and returns the first error of any write.
func (w *Writer) Flush() error {
	w.csv.Flush()
	return w.csv.Error()
}
