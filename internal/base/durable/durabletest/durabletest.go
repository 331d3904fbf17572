// Package durabletest stops an action at each of its writes in turn, and has it repeated.
package durabletest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"referendum/internal/base/durable"
)

var errKilled = errors.New("killed")

// EachStep runs an action on copies of a directory. It has each step of the action fail, and kills the action there too.
// It then repeats the action, which must leave the copy whole, and no draft of a secret. The repeat may fail only if it had nothing to do.
//
// The action must write in its own goroutine, and the test must not be parallel.
func EachStep(t *testing.T, before string, action, whole func(dir string) error) {
	t.Helper()
	for _, fault := range []error{syscall.EIO, errKilled} {
		for step := 1; ; step++ {
			dir := copyOf(t, before)
			struck, first := interrupt(dir, step, fault, action)
			if !struck {
				if err := errors.Join(first, whole(dir)); err != nil || step == 1 {
					t.Fatalf("without a fault it takes %d steps: %v", step-1, err)
				}
				break
			}
			wasWhole := whole(dir) == nil
			if first == nil && !wasWhole {
				t.Fatalf("at step %d it has overlooked: %v", step, fault)
			}
			if err := action(dir); err != nil && !wasWhole {
				t.Fatalf("after %q at step %d it cannot be repeated: %v", fault, step, err)
			}
			if err := errors.Join(whole(dir), checkNoSecretDraft(dir)); err != nil {
				t.Fatalf("after %q at step %d and a repeat: %v", fault, step, err)
			}
		}
	}
}

func interrupt(dir string, step int, fault error, action func(string) error) (struck bool, err error) {
	trip := func(path string) error {
		if !strings.HasPrefix(path, dir) {
			return nil
		}
		if step--; step != 0 {
			return nil
		}
		if struck = true; errors.Is(fault, errKilled) {
			panic(errKilled)
		}
		return fault
	}
	durable.Trip.Store(&trip)
	defer func() {
		durable.Trip.Store(nil)
		if cause := recover(); cause == errKilled { //nolint:errorlint // it is the value of the panic above
			err = errKilled
		} else if cause != nil {
			panic(cause)
		}
	}()
	err = action(dir)
	return struck, err
}

func copyOf(t *testing.T, before string) string {
	t.Helper()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err = errors.Join(err, os.CopyFS(dir, os.DirFS(before))); err == nil {
		err = filepath.WalkDir(before, func(path string, entry fs.DirEntry, _ error) error {
			info, err := entry.Info()
			if err != nil {
				return err
			}
			return os.Chmod(dir+strings.TrimPrefix(path, before), info.Mode().Perm())
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func checkNoSecretDraft(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.Contains(entry.Name(), ".unfinished-") {
			return err
		}
		if info, err := entry.Info(); err != nil || info.Mode().Perm() != durable.Public {
			return errors.Join(err, errors.New(path+" is left"))
		}
		return nil
	})
}
