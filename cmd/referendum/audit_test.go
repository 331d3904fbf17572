package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
)

func TestAuditExitStatus(t *testing.T) {
	n := publictest.Start(t, federationtest.New(federationtest.Flat(40, 40)))
	for office := range 2 {
		n.SealLog(record.NewBox(n.Manifest, office, 0).Seal())
	}
	n.SealParent(n.Manifest.Top, 0)
	write := func(name string, data []byte) func(string) error {
		return func(dir string) error { return os.WriteFile(filepath.Join(dir, name), data, 0o600) }
	}
	remove := func(dir string) error { return os.RemoveAll(filepath.Join(dir, "offices", "M1")) }

	for _, c := range []struct {
		name   string
		change func(dir string) error
		args   []string
		want   int
	}{
		{"whole", write("trusted", n.Frozen), []string{"--manifest", "trusted", "--json"}, 0},
		{"another manifest", write("trusted", federationtest.New(federationtest.Flat(41, 40)).Frozen), []string{"--manifest", "trusted"}, exitAuditWrong},
		{"a damaged manifest", write("manifest", n.Frozen[1:]), nil, exitFailure},
		{"an altered roll", write("offices/M1/roll", n.Rolls[0].Encode()), nil, exitAuditWrong},
		{"a missing office", remove, nil, exitAuditIncomplete},
		{"a missing office that was not asked for", remove, []string{"--office", "M0"}, 0},
		{"an unknown referendum", remove, []string{"--referendum", "other"}, exitFailure},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "archive")
			if _, err := audit.Download(t.Context(), n.Client(), dir, audit.Options{}); err != nil {
				t.Fatal(err)
			}
			if err := c.change(dir); err != nil {
				t.Fatal(err)
			}
			args := append([]string{"audit", dir}, c.args...)
			if i := slices.Index(args, "trusted"); i >= 0 {
				args[i] = filepath.Join(dir, args[i])
			}
			if got := run(t.Context(), args); got != c.want {
				t.Errorf("exit status %d, want %d", got, c.want)
			}
		})
	}
}

// audited runs the command with its output going to a file, and returns what it printed.
func audited(t *testing.T, flag int, args ...string) (status int, printed string) {
	name := filepath.Join(t.TempDir(), "printed")
	file := must.Get(os.OpenFile(name, os.O_CREATE|flag, 0o600))
	defer func(stdout *os.File) { os.Stdout, _ = stdout, file.Close() }(os.Stdout)
	os.Stdout = file
	return run(t.Context(), append([]string{"audit"}, args...)), string(must.Get(os.ReadFile(name)))
}

func TestAuditOfAnOfficeThatWasRecordedAsFailed(t *testing.T) {
	n, dir := publictest.Start(t, federationtest.New(federationtest.Flat(40, 40))), filepath.Join(t.TempDir(), "archive")
	n.SealLog(record.NewBox(n.Manifest, 0, 0).Seal())
	n.SealParent(n.Manifest.Top, 0)
	for _, want := range []int{exitAuditIncomplete, 0} { // without a seal, and with a late one
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		if status, printed := audited(t, os.O_WRONLY, dir, "--office", "M1"); status != want || !strings.Contains(printed, "no total counts its") {
			t.Errorf("exit status %d, want %d, after\n%s", status, want, printed)
		}
		if status, _ := audited(t, os.O_WRONLY, dir); status != 0 {
			t.Errorf("the whole vote's audit exits with %d", status)
		}
		n.SealLog(record.NewBox(n.Manifest, 1, 0).Seal())
	}
	if status, _ := audited(t, os.O_RDONLY, dir); status != exitFailure {
		t.Errorf("an audit that cannot print exits with %d", status)
	}
}
