package self

import "testing"

func TestIdleCoresOfOthersHideNoSaturation(t *testing.T) {
	const stat = "cpu  90 0 10 100 0 0 0 0\ncpu0 90 0 10 0 0 0 0 0\ncpu1 0 0 0 100 0 0 0 0\nintr 1 2 3\n"
	if own, all := ticksOf(stat, []int{0}), ticksOf(stat, []int{0, 1}); own.BusySince(Ticks{}) != 1 || all.BusySince(Ticks{}) != 0.5 {
		t.Errorf("the first core has %+v, and both have %+v", own, all)
	}
}
