package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
)

func TestItWarnsOfAPoolThatMayMissItsFloor(t *testing.T) {
	for name, c := range map[string]struct {
		left time.Duration // of an hour
		pool api.PoolStatus
		want []string
	}{
		"early":     {50 * time.Minute, api.PoolStatus{Held: 2}, []string{"2 held", "Nothing needs to be done"}},
		"on course": {20 * time.Minute, api.PoolStatus{Held: 25}, []string{"Nothing needs to be done"}},
		"behind":    {20 * time.Minute, api.PoolStatus{Held: 9}, []string{"9 held ballots will not be counted", "holds 9 of the 30", "O-1: Held ballots"}},
		"full":      {time.Minute, api.PoolStatus{Unmixed: 31, Mixed: 40}, []string{"31 unmixed, 40 mixed", "Nothing needs to be done"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := closingIn(c.left, func(replica string, s *api.Status) bool {
				if s.Referenda[0].Phase = api.Open; strings.HasPrefix(replica, "O-1") {
					s.Referenda[0].Pool = &c.pool
				}
				return true
			}, 2)
			wantText(t, r.poll(t, nil).View(0), c.want...)
		})
	}
}
