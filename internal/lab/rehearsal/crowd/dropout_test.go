package crowd

import "testing"

func TestARunHasItsChancesAlthoughItHasOneMessage(t *testing.T) {
	var c chances
	for run, want := range []int{3, 2, 2} {
		if got := c.take(); got != want {
			t.Errorf("run %d has %d chances, want %d", run, got, want)
		}
	}
}
