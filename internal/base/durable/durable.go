// Package durable creates files and directories that survive a power cut, and
// but for [Replace] never replaces one: a key that is written over is lost for good.
package durable

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
)

// The modes of what only its owner may read, and of what anyone may.
const (
	Secret    fs.FileMode = 0o600
	SecretDir fs.FileMode = 0o700
	Public    fs.FileMode = 0o644
)

// unfinished follows the name of what is still being written.
const unfinished = ".unfinished-"

// Trip is called at each step of a write, and may fail it. Only tests set it.
var Trip atomic.Pointer[func(path string) error]

func step(path string) error {
	if trip := Trip.Load(); trip != nil {
		return (*trip)(path)
	}
	return nil
}

// WriteFile creates a file that holds data.
func WriteFile(path string, mode fs.FileMode, data []byte) error {
	return Create(path, mode, fillWith(data))
}

func fillWith(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// Create makes a file appear with all that fill writes, or not at all. Until then it has
// another name, so a crash leaves no half file that could never be replaced. It removes what a killed run has left of a secret.
func Create(path string, mode fs.FileMode, fill func(io.Writer) error) error {
	if mode == Secret {
		Tidy(path)
	}
	if _, err := os.Lstat(path); err == nil {
		return Exists(path)
	}
	return write(path, path+unfinished+rand.Text(), mode, fill, rename)
}

// write fills a draft, and has place give it its name.
func write(path, draft string, mode fs.FileMode, fill func(io.Writer) error, place func(draft, path string) error) error {
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = path
		return failure
	}
	buffered := bufio.NewWriter(file)
	if err = fill(buffered); err == nil {
		err = errors.Join(step(path), buffered.Flush(), file.Sync(), step(path))
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = place(draft, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return SyncDir(filepath.Dir(path))
}

// rename gives a file a name that nothing has. A link does that in one step, but the
// file systems of memory sticks have none.
func rename(draft, path string) error {
	if os.Link(draft, path) == nil {
		return errors.Join(step(path), os.Remove(draft))
	}
	if _, err := os.Lstat(path); err == nil {
		return Exists(path)
	}
	return os.Rename(draft, path)
}

// CreateDir makes a private directory appear with all that fill puts in it, or
// not at all. Until then it has another name, which fill is given. It removes what a killed run has left.
func CreateDir(path string, fill func(dir string) error) error {
	path = filepath.Clean(path)
	Tidy(path)
	if _, err := os.Lstat(path); err == nil {
		return Exists(path)
	}
	parent := filepath.Dir(path)
	if err := makeDirs(parent); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(parent, filepath.Base(path)+unfinished)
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

// Tidy removes what killed runs of [Create] or [CreateDir] have left of a path. It does what it can,
// since a draft that stays must not stop a write. It renames each first, so that a run which is still filling one
// fails, and cannot give half of it the final name.
func Tidy(path string) {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	for _, name := range names {
		if draft := filepath.Join(dir.Name(), name); IsDraft(name, filepath.Base(path)) {
			if doomed := path + unfinished + rand.Text(); os.Rename(draft, doomed) == nil {
				_ = os.RemoveAll(doomed)
			}
		}
	}
}

// makeDirs is os.MkdirAll with each new name made durable.
func makeDirs(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return err
	}
	if err := makeDirs(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, SecretDir); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// IsDraft reports whether a name is that of an unfinished file of the other name.
func IsDraft(name, of string) bool { return strings.HasPrefix(name, of+unfinished) }

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(step(path), dir.Sync(), dir.Close())
}

// Exists returns the error for a path that is taken.
func Exists(path string) error {
	return fmt.Errorf("%s: %w, and is never written over", path, fs.ErrExist)
}
