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

func TestAShareIsNeverRoundedOntoItsThreshold(t *testing.T) {
	for want, part := range map[string]uint64{"49.9%": 49_940, "<50.0%": 49_999, "50.0%": 50_000, ">50.0%": 50_001} {
		if got := PercentNear(part, 100_000, Threshold{1, 2}); got != want {
			t.Errorf("%d of 100,000 is %s, want %s", part, got, want)
		}
	}
}
