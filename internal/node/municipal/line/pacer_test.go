package line

import (
	"testing"
	"time"
)

func TestAnEntryBeginsAsLateAsItsLodgersCanAfford(t *testing.T) {
	const last, ms = time.Minute, time.Millisecond
	type lodger struct{ comes, due time.Duration }
	for name, c := range map[string]struct {
		lodgers []lodger
		begins  time.Duration
	}{
		"one with time to spare":      {[]lodger{{900 * ms, 1500 * ms}}, 1500 * ms},
		"a later one with less":       {[]lodger{{100 * ms, 700 * ms}, {300 * ms, 400 * ms}, {350 * ms, 900 * ms}}, 400 * ms},
		"one who is only just due":    {[]lodger{{10 * ms, 10 * ms}}, 250 * ms},
		"one who is late in any case": {[]lodger{{10 * ms, -time.Second}}, 500 * ms},
		"the first after a lull":      {[]lodger{{3 * time.Second, 3600 * ms}}, 3 * time.Second},
	} {
		var p pacer
		p.began(1, last)
		for _, g := range c.lodgers {
			p.add(last+g.due, last+g.comes)
		}
		if got := p.next() - last; got != c.begins {
			t.Errorf("%s: the entry begins %v after the last, want %v", name, got, c.begins)
		}
	}
}
