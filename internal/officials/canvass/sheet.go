package canvass

import (
	"cmp"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/residents"
	"referendum/record"
)

// ReadSheet reads a table with a row for each town and referendum, in CSV or as a workbook. Defaults stand in for
// empty cells, and columns that are no field are passed over. It gives all the faults, or else all the rows.
func ReadSheet(m *federation.Manifest, path, encoding string, defaults map[string]string) (rows []Row, _ error) {
	var lines []residents.Line
	var faults []error
	err := residents.VisitFile(path, encoding, []string{FieldTown, FieldReceived}, func(line residents.Line) {
		if !line.Title {
			lines = append(lines, line)
		} else if isTownsRow(m, line) {
			faults = append(faults, fmt.Errorf("%s: line %d: the town stands above the header", path, line.Number))
		}
	})
	if err != nil {
		return nil, err
	}
	if len(lines)+len(faults) == 0 {
		return nil, fmt.Errorf("%s lists no town", path)
	}
	var above string // the last question that a row has named
	for _, line := range lines {
		named, _ := line.Under(FieldReferendum)
		if above = cmp.Or(spreadsheet.Plain(named), above); named == "" && above != "" && above != defaults[FieldReferendum] {
			faults = append(faults, fmt.Errorf("%s: line %d: the question is missing below %s, as in a merged cell: name it in each row", path, line.Number, above))
			continue
		}
		var ambiguous error
		text := func(field string) string {
			cell, _ := line.Under(field)
			ambiguous = cmp.Or(ambiguous, line.CheckHeading(field))
			return cmp.Or(spreadsheet.Plain(cell), defaults[field])
		}
		row, err := ParseRow(m, text)
		if ambiguous != nil {
			return nil, fmt.Errorf("%s: %w: give each question a sheet of its own, or rows of its own with a column %q", path, ambiguous, FieldReferendum)
		}
		finished, unfinished := readProgress(&m.Referenda[row.Referendum], line, row.Received)
		row.mayBeUnfinished, err = !finished, cmp.Or(unfinished, err)
		if row.Where = fmt.Sprintf("%s: line %d: ", path, line.Number); err != nil {
			faults = append(faults, fmt.Errorf("%s%w", row.Where, err))
		}
		rows = append(rows, row)
	}
	if faults != nil {
		return nil, errors.Join(faults...)
	}
	return rows, nil
}

// isTownsRow tells a title from a row that was sorted before its header.
func isTownsRow(m *federation.Manifest, line residents.Line) bool {
	_, isTown := record.FindTown(m, spreadsheet.Plain(line.Cells[0]))
	_, err := ParseBallots(line.Cells[1])
	return isTown && err == nil
}
