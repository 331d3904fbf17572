//go:build unix

package setup

import (
	"os"
	"path/filepath"
	"syscall"
)

// giveToOwnerOfFolder makes a file that this process has written belong to whoever owns its folder.
func giveToOwnerOfFolder(path string) error {
	folder, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	owner, known := folder.Sys().(*syscall.Stat_t)
	if !known || os.Geteuid() != 0 || owner.Uid == 0 { // only root can give a file away
		return nil
	}
	return os.Lchown(path, int(owner.Uid), int(owner.Gid))
}
