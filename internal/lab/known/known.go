// Package known marks the test of a bug that is still open as expected to fail.
package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// ShowVariable is the one that, if set in the environment, lets marked tests run and fail like any other.
const ShowVariable = "SHOW_KNOWN_BUGS"

// messageStart is what package testing puts before each message.
var messageStart = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: `)

// Bug is the first call in a test of the right behaviour that fails today. The name is that of a bug in
// docs/known-issues.md and in the README, and failure is a regular
// expression for what the test then prints. Any other message must match one of besides.
//
// The test runs in a process of its own, with the default flags. It is skipped if it fails in that way.
// If it passes, panics, or fails otherwise as well, it fails.
func Bug(t *testing.T, name, failure string, besides ...string) {
	t.Helper()
	if os.Getenv(ShowVariable) != "" {
		return
	}
	if err := failsWith(t, regexp.MustCompile(failure), besides...); err != nil {
		t.Fatalf("known bug %s: %v", name, err)
	}
	t.Skipf("known bug %s; to see it, set %s=1", name, ShowVariable)
}

func failsWith(t *testing.T, failure *regexp.Regexp, besides ...string) error {
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	test := exec.CommandContext(t.Context(), self, "-test.run="+strings.Join(levels, "/"))
	test.Env = append(os.Environ(), ShowVariable+"=1")
	output, err := test.CombinedOutput()
	switch {
	case err == nil:
		return errors.New("its test passes: take out the mark, and its entries in the README and in docs/")
	case !failure.Match(output) || test.ProcessState.ExitCode() != 1: // a panic exits with 2
		return fmt.Errorf("its test does not fail with %q alone (%w):\n%s", failure, err, output)
	}
	expected := regexp.MustCompile(strings.Join(append([]string{failure.String()}, besides...), "|"))
	for _, message := range messageStart.Split(string(output), -1)[1:] {
		if !expected.MatchString(message) {
			return fmt.Errorf("its test also says: %s", message)
		}
	}
	return nil
}
