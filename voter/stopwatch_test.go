package voter

import (
	"testing"
	"time"
)

func TestAVisitLastsThroughSleepAndNeverGetsShorter(t *testing.T) {
	var w stopwatch
	for _, c := range []struct{ awake, ofDay, want time.Duration }{{5, 5, 5}, {6, 606, 606}, {7, 607, 607}, {8, -3000, 608}} {
		if got := w.read(c.awake*time.Second, c.ofDay*time.Second); got != c.want*time.Second {
			t.Errorf("awake for %d s, of %d by the time of day: %v", c.awake, c.ofDay, got)
		}
	}
}
