package main

import (
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
)

// A test code has no vote in any question, so that nobody voted with it must not reassure its holder.
func TestATestCodeShowsNothingAboutAResident(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(40)
	spec.Test = federationtest.Test{Codes: 30}
	s, n := newShell(t), publictest.Start(t, federationtest.New(spec))
	must.Get(audit.Download(t.Context(), n.Client(), s.dir, audit.Options{}))
	said, status := s.try("referendum verify --archive . --code " + n.TestCodes(0)[0].Code())
	if status != exitFailure || !strings.Contains(said, "only for the test") {
		t.Errorf("it ends with %d, and says:\n%s", status, said)
	}
}
