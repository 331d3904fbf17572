package audit

import (
	"errors"
	"slices"
	"testing"

	"referendum/record"
	"referendum/shuffle"
)

func TestGatheringKeepsEveryGroupInOrderAndTheErrorLast(t *testing.T) {
	sizes, broken := []int{200, 200, 112, 0, 200, 200, 200, 30}, errors.New("broken")
	for _, end := range []error{nil, broken} {
		log := func(yield func(*group, error) bool) {
			for i, size := range sizes {
				yield(&group{entry: i, batch: &record.Batch{Polynomial: shuffle.NewPolynomial(make([]shuffle.Tag, size))}}, nil)
			}
			if end != nil {
				yield(nil, end)
			}
		}
		var got [][]int
		var last error
		for some, err := range gather(log) {
			if last = err; err == nil {
				var entries []int
				for _, g := range some {
					entries = append(entries, g.entry)
				}
				got = append(got, entries)
			}
		}
		if want := [][]int{{0, 1, 2}, {3, 4, 5}, {6, 7}}; !slices.EqualFunc(got, want, slices.Equal) || !errors.Is(last, end) {
			t.Errorf("got %v and then %v, want %v and then %v", got, last, want, end)
		}
	}
}
