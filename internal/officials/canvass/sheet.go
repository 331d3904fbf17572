package canvass

import (
	"cmp"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/residents"
)

// ReadSheet reads a table with a row for each town and referendum, in CSV or as a workbook. Defaults stand in for
// empty cells, and columns that are no field are passed over. It gives all the faults, or else all the rows.
func ReadSheet(m *federation.Manifest, path, encoding string, defaults map[string]string) (rows []Row, _ error) {
	lines, err := residents.ReadFile(path, encoding, FieldTown, FieldReceived)
	if err != nil {
		return nil, err
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s lists no town", path)
	}
	var faults []error
	for _, line := range lines {
		row, err := ParseRow(m, func(field string) string {
			cell, _ := line.Under(field)
			return cmp.Or(spreadsheet.Plain(cell), defaults[field])
		})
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
