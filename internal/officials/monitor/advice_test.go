package monitor_test

import (
	"slices"
	"strings"
	"testing"

	"referendum/api"
	"referendum/internal/officials/monitor"
)

func advises(v *monitor.View, command string) bool {
	return slices.ContainsFunc(v.Steps.Items, func(s monitor.Step) bool { return strings.Contains(s.Do, command) })
}

func TestAWithdrawalShowsAfterTheClose(t *testing.T) {
	v := newReplicas(func(name string, s *api.Status) bool {
		s.Referenda[0].PaperWithdrawn = strings.HasPrefix(name, "O-")
		return true
	}, 2).poll(t, nil).View(0)
	if wantText(t, v, "its vote was withdrawn"); advises(v, "certify") {
		t.Error("it asks to certify a withdrawn vote")
	}
}

func TestAVoteWithoutPaperIsToBeCertified(t *testing.T) {
	for _, certified := range []bool{false, true} {
		v := newReplicas(func(name string, s *api.Status) bool {
			if certified && !strings.HasPrefix(name, "O-") {
				s.Referenda[0].Returns = &api.ReturnsStatus{Certified: true}
			}
			return true
		}, 2).poll(t, nil).View(0)
		if advises(v, "certify") == certified {
			t.Errorf("certified: %v, and the steps are %v", certified, v.Steps)
		}
	}
}

func TestATownThatOnlyLacksRelaysIsNotTakenForLost(t *testing.T) {
	r := newReplicas(func(_ string, s *api.Status) bool {
		s.Referenda[0].Phase, s.Relays.Reachable = api.Closed, 0
		return true
	}, 2)
	if v := r.poll(t, r.poll(t, nil)).View(0); advises(v, "declare-failed") || !advises(v, "its relays") {
		t.Errorf("the steps are %v", v.Steps)
	}
}
