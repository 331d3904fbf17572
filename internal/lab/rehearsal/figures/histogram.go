// Package figures computes the numbers of a rehearsal's report from what its
// voters saw. ../README.md defines them.
//
// Everything here can be merged, so that each machine reduces its own voters.
// Where a time must be rounded, it is rounded against the system.
package figures

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// Unserved is the service time of a voter who got no receipt.
const Unserved = 1e9

// Seconds returns a time as a report prints it.
func Seconds(s float64) string {
	if s >= Unserved {
		return "never"
	}
	return fmt.Sprintf("%.2f", s)
}

// A Histogram counts values. For percentiles they are rounded up to three
// significant digits, or to a millionth if that is coarser.
type Histogram struct {
	Counts map[int64]int64 // by value, in millionths
	Max    float64
}

// Add counts a value. A negative one counts as zero.
func (h *Histogram) Add(value float64) {
	value = max(value, 0)
	millionths, unit := int64(math.Ceil(value*1e6-1e-3)), int64(1) // less the error of the product
	for millionths > 1000*unit {
		unit *= 10
	}
	h.count((millionths+unit-1)/unit*unit, 1)
	h.Max = max(h.Max, value)
}

func (h *Histogram) count(millionths, times int64) {
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	h.Counts[millionths] += times
}

// Merge adds all that other has counted.
func (h *Histogram) Merge(other Histogram) {
	for millionths, times := range other.Counts {
		h.count(millionths, times)
	}
	h.Max = max(h.Max, other.Max)
}

// Len returns the number of values.
func (h *Histogram) Len() (n int64) {
	for _, times := range h.Counts {
		n += times
	}
	return n
}

// Sum returns the sum of the values, once they are rounded. It leaves out the unserved.
func (h *Histogram) Sum() (sum float64) {
	for millionths, times := range h.Counts {
		if value := float64(millionths) / 1e6; value < Unserved {
			sum += value * float64(times)
		}
	}
	return sum
}

// Above returns how many values exceed one, once they are rounded.
func (h *Histogram) Above(value float64) (n int64) {
	for millionths, times := range h.Counts {
		if float64(millionths)/1e6 > value {
			n += times
		}
	}
	return n
}

// Percentile returns the least value that at least percent of all do not
// exceed (the nearest rank), or zero if there are none.
func (h *Histogram) Percentile(percent int64) float64 {
	rank := max((h.Len()*percent+99)/100, 1)
	for _, millionths := range slices.Sorted(maps.Keys(h.Counts)) {
		if rank -= h.Counts[millionths]; rank <= 0 {
			return min(float64(millionths)/1e6, h.Max)
		}
	}
	return 0
}
