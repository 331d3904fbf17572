package voter

import (
	"testing"
	"time"
)

func TestAVisitLastsThroughSleepAndNeverGetsShorter(t *testing.T) {
	const s = time.Second
	var w stopwatch
	for _, c := range []struct{ awake, ofDay, want time.Duration }{{5 * s, 5 * s, 5 * s}, {6 * s, 606 * s, 606 * s}, {7 * s, 607 * s, 607 * s}, {8 * s, -3000 * s, 608 * s}} {
		if got := w.read(c.awake, c.ofDay); got != c.want {
			t.Errorf("awake for %v, of %v by the time of day: %v", c.awake, c.ofDay, got)
		}
	}
}
