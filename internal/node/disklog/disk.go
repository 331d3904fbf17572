package disklog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"referendum/internal/base/durable"
)

// A Disk holds a replica's files.
type Disk interface {
	// Open opens a file for this process alone. A missing file is created
	// empty, and its name survives a loss of power.
	Open(name string) (File, error)
	// Free returns by how many bytes the files can grow.
	Free() (int64, error)
}

// A File may be read while it is written. A loss of power may leave anything in
// place of what was written since the last Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// Dir is the Disk in the directory with this path. The directory is created if
// it is missing.
type Dir string

// Open implements [Disk].
func (d Dir) Open(name string) (File, error) {
	dir := filepath.Clean(string(d))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, name)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &osFile{File: file, lock: flock.New(path)}
	if err := f.claim(dir); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Free implements [Disk].
func (d Dir) Free() (int64, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(string(d), &disk); err != nil {
		return 0, fmt.Errorf("measuring the disk of %s: %w", d, err)
	}
	return int64(disk.Bavail * uint64(disk.Bsize)), nil
}

type osFile struct {
	*os.File
	lock *flock.Flock
}

func (f *osFile) claim(dir string) error {
	locked, err := f.lock.TryLock()
	if err != nil {
		return err
	}
	if !locked {
		return fmt.Errorf("%s is in use by another process", f.Name())
	}
	// Whoever first wrote to the file had made its name durable.
	if size, err := f.Size(); err != nil || size > 0 {
		return err
	}
	return errors.Join(durable.SyncDir(dir), durable.SyncDir(filepath.Dir(dir)))
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Close() error { return errors.Join(f.File.Close(), f.lock.Close()) }
