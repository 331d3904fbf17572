// Package long keeps the longest tests out of a plain "go test ./...", which must pass on two cores.
// CI runs them all.
package long

import (
	"flag"
	"os"
	"testing"
)

// Variable is the one that, if set in the environment, lets the long tests run.
// A flag would not do, since a package that lacks it would refuse it.
const Variable = "LONG_TESTS"

// Wanted reports whether the long tests are to run.
func Wanted() bool { return os.Getenv(Variable) != "" }

// Pick returns the first of two sizes, or the second if the long tests are wanted.
func Pick[T any](small, large T) T {
	if Wanted() {
		return large
	}
	return small
}

// Only skips a test unless the long tests are wanted, or -run has chosen it.
func Only(t *testing.T) {
	t.Helper()
	if !Wanted() && flag.Lookup("test.run").Value.String() == "" {
		t.Skipf("it takes long; to run it, set %s=1", Variable)
	}
}
