package main

import (
	"bufio"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

func TestAReplicaOutlivesItsTerminalAndItsLog(t *testing.T) {
	s, spec := newShell(t), federationtest.Flat(40)
	spec.Address = func(id federation.ReplicaID) string { return s.address(fmt.Sprint(id)) }
	f := federationtest.New(spec)
	dir := must.Get(setup.Write(filepath.Join(s.dir, "replica"), setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[0][0], Roll: f.Rolls[0]}))

	serve := s.command(t.Context(), "exec referendum serve "+dir.Path)
	log := must.Get(serve.StderrPipe())
	must.Do(serve.Start())
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), `"serving"`); {
		if !lines.Scan() {
			t.Fatal("the replica did not start: ", serve.Wait())
		}
	}
	must.Do(log.Close())
	must.Do(serve.Process.Signal(syscall.SIGHUP))
	must.Do(serve.Process.Signal(syscall.SIGTERM)) // on which it writes to its log
	if err := serve.Wait(); err != nil {
		t.Errorf("the replica ended with %v, want a clean stop", err)
	}
}
