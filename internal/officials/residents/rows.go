package residents

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// VisitRows reads a text or a workbook that has no header. It shows each row that is not empty, with all its cells as one text.
func VisitRows(path string, visit func(line int, text string)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	t, err := openTable(List{Reader: file, headless: true})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer t.close()
	for {
		switch r, err := t.next(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		case r.problem != "":
			return fmt.Errorf("%s: %w", path, Fault{r.line, r.problem})
		default:
			visit(r.line, strings.Join(r.cells, ";"))
		}
	}
}

// openLines takes each line as one cell, so that no stray quotation mark can join two.
func (t *table) openLines(text io.Reader) {
	lines, number := bufio.NewScanner(&lineEnds{text: text}), 0
	t.next = func() (row, error) {
		for lines.Scan() {
			number++
			if cells := trimRow([]string{lines.Text()}); len(cells) > 0 {
				return row{line: number, cells: cells}, nil
			}
		}
		if lines.Err() != nil {
			return row{}, fmt.Errorf("line %d: %w", number+1, lines.Err())
		}
		return row{}, io.EOF
	}
}
