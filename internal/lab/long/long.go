// Package long keeps the longest tests out of a plain "go test ./...", which must pass on two cores.
// CI runs them all.
package long

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"

	"referendum/internal/base/must"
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
	if !Wanted() && !isSet("test.run") {
		t.Skipf("it takes long; to run it, set %s=1", Variable)
	}
}

// SampleOnSmallMachine is for the TestMain of a package that has hundreds of slow tests. On fewer than four cores it
// leaves out about two in three, unless the long tests are wanted, or -run or -skip has made a choice.
func SampleOnSmallMachine() {
	if flag.Parse(); runtime.NumCPU() >= 4 || Wanted() || isSet("test.run") || isSet("test.skip") {
		return
	}
	fmt.Printf("On so few cores only a third of these tests run. To run all, set %s=1.\n", Variable)
	must.Do(flag.Set("test.skip", "^(...)*..?$")) // the names whose length is no multiple of three
}

func isSet(name string) bool { return flag.Lookup(name).Value.String() != "" }
