package durable

import (
	"io/fs"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Replace writes a file that may exist already. A crash leaves either all the old content or all
// the new, and only the new once Replace has returned. The file gets the mode, whatever it had.
func Replace(path string, mode fs.FileMode, data []byte) error {
	dir := filepath.Dir(path)
	// The draft stands beside the file, so that no secret passes through a shared directory.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // it only removes a draft that was never put in place
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(dir)
}
