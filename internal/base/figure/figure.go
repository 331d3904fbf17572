// Package figure spells numbers for people, the same on pages and terminals.
package figure

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// Count returns n with a comma between thousands. No count of voters comes
// near the range of an int64.
func Count(n uint64) string { return humanize.Comma(int64(n)) }

// Percent returns a share to the nearest tenth of a percent, but says 0.0% and
// 100.0% only when that is exact. A share of nothing is a dash.
func Percent(part, whole uint64) string {
	if whole == 0 {
		return "–"
	}
	tenths := (1000*part + whole/2) / whole
	switch {
	case tenths == 0 && part > 0:
		return "<0.1%"
	case tenths == 1000 && part < whole:
		return ">99.9%"
	}
	return fmt.Sprintf("%d.%d%%", tenths/10, tenths%10)
}
