package vault

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"referendum/internal/base/durable"
)

// These follow the name of a file that is being erased. The old bytes keep a name until they are
// zeros, so that a second run can finish what a killed one began. Hard links would need no second
// name, but the file systems of memory sticks have none.
const (
	oldSuffix  = ".being-erased"
	nextSuffix = ".being-written"
)

// tombstoneSuffix follows the name of a backup that has been destroyed.
const tombstoneSuffix = ".erased"

// Destroy takes the secrets out of the file, and writes zeros over the bytes that held them, which also reaches any hard link.
func (c Copy) Destroy() error {
	if c.tombstone != nil && !exists(c.Path) { // an earlier run has moved it
		return finishErasing(c.Path)
	}
	for _, step := range c.steps() {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// steps lists what Destroy does. What remains is on the disk before the old file moves, so no crash costs it.
func (c Copy) steps() []func() error {
	return []func() error{
		func() error { return finishErasing(c.Path) },
		func() error {
			file, err := os.OpenFile(c.Path, os.O_WRONLY, 0) // a file that cannot be erased stays as it is
			if err != nil {
				return err
			}
			return file.Close()
		},
		func() error {
			if c.tombstone != nil {
				return durable.Replace(c.Path+tombstoneSuffix, durable.Public, c.tombstone)
			}
			if c.remains == nil {
				return nil
			}
			return durable.Replace(c.Path+nextSuffix, durable.Secret, c.remains)
		},
		func() error { return rename(c.Path, c.Path+oldSuffix) },
		func() error { return placeNext(c.Path) },
		func() error { return finishErasing(c.Path) },
	}
}

// finishErasing goes on with a Destroy that has moved the old file, and takes back one that has not.
// It does nothing if none was interrupted.
func finishErasing(path string) error {
	if !exists(path + oldSuffix) {
		return takeBackNext(path)
	}
	if err := placeNext(path); err != nil {
		return err
	}
	if err := zero(path + oldSuffix); err != nil {
		return err
	}
	return errors.Join(os.Remove(path+oldSuffix), durable.SyncDir(filepath.Dir(path)))
}

// takeBackNext erases what was written to take the place of a file that is still there, whether or not it was finished.
func takeBackNext(path string) error {
	if !exists(path) {
		return nil
	}
	dir, next := filepath.Dir(path), filepath.Base(path)+nextSuffix
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if file := filepath.Join(dir, entry.Name()); entry.Name() == next || durable.IsDraft(entry.Name(), "."+next) {
			err = errors.Join(err, zero(file), os.Remove(file))
		}
	}
	return err
}

// FinishErasing completes what a killed `secrets relock` or `secrets destroy` has left of a file, or of
// the files in a directory. It reports whether there was anything.
func FinishErasing(path string) (found bool, err error) {
	path = behindLinks(path)
	files := []string{path}
	entries, _ := os.ReadDir(path) // none, unless it is a directory
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == oldSuffix {
			files = append(files, filepath.Join(path, name[:len(name)-len(oldSuffix)]))
		}
	}
	for _, file := range files {
		found = found || exists(file+oldSuffix)
		err = errors.Join(err, finishErasing(file))
	}
	return found, err
}

// behindLinks returns the path that a symbolic link leads to, even if that file is between two names, or gone.
func behindLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	target, err := os.Readlink(path)
	switch {
	case err != nil:
		return path
	case filepath.IsAbs(target):
		return target
	}
	return filepath.Join(filepath.Dir(path), target)
}

func placeNext(path string) error {
	if exists(path) || !exists(path+nextSuffix) {
		return nil
	}
	return rename(path+nextSuffix, path)
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(to))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func zero(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.WriteAt(make([]byte, size), 0)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
