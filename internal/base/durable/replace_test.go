package durable

import (
	"os"
	"path/filepath"
	"testing"

	"referendum/internal/base/must"
)

func TestReplaceLeavesOnlyTheNewContentUnderTheNewMode(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "wallet")
	must.Do(Replace(path, Public, []byte("the first")))
	must.Do(Replace(path, Secret, []byte("second")))
	content, mode := must.Get(os.ReadFile(path)), must.Get(os.Stat(path)).Mode()
	if files := must.Get(os.ReadDir(dir)); string(content) != "second" || mode != Secret || len(files) != 1 {
		t.Errorf("got %q with the mode %v, among %v", content, mode, files)
	}
}

func TestAFailedReplaceLeavesNoDraft(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "folder")
	must.Do(os.Mkdir(path, SecretDir))
	err := Replace(path, Secret, []byte("secret"))
	if files := must.Get(os.ReadDir(dir)); err == nil || len(files) != 1 {
		t.Errorf("got %v, and the files %v", err, files)
	}
}
