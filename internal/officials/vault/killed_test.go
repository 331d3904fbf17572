package vault

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"referendum/internal/base/durable/durabletest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

// The first run got as far as the secrets, which come last.
func TestAKilledRebuildCanBeRepeated(t *testing.T) {
	t.Parallel()
	b, _ := townsBackup(3)
	dir := t.TempDir()
	must.Get(setup.Write(dir, b.Contents(0)))
	must.Do(os.Remove(filepath.Join(dir, "secrets")))
	if _, err := setup.Write(dir, b.Contents(0)); err != nil {
		t.Error(err)
	}
}

func TestARebuildTakesUpOnlyWhatItWouldWriteItself(t *testing.T) {
	t.Parallel()
	b, _ := townsBackup(3)
	for file, takenUp := range map[string]bool{
		"": true, "secrets.unfinished-ABC": true, "data/log": false, "notes.txt": false, "secrets": false, "manifest": false, "roll": false,
	} {
		dir := t.TempDir()
		must.Get(setup.Write(dir, b.Contents(0)))
		path := filepath.Join(dir, file)
		if file != "" {
			must.Do(os.WriteFile(path, []byte("precious"), 0o600))
		}
		d, err := setup.Write(dir, b.Contents(0))
		if (err == nil) != takenUp {
			t.Fatalf("with %q: %v", file, err)
		}
		if left, _ := os.ReadFile(path); (string(left) == "precious") == takenUp {
			t.Errorf("%q holds %q", file, left)
		}
		if takenUp {
			must.Do(d.Unmake()) // as when another replica's directory cannot be made
			must.Get(setup.Open(dir))
		}
	}
}

// The first run is killed after each of its steps. A hard link shows the old bytes.
func TestARepeatedRelockErasesWhatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	b, file := townsBackup(3)
	relocked := must.Get(b.Lock(publicOf(keys[1:]...)))
	for done := range len(Copy{}.steps()) {
		path := filepath.Join(t.TempDir(), "backup")
		must.Do(os.WriteFile(path, file, 0o600))
		must.Do(os.Link(path, path+".link"))
		for _, step := range (Copy{Path: path, remains: relocked}).steps()[:done] {
			must.Do(step())
		}
		if !must.Get(FinishErasing(path)) {
			must.Do(b.Relock(path, publicOf(keys[1:]...)))
		}
		if old := must.Get(os.ReadFile(path + ".link")); !bytes.Equal(old, make([]byte, len(file))) {
			t.Errorf("after %d steps the old bytes are still there", done)
		}
		if _, err := must.Get(ReadLocked(path)).Open(keys[len(keys)-2:]); err != nil {
			t.Errorf("after %d steps: %v", done, err)
		}
		if left := must.Get(os.ReadDir(filepath.Dir(path))); len(left) != 2 {
			t.Errorf("after %d steps these are left: %v", done, left)
		}
	}
}

// The relock was killed while it wrote the new backup, and was never repeated.
func TestDestroyErasesTheDraftOfAKilledRelock(t *testing.T) {
	t.Parallel()
	_, file := townsBackup(3)
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	path, draft := filepath.Join(dir, "backup"), filepath.Join(dir, ".backup.being-written.unfinished-ABC")
	must.Do(os.WriteFile(path, file, 0o600))
	must.Do(os.WriteFile(draft, file, 0o600))
	must.Do(os.Link(draft, link))
	must.Do(Copy{Path: path}.Destroy())
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 || !bytes.Equal(must.Get(os.ReadFile(link)), make([]byte, len(file))) {
		t.Errorf("the draft is not erased, and these are left: %v", left)
	}
}

// The first run is killed after each of its steps, and after the last. It was given a symbolic link.
func TestAKilledDestroyOfABackupCanBeRepeated(t *testing.T) {
	t.Parallel()
	b, file := townsBackup(3)
	other, _ := townsBackup(4)
	for done := range len(Copy{}.steps()) + 1 {
		path := filepath.Join(t.TempDir(), "backup")
		must.Do(os.WriteFile(path, file, 0o600))
		must.Do(errors.Join(os.Link(path, path+".hard"), os.Symlink("backup", path+".soft")))
		_, first, err := FindCopies(b.Manifest, []string{path + ".soft"})
		must.Do(err)
		for _, step := range first[0].steps()[:done] {
			must.Do(step())
		}
		must.Get(FinishErasing(path + ".soft"))
		office, copies, err := FindCopies(b.Manifest, []string{path + ".soft"})
		if err != nil || office != b.Office {
			t.Fatalf("after %d steps the backup is that of office %d: %v", done, office, err)
		}
		must.Do(copies[0].Destroy())
		if exists(path) || !bytes.Equal(must.Get(os.ReadFile(path+".hard")), make([]byte, len(file))) {
			t.Errorf("after %d steps the backup is not erased", done)
		}
		if _, _, err := FindCopies(b.Manifest, []string{path + "-mistyped"}); err == nil {
			t.Error("a mistyped path passes for a destroyed backup")
		}
		if _, _, err := FindCopies(other.Manifest, []string{path}); err == nil {
			t.Error("the tombstone passes for that of another vote")
		}
	}
}

func TestRelockAndDestroyCanBeStoppedAtEachWrite(t *testing.T) {
	b, file := townsBackup(3)
	before, successors := t.TempDir(), publicOf(keys[1:]...)
	must.Do(os.WriteFile(filepath.Join(before, "backup"), file, 0o600))
	must.Get(setup.Write(filepath.Join(before, "replica"), b.Contents(0)))
	// leavesNone fails if any file has some bytes.
	leavesNone := func(dir string, secret []byte) error {
		return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, secret) {
				return errors.New(path + " has the secret")
			}
			return err
		})
	}
	t.Run("relock", func(t *testing.T) {
		durabletest.EachStep(t, before, func(dir string) error {
			if _, err := FinishErasing(dir + "/backup"); err != nil {
				return err
			}
			return b.Relock(dir+"/backup", successors)
		}, func(dir string) error {
			locked, err := ReadLocked(dir + "/backup")
			if err == nil {
				_, err = locked.Open(keys[len(keys)-2:])
			}
			return errors.Join(err, leavesNone(dir, file))
		})
	})
	t.Run("destroy", func(t *testing.T) {
		durabletest.EachStep(t, before, func(dir string) error {
			paths := []string{dir + "/backup", dir + "/replica"}
			for _, path := range paths {
				if _, err := FinishErasing(path); err != nil {
					return err
				}
			}
			_, copies, err := FindCopies(b.Manifest, paths)
			for i := 0; err == nil && i < len(copies); i++ {
				err = copies[i].Destroy()
			}
			return err
		}, func(dir string) error {
			_, err := os.Stat(dir + "/replica/secrets") // which keeps the signing key
			return errors.Join(err, leavesNone(dir, file), leavesNone(dir, b.Secrets[0].Encode()))
		})
	})
}
