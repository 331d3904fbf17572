package audit

import (
	"errors"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
)

func TestStretchesKeepEveryEntryInOrderAndTheErrorLast(t *testing.T) {
	var entries [][]byte
	for i, size := range []int{200, 200, 112, 0, 200, 200, 200, 30} {
		batch := record.Batch{Run: shuffle.RunID{byte(i)}, Polynomial: shuffle.NewPolynomial(make([]shuffle.Tag, size))}
		entries = append(entries, batch.Append(nil))
	}
	for range 300 {
		entries = append(entries, record.RequestEntry(&federation.Request{}, false))
	}
	for _, end := range []error{nil, errors.New("broken")} {
		bundles := func(yield func([][]byte, error) bool) {
			for bundle := range slices.Chunk(entries, 5) {
				yield(bundle, nil)
			}
			if end != nil {
				yield(nil, end)
			}
		}
		var got [][]int // the entries of the groups, and the tail's first entry and length
		var last error
		for s, err := range stretches(bundles) {
			if last = err; err == nil {
				var numbers []int
				for _, g := range s.groups {
					numbers = append(numbers, g.entry)
				}
				got = append(got, append(numbers, s.tail.entry, len(s.tail.entries)))
			}
		}
		want := [][]int{{0, 1, 2, 0, 0}, {3, 4, 5, 0, 0}, {6, 7, 8, 282}, {290, 18}}
		if !slices.EqualFunc(got, want, slices.Equal) || !errors.Is(last, end) {
			t.Errorf("got %v and then %v, want %v and then %v", got, last, want, end)
		}
	}
}
