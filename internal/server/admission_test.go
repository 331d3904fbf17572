package server

import (
	"testing"

	"referendum/api"
	"referendum/internal/server/admission"
)

func TestAnOfficeCountsAsClosedOnlyIfItKnowsThatNothingIsOpen(t *testing.T) {
	s := &server{turns: &turns{}, admission: admission.New(admission.Config{Part: func() int { return 1 }})}
	if s.turns.snapshot.last.Store(&reading{}); s.hasNothingOpen() {
		t.Error("it does with no word of its referenda")
	}
	for second, want := range map[api.Phase]bool{api.Sealed: true, api.Pending: true, api.Open: false} {
		status := api.Status{Referenda: []api.ReferendumStatus{{Phase: api.Closed}, {Phase: second}}}
		if s.turns.snapshot.last.Store(&reading{status: status}); s.hasNothingOpen() != want {
			t.Errorf("with a second referendum that is %s, want %t", second, want)
		}
	}
}
