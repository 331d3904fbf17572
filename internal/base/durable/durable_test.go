package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestNothingIsWrittenOver(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	if err := WriteFile(path, Secret, []byte("first")); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(path, Secret, []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second file: %v", err)
	}
	if err := CreateDir(dir, func(string) error { return nil }); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second directory: %v", err)
	}
	if data, err := os.ReadFile(path); string(data) != "first" {
		t.Errorf("got %q, %v", data, err)
	}
}

func TestAFailureLeavesNothing(t *testing.T) {
	dir, failure := t.TempDir(), errors.New("disk full")
	fileErr := Create(filepath.Join(dir, "file"), Secret, func(io.Writer) error { return failure })
	dirErr := CreateDir(filepath.Join(dir, "dir"), func(unfinished string) error {
		return errors.Join(WriteFile(filepath.Join(unfinished, "file"), Secret, nil), failure)
	})
	if left, _ := os.ReadDir(dir); !errors.Is(fileErr, failure) || !errors.Is(dirErr, failure) || len(left) > 0 {
		t.Errorf("got %v and %v, and left behind: %v", fileErr, dirErr, left)
	}
}

func TestAFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	err := Create(path, Secret, func(w io.Writer) error {
		if _, err := w.Write(make([]byte, 1<<16)); err != nil {
			return err
		}
		return WriteFile(path, Secret, []byte("after a crash, or by another process"))
	})
	data, _ := os.ReadFile(path)
	if left, _ := os.ReadDir(dir); !errors.Is(err, fs.ErrExist) || len(left) != 1 || len(data) >= 1<<16 {
		t.Errorf("got %v, and %d bytes in %v", err, len(data), left)
	}
}
