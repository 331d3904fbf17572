package monitor_test

import (
	"testing"
	"time"

	"referendum/api"
	"referendum/record"
)

func TestItAddsUpWhatTheDesksHaveDone(t *testing.T) {
	desk := &api.DeskStatus{Amended: record.Amended{Paper: 7, RollChanges: record.RollChanges{Newcomers: 1}}, Late: record.Amended{Paper: 2}}
	r := closingIn(time.Minute, func(_ string, s *api.Status) bool {
		s.Referenda[0].Desk = desk // also at the parent, whose word does not count
		return true
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "Residents at the desks", "14 registered for paper, 2 added as newcomers")
}
