// Package planted compiles bugs into a copy of a package's tests by go's -overlay,
// so that the product holds no hook for them. It is for tests.
package planted

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/lab/long"
)

var wanted = flag.Bool("planted", false, "check that the tests catch planted bugs")

// A Patch replaces text that stands exactly once in a file of the module. The
// package under test must lie three folders deep.
type Patch = struct{ File, Old, New string }

// Build compiles the tests of the package under test from patched sources.
// Without -planted it skips the test, for it is slow.
func Build(t *testing.T, patches ...Patch) (binary string) {
	if !*wanted {
		t.Skip(".ci/run asks for it with -planted")
	}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, p := range patches {
		path, err := filepath.Abs(filepath.Join("..", "..", "..", p.File))
		check(err)
		source, err := os.ReadFile(cmp.Or(replace[path], path)) // with any earlier patch
		check(err)
		if n := strings.Count(string(source), p.Old); n != 1 {
			t.Fatalf("%s has %q %d times, so the patch no longer fits", p.File, p.Old, n)
		}
		replace[path] = filepath.Join(dir, strings.ReplaceAll(p.File, "/", "-"))
		check(os.WriteFile(replace[path], []byte(strings.Replace(string(source), p.Old, p.New, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	check(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	binary = filepath.Join(dir, "planted.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// FirstLineWith runs a program until it prints some text.
func FirstLineWith(t *testing.T, text, program string, args ...string) (line string, found bool) {
	ctx, stop := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), long.Variable+"=1") // a bug may show only under a late seed
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(out); !found && lines.Scan(); {
		line, found = lines.Text(), strings.Contains(lines.Text(), text)
	}
	stop()
	_ = cmd.Wait() // it was killed, or has failed as it should
	return line, found
}
