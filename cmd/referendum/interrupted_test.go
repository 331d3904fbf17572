package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"referendum/internal/base/durable"
	"referendum/internal/base/durable/durabletest"
	"referendum/internal/lab/long"
	"referendum/internal/node/disklog"
	"referendum/internal/officials/setup"
)

// inProcess returns an action that runs some lines of commands in a directory, which they call @.
func inProcess(t *testing.T, lines string) func(dir string) error {
	return func(dir string) error {
		for line := range strings.Lines(lines) {
			command, err := newParser(t.Context()).Parse(strings.Fields(strings.ReplaceAll(line, "@", dir)))
			if err == nil {
				err = command.Run()
			}
			if err != nil {
				return fmt.Errorf("%s: %w", strings.TrimSpace(line), err)
			}
		}
		return nil
	}
}

func hasKeyPair(name string) func(string) error {
	return func(dir string) error {
		key, err := setup.ReadKey(filepath.Join(dir, name+".key"))
		if err != nil {
			return err
		}
		if public, err := setup.ReadPublicKey(filepath.Join(dir, name+".pub")); err != nil || public != key.Public() {
			return errors.Join(err, errors.New("the two halves do not match"))
		}
		return nil
	}
}

func hasServers(keys string, n int) func(string) error {
	return func(dir string) error {
		if _, secrets, err := setup.ReadOffice(filepath.Join(dir, keys)); err != nil || len(secrets) != n {
			return errors.Join(err, fmt.Errorf("the office has %d servers", len(secrets)))
		}
		return nil
	}
}

// hasReplicas checks the three directories beneath one. Only those of a new office have a log.
func hasReplicas(path string, isNew bool) func(string) error {
	return func(dir string) error {
		for i := range 3 {
			d, err := setup.Open(filepath.Join(dir, path, fmt.Sprint("replica-", i)))
			if err != nil {
				return err
			}
			if log, _ := os.ReadFile(filepath.Join(d.DataDir(), disklog.LogFile)); len(log) > 0 != isNew {
				return fmt.Errorf("the log has %d bytes", len(log))
			}
		}
		return nil
	}
}

// The package vault has the same test of `secrets relock` and `secrets destroy`, which take a whole vote.
func TestCommandsThatMakeSecretsCanBeStoppedAtEachWrite(t *testing.T) {
	long.Only(t)
	v := &vote{shell: newShell(t), officials: readGuide(t, "officials.md")}
	list, addresses := "id,name,office\n", func() string {
		return fmt.Sprintf(" --address %s --address %s --address %s", reserveAddress(t), reserveAddress(t), reserveAddress(t))
	}
	for i := range 100 {
		list += fmt.Sprintf("%d,Anna Rossi,ISLE\n", i)
	}
	v.write("residents.csv", list)
	v.write("plan.toml", v.officials.take(t, "toml", "Write the plan"))
	const officials = " --official @/chair.pub --official @/clerk.pub --official @/deputy.pub"
	office := "office ISLE --name Isle --parent LV --roll @/isle/roll" + officials + addresses() + " --out @/"
	prepare := func(lines string) {
		if err := inProcess(t, lines)(v.dir); err != nil {
			t.Fatal(err)
		}
	}
	prepare("keygen @/chair\nkeygen @/clerk\nkeygen @/deputy\nroll import @/residents.csv --office ISLE --out @/isle\n" +
		office + "isle/keys\noffice LV --name Lanvale --out @/lv/keys" + officials + addresses())
	v.run("mkdir entries && cp */keys/*.json entries && referendum manifest freeze plan.toml --entries entries --key chair.key --roll isle/roll")
	m, err := setup.ReadManifest(filepath.Join(v.dir, "manifest"))
	if err != nil {
		t.Fatal(err)
	}
	fingerprint := fmt.Sprintf(" --fingerprint %x", m.Hash[:16])
	frozen := " --manifest @/manifest --roll @/isle/roll" + fingerprint
	rebuild := func(dir, backup string) string {
		return "rebuild @/" + dir + " --backup @/" + backup + " --key @/chair.key --key @/clerk.key" + fingerprint
	}
	prepare("secrets backup @/isle/keys --out @/backup" + frozen + "\n" + rebuild("run", "backup"))

	for name, c := range map[string]struct {
		command string
		whole   func(dir string) error
	}{
		"keygen":         {"keygen @/new", hasKeyPair("new")},
		"passphrase":     {"passphrase @/chair.key --remove", hasKeyPair("chair")},
		"roll import":    {"roll import @/residents.csv --office ISLE --out @/new", func(dir string) error { _, err := os.Stat(dir + "/new/roll"); return err }},
		"office":         {office + "new", hasServers("new", 3)},
		"doors":          {"doors @/isle/keys --address " + reserveAddress(t), hasServers("isle/keys", 4)},
		"secrets renew":  {"secrets renew @/isle/keys --out @/new", hasServers("new", 3)},
		"init":           {"init @/new --keys @/isle/keys" + frozen, hasReplicas("new", true)},
		"init --replace": {"init @/new --replace --keys @/isle/keys" + frozen, hasReplicas("new", false)},
		"secrets backup": {"secrets backup @/isle/keys --out @/new" + frozen, inProcess(t, rebuild("trial", "new"))},
		"rebuild":        {rebuild("new", "backup"), hasReplicas("new", false)},
		"amend request": {"amend request @/run/replica-0 --out @/new", func(dir string) error {
			_, err := os.Stat(dir + "/new")
			return errors.Join(err, hasReplicas("run", false)(dir))
		}},
	} {
		t.Run(name, func(t *testing.T) { durabletest.EachStep(t, v.dir, inProcess(t, c.command), c.whole) })
	}

	t.Run("init --replace from a full disk", func(t *testing.T) {
		isFull := func(path string) error {
			if strings.HasPrefix(path, filepath.Join(v.dir, "isle")) {
				return syscall.ENOSPC
			}
			return nil
		}
		durable.Trip.Store(&isFull)
		defer durable.Trip.Store(nil)
		err := inProcess(t, "init @/new --replace --keys @/isle/keys"+frozen)(v.dir)
		if made, _ := setup.MadeFor(m.Hash, v.dir); err != nil || len(made) == 0 {
			t.Errorf("the manifest's folder has a record of %v: %v", made, err)
		}
	})
}
