// Package durable creates files and directories that survive a power cut, and
// never replaces one: a key that is written over is lost for good.
package durable

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// The modes of what only its owner may read, and of what anyone may.
const (
	Secret    fs.FileMode = 0o600
	SecretDir fs.FileMode = 0o700
	Public    fs.FileMode = 0o644
)

// WriteFile creates a file that holds data.
func WriteFile(path string, mode fs.FileMode, data []byte) error {
	return Create(path, mode, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// Create creates a file and has fill write it. On an error it leaves no file.
func Create(path string, mode fs.FileMode, fill func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return exists(path)
	}
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	if err = fill(buffered); err == nil {
		err = errors.Join(buffered.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncDir(filepath.Dir(path))
}

// CreateDir makes a private directory appear with all that fill puts in it, or
// not at all. Until then it has another name, which fill is given.
func CreateDir(path string, fill func(dir string) error) error {
	path = filepath.Clean(path)
	if _, err := os.Lstat(path); err == nil {
		return exists(path)
	}
	parent := filepath.Dir(path)
	if err := os.MkdirAll(parent, SecretDir); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(parent, filepath.Base(path)+".unfinished-")
	if err != nil {
		return err
	}
	if err = fill(draft); err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(draft))
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func exists(path string) error {
	return fmt.Errorf("%s: %w, and is never written over", path, fs.ErrExist)
}
