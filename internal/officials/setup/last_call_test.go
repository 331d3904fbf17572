package setup

import "testing"

func TestEveryPlanHasTenMinutesAfterLastCall(t *testing.T) {
	for text, want := range map[string]string{
		"version = 1": "10m0s", "version = 2": "10m0s", "version = 3": "10m0s", "version = 4": "10m0s",
		"version = 4\n[mixing]\nlast_call = \"9s\"": "9s",
	} {
		if p, err := parsePlan([]byte(text)); err != nil || p.Mixing.LastCall != want {
			t.Errorf("%q: got %+v, %v", text, p, err)
		}
	}
}
