package monitor_test

import (
	"cmp"
	"strings"
	"testing"

	"referendum/api"
	"referendum/internal/base/must"
)

func TestEachServersReleaseIsShown(t *testing.T) {
	r := newReplicas(nil, 2)
	top := r.Manifest().Offices[0].ID
	r.change = func(name string, s *api.Status) bool {
		s.Release = cmp.Or(map[string]string{top + "/0": "1.1.0", top + "/1": "\x1b[2J"}[name], "1.0.0")
		return name != top+"/2"
	}
	view := r.poll(t, nil).View(0)
	var shown strings.Builder
	must.Do(view.WriteText(&shown))
	must.Do(view.WriteJSON(&shown))
	for _, want := range []string{"Release 1.1.0 on " + top + "/0.\n", "Release unknown on " + top + "/1.\n", `{"release":"1.1.0","servers":["` + top + `/0"]}`} {
		if !strings.Contains(shown.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &shown)
		}
	}
	if len(view.Releases[0].Servers) != 6 || view.Own[0].Release != "1.1.0" || view.Own[2].Release != "" {
		t.Errorf("%v, and of its own %+v", view.Releases, view.Own)
	}
}
