package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// TestVoteAsAProcess has the real command wait for its code, on a pipe that stays open.
func TestVoteAsAProcess(t *testing.T) {
	s, f := newShell(t), federationtest.New(federationtest.Flat(1, 1))
	s.write("manifest", string(f.Manifest.Encode()))
	question := f.Manifest.Referenda[0].ID
	start := func(args string) (*exec.Cmd, io.Writer) {
		cmd := s.command(t.Context(), "exec referendum vote "+args)
		input := must.Get(cmd.StdinPipe())
		must.Do(cmd.Start())
		return cmd, input
	}

	cmd, _ := start("--wallet my.wallet " + question + "=yes")
	s.await("the list of processes without the choice or its length", func() bool {
		shown, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", cmd.Process.Pid))
		return string(shown) == "referendum vote\x00"
	})
	s.await("the command at its prompt", func() bool { // one of its threads is in a call on descriptor 0
		for _, thread := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", cmd.Process.Pid))) {
			call, err := os.ReadFile(thread)
			if errors.Is(err, os.ErrPermission) || strings.HasPrefix(string(call), fmt.Sprint(syscall.SYS_READ, " 0x0 ")) {
				return true
			}
		}
		return false
	})
	must.Do(cmd.Process.Signal(os.Interrupt))
	if err := cmd.Wait(); err == nil {
		t.Error("an interrupt at the prompt went unnoticed")
	}

	cmd, input := start("--wallet my.wallet --timeout 1ns -")
	fmt.Fprintf(input, "%s\n%s=no\n\n", f.Credentials[0][0].Code(), question)
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != exitNo {
		t.Errorf("it exited with %v", cmd.ProcessState)
	}
	if kept := must.Get(os.ReadFile(filepath.Join(s.dir, "my.wallet.choices"))); !strings.Contains(string(kept), `{"0":1}`) {
		t.Errorf("choices from standard input gave %s", kept)
	}
}
