package narrow

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// Apart runs this program again with some arguments, in a new network namespace, and waits for it to end.
// A user other than root gets a user namespace too, in which to be root.
func Apart(ctx context.Context, args ...string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, self, args...) //nolint:gosec // this program again
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// With a process group of its own, it hears of Ctrl-C only once, from here.
	apart := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if command.SysProcAttr = apart; os.Geteuid() != 0 {
		apart.Cloneflags |= syscall.CLONE_NEWUSER
		apart.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		apart.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	runtime.LockOSThread() // the kernel signals the child when the thread that made it ends
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return fmt.Errorf("a limit on packets needs a network namespace, which this system allows only to root, if at all: %w", err)
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("in its network namespace: %w", err)
	}
	return nil
}
