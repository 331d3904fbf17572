package line_test

import (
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
