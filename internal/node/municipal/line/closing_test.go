package line_test

import (
	"strings"
	"testing"
	"time"
)

func TestAVoterWhoIsSentBackWithinATurnKeepsTheLaneOpen(t *testing.T) {
	o := newOffice(100, []time.Duration{time.Minute})
	o.Run(time.Second)
	if before, after := o.line.SettledAroundAnAbsence(0); !before || after {
		t.Errorf("the lane is settled before: %v, and after: %v", before, after)
	}
}

func TestALeaderAdmitsNobodyByItsOwnClock(t *testing.T) {
	o := newOffice(100, []time.Duration{time.Minute})
	o.untimed = true
	o.Run(time.Second)
	o.join(command{{Key: "1"}})
	if o.Run(time.Second); !strings.Contains(o.story.take(), "refused: the office is choosing a leader") || o.box.Clock().Opened != 0 {
		t.Error("a voter was admitted, or a lane opened")
	}
}
