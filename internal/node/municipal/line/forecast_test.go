package line

import (
	"testing"
	"time"
)

func TestAForecastNoticesWithinTwoSecondsThatARushHasEnded(t *testing.T) {
	var f forecast
	now := time.Time{}
	arrive := func(n int, apart time.Duration) {
		for range n {
			now = now.Add(apart)
			f.observe(now)
		}
	}
	const lacking, left = 25, 7 * time.Second
	arrive(remembered, time.Second/6)
	if least, _ := f.expect(now, left, 1); least < lacking {
		t.Errorf("at six a second it expects only %d in %v", least, left)
	}
	arrive(2, time.Second)
	if _, most := f.expect(now, left, 1); most >= lacking {
		t.Errorf("after 2 s at one a second it still hopes for %d in %v", most, left)
	}
}

func TestAPauseAfterACrowdEndsNoWait(t *testing.T) {
	var f forecast
	for i := range remembered {
		f.observe(time.Time{}.Add(time.Duration(i) * time.Second / 50))
	}
	if least, _ := f.expect(time.Time{}.Add(4*time.Second), 10*time.Second, 1); least < 35 {
		t.Errorf("3 s after a crowd it expects only %d in 10 s", least)
	}
}
