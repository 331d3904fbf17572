package fan_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/fan"
	"referendum/internal/base/pause"
)

// The servers answer after 7 s, 2 s and an hour. A question that outlived its
// loop would fail the test as a goroutine left behind.
func ask(ctx context.Context, whom int) (int, error) {
	return whom, pause.For(ctx, []time.Duration{7 * time.Second, 2 * time.Second, time.Hour}[whom])
}

func TestNobodyWaitsForASilentServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []int
		for a := range fan.Once(t.Context(), 3, ask) {
			if got = append(got, a.From); len(got) == 2 {
				break
			}
		}
		if !slices.Equal(got, []int{1, 0}) {
			t.Errorf("answers came from %v", got)
		}
	})
}

func TestEachServerIsAskedAgainAtItsOwnPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var got []int
		for a := range fan.Again(ctx, 3, time.Second, ask) {
			if a.Err == nil {
				got = append(got, a.Value)
			}
		}
		if !slices.Equal(got, []int{1, 1, 0, 1}) {
			t.Errorf("answers came from %v", got)
		}
	})
}
