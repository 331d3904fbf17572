package figure

import "testing"

func TestPercentIsNeverFalselyNoneOrAll(t *testing.T) {
	for want, share := range map[string][2]uint64{
		"–": {0, 0}, "0.0%": {0, 9}, "<0.1%": {1, 1e6}, "66.7%": {2, 3}, ">99.9%": {1e6 - 1, 1e6}, "100.0%": {22e6, 22e6},
	} {
		if got := Percent(share[0], share[1]); got != want {
			t.Errorf("%d of %d is %s, want %s", share[0], share[1], got, want)
		}
	}
}
