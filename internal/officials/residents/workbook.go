package residents

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	// A workbook is a zip file. One of the old kind, or with a password, is an OLE file.
	zipStart = "PK\x03\x04"
	oleStart = "\xd0\xcf\x11\xe0"

	// A workbook is held in memory. This limit leaves room for a full sheet of a million rows.
	maxWorkbookBytes = 128 << 20
	maxHeaderRow     = 100
)

// openWorkbook finds the header in one sheet of an xlsx file. Cells are read as
// the spreadsheet shows them, so that an id keeps its leading zeros.
func (t *table) openWorkbook(file io.Reader, sheet string) error {
	zipped, err := io.ReadAll(io.LimitReader(file, maxWorkbookBytes+1))
	if err != nil {
		return err
	}
	if len(zipped) > maxWorkbookBytes {
		return fmt.Errorf(`the workbook is larger than %d MiB: save it as "CSV UTF-8"`, maxWorkbookBytes>>20)
	}
	var book *excelize.File
	doubts, err := checkParts(zipped)
	if err == nil {
		book, err = excelize.OpenReader(bytes.NewReader(zipped),
			excelize.Options{UnzipSizeLimit: maxUnzippedBytes, UnzipXMLSizeLimit: streamedBytes, ShortDatePattern: "yyyy-mm-dd"})
	}
	if err != nil {
		return fmt.Errorf(`this is no xlsx workbook that can be read (%w): save it as "CSV UTF-8"`, err)
	}
	t.close = func() { _ = book.Close() } // nothing was written
	if sheet == "" {
		if sheet, err = t.onlySheet(book, doubts); err != nil {
			return err
		}
	}
	if err := t.findHeader(book, sheet); err != nil {
		return err
	}
	rows, err := t.openSheet(book, sheet, doubts.of(sheet))
	if err != nil {
		return err
	}
	t.next, t.close = rows.next, func() { rows.close(); _ = book.Close() }
	return nil
}

// onlySheet refuses to choose among sheets, since residents on the others would be left out.
func (t *table) onlySheet(book *excelize.File, doubts *doubts) (string, error) {
	var filled []string
	for _, name := range book.GetSheetList() {
		rows, err := t.openSheet(book, name, doubts.of(name))
		if err != nil {
			return "", err
		}
		if _, err := rows.next(); !errors.Is(err, io.EOF) {
			filled = append(filled, name)
		}
		rows.close()
	}
	switch len(filled) {
	case 0:
		return "", errors.New(`this is no xlsx workbook, or all its sheets are empty: save the list as "CSV UTF-8"`)
	case 1:
		return filled[0], nil
	}
	return "", fmt.Errorf("the workbook has the sheets %.40q: keep only the one that holds the whole table, or name it with --sheet if the command has that", filled)
}

func (t *table) findHeader(book *excelize.File, sheet string) error {
	if t.headless {
		return nil
	}
	rows, err := t.openSheet(book, sheet, nil)
	if err != nil {
		return err
	}
	defer rows.close()
	var first string
	for rows.line < maxHeaderRow {
		r, err := rows.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if taken, err := t.takeHeader(r); taken {
			return err
		}
		first = cmp.Or(first, strings.Join(r.cells, ","))
	}
	return t.noHeader(first)
}

type sheetRows struct {
	table  *table
	rows   *excelize.Rows
	line   int
	doubts []doubt // of the rows to come
}

func (t *table) openSheet(book *excelize.File, name string, doubts []doubt) (*sheetRows, error) {
	rows, err := book.Rows(name)
	if err != nil {
		return nil, fmt.Errorf("reading the workbook, whose sheets are %.40q: %w", book.GetSheetList(), err)
	}
	return &sheetRows{table: t, rows: rows, doubts: doubts}, nil
}

func (s *sheetRows) next() (row, error) {
	for s.rows.Next() {
		s.line++
		options := s.rows.GetRowOpts()
		cells, err := s.rows.Columns()
		if err != nil {
			return row{}, fmt.Errorf("line %d: %w", s.line, err)
		}
		r := row{line: s.line, cells: trimRow(cells)}
		if r.problem = s.doubt(r); options.Hidden && len(r.cells) > 0 {
			r.problem = "the row is hidden, as by a filter: delete it if it does not belong in the list, and otherwise show it"
		}
		if len(r.cells) > 0 || r.problem != "" {
			return r, nil
		}
	}
	return row{}, cmp.Or(s.rows.Error(), io.EOF)
}

// doubt says what is wrong with a row's cells that do not read as what they hold.
func (s *sheetRows) doubt(r row) (problem string) {
	for ; len(s.doubts) > 0 && int(s.doubts[0].line) <= r.line; s.doubts = s.doubts[1:] {
		switch d := s.doubts[0]; {
		case d.unworked:
			problem = "a formula has no value yet: open the workbook in a spreadsheet, and save it again"
		case slices.Contains(s.table.columns[columnID], int(d.column)-1):
			problem = roundedID(s.table.cell(r, columnID))
		}
	}
	return problem
}

func (s *sheetRows) close() { _ = s.rows.Close() } // nothing was written
