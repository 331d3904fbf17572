package voter

import (
	"time"

	"referendum/internal/timing"
)

// A Household is the votes of one web page. Its browser opens their connections one after another.
type Household struct {
	Votes int
	// Opened is how long ago the browser last opened one; see [Browser.SinceOpened].
	Opened time.Duration
}

// household returns the zero value outside a page.
func (c *Config) household() Household {
	if c.Household == nil {
		return Household{}
	}
	return c.Household()
}

// allowForQueue gives each dial its time anew when the browser's queue has moved, since it may only then have begun.
func (d *dialer) allowForQueue(now time.Duration, h Household) {
	if d.chosen != nil || h.Votes < 2 || h.Opened >= timing.LeastDial {
		return
	}
	for _, c := range d.calls {
		c.deadline = max(c.deadline, min(now-h.Opened+timing.LeastDial, c.dialled+time.Duration(h.Votes)*timing.LeastDial))
	}
}
