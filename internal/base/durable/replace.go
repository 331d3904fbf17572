package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Replace writes a file that may exist already. A crash leaves either all the old content or all
// the new, and only the new once Replace has returned. The file gets the mode, whatever it had.
func Replace(path string, mode fs.FileMode, data []byte) error {
	// The draft stands beside the file, so that no secret passes through a shared directory.
	dir, name := filepath.Split(path)
	draft := dir + "." + name + unfinished + rand.Text()
	return write(path, draft, mode, func(w io.Writer) error {
		if info, err := os.Stat(draft); err != nil || info.Mode().Perm() != mode { // by the umask
			if err := os.Chmod(draft, mode); err != nil {
				return err
			}
		}
		return fillWith(data)(w)
	}, os.Rename)
}

// RemoveDrafts removes what crashes in [Replace] have left of some files in a directory. Nobody may be replacing those.
func RemoveDrafts(dir string, names ...string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		for _, name := range names {
			if IsDraft(entry.Name(), "."+name) {
				err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
			}
		}
	}
	return err
}
