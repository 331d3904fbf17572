package vault

import (
	"os"
	"path/filepath"
	"testing"

	"referendum/internal/base/durable"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/officials/setup"
)

// The first run got as far as the secrets, which come last.
func TestAKilledRebuildCanBeRepeated(t *testing.T) {
	t.Parallel()
	known.Bug(t, "killed-rebuild-or-relock", "is not empty")
	b, _ := townsBackup(3)
	dir := t.TempDir()
	must.Get(setup.Write(dir, b.Contents(0)))
	must.Do(os.Remove(filepath.Join(dir, "secrets")))
	if _, err := setup.Write(dir, b.Contents(0)); err != nil {
		t.Error(err)
	}
}

// The first run got as far as the zeros, which come last. A hard link shows the old bytes.
func TestARepeatedRelockErasesWhatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	known.Bug(t, "killed-rebuild-or-relock", "the old bytes are still there")
	b, file := townsBackup(3)
	path := filepath.Join(t.TempDir(), "backup")
	must.Do(os.WriteFile(path, file, 0o600))
	must.Do(os.Link(path, path+".link"))
	must.Do(durable.Replace(path, durable.Secret, must.Get(b.Lock(publicOf(keys[1:]...)))))
	must.Do(b.Relock(path, publicOf(keys[1:]...)))
	if _, err := ReadLocked(path + ".link"); err == nil {
		t.Error("the old bytes are still there")
	}
}
