package vault

import (
	"os"
	"path/filepath"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

func TestTheLastCopiesIncludeThoseThatInitLeftBehind(t *testing.T) {
	t.Parallel()
	b, _ := townsBackup(3)
	dir := must.Get(filepath.EvalSymlinks(t.TempDir()))
	at := func(name string) string { return filepath.Join(dir, name) }
	spec := federationtest.Flat(3, 1)
	spec.Seed = 7
	next := federationtest.New(spec)
	must.Get(setup.Write(at("named"), b.Contents(0)))
	must.Get(setup.Write(at("north/replica-1"), b.Contents(1)))
	must.Get(setup.Write(at("single"), b.Contents(2)))
	must.Get(setup.Write(at("reused"), (&Backup{Manifest: next.Manifest, Roll: next.Rolls[0], Secrets: next.Secrets[0]}).Contents(0)))
	for _, made := range []string{"named", "north", "single", "reused", "moved"} {
		must.Do(setup.NoteMade(b.Manifest, at(made), at("named")))
	}
	_, named, err := FindCopies(b.Manifest, []string{at("named")})
	must.Do(err)
	copies := must.Get(WithMade(b.Manifest, named, dir))
	if len(copies) != 3 || copies[1].Path != at("north/replica-1/secrets") || copies[2].Path != at("single/secrets") {
		t.Fatalf("it has found %d copies", len(copies))
	}
	for _, step := range copies[1].steps()[:4] { // it is killed between the two renames
		must.Do(step())
	}
	if left := must.Get(WithMade(b.Manifest, named, dir)); len(left) != 2 || exists(copies[1].Path+oldSuffix) {
		t.Errorf("a second run finds %d copies, or does not finish the one that was begun", len(left))
	}
}

func TestTheLastCopiesIncludeOneBehindASymbolicLink(t *testing.T) {
	t.Parallel()
	b, _ := townsBackup(3)
	named, made, moved := t.TempDir(), t.TempDir(), t.TempDir()
	must.Get(setup.Write(named, b.Contents(0)))
	must.Get(setup.Write(moved, b.Contents(1)))
	must.Do(os.Symlink(moved, filepath.Join(made, "replica-1")))
	must.Do(setup.NoteMade(b.Manifest, made, named))
	_, copies, err := FindCopies(b.Manifest, []string{named})
	must.Do(err)
	if copies = must.Get(WithMade(b.Manifest, copies, named)); len(copies) != 2 {
		t.Errorf("it has found %d copies", len(copies))
	}
}
