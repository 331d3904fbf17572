package line_test

import (
	"strings"
	"testing"
	"time"
)

func TestALeaderAdmitsNobodyByItsOwnClock(t *testing.T) {
	o := newOffice(100, []time.Duration{time.Minute})
	o.untimed = true
	o.Run(time.Second)
	o.join(command{{Key: "1"}})
	if o.Run(time.Second); !strings.Contains(o.story.take(), "refused: the office is choosing a leader") || o.box.Clock().Opened != 0 {
		t.Error("a voter was admitted, or a lane opened")
	}
}
