package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

// TestRecovery loses every machine of all of NORTH's holders, and follows docs/backup.md.
func TestRecovery(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a referendum to close")
	}
	t.Parallel()
	t.Cleanup(cores.Take())
	const voters, votingTime = 24, 15 * time.Second
	v, backup, now := &vote{shell: newShell(t)}, readGuide(t, "backup.md"), time.Now()
	f := federationtest.New(federationtest.Spec{
		Offices: []federationtest.Office{
			{ID: "NORTH", Parent: "LV", Voters: voters}, {ID: "SOUTH", Parent: "LV"}, {ID: "ISLE", Parent: "LV"}, {ID: "WEST", Parent: "LV"}, {ID: "LV"},
		},
		Referenda: []federation.DraftReferendum{{ID: "rail", Opens: now, Closes: now.Add(votingTime)}},
		Mixing:    federation.Mixing{Batch: voters, Floor: federation.MinFloor, Patience: time.Second, LastCall: time.Second, Overtime: time.Second},
		Address:   func(id federation.ReplicaID) string { return v.address(fmt.Sprint(id)) },
	})
	v.manifest = f.Manifest
	v.write("manifest", string(f.Frozen))
	for office, all := range f.Secrets {
		for i, secrets := range all {
			name := fmt.Sprint(f.Manifest.Offices[office].ID, "-", i)
			must.Get(setup.Write(filepath.Join(v.dir, name), setup.Contents{Manifest: f.Manifest, Secrets: secrets, Roll: f.Rolls[office]}))
			v.start("referendum serve " + name + "\n")
		}
	}
	v.await("the keys", func() bool { return v.succeeds("referendum check --office NORTH") })
	v.expectFailure("referendum recover NORTH --referendum rail", "not closed yet")
	var neighbours errgroup.Group
	memo := sig.NewMemo(1 << 12)
	for i, credential := range f.Credentials[0][1:] {
		neighbours.Go(func() error { return v.neighbour(credential.Code(), []string{"yes", "yes", "no"}[i%3], memo) })
	}
	v.code = f.Credentials[0][0].Code()
	v.run("referendum vote rail=no --receipts my.receipts --code " + v.code)
	if err := neighbours.Wait(); err != nil {
		t.Fatal(err)
	}

	must.Do(os.Mkdir(filepath.Join(v.dir, "safe"), 0o700))
	v.write("safe/replica-1.secrets", string(f.Secrets[f.Office("ISLE")][1].Encode()))
	for _, holder := range []string{"SOUTH", "ISLE", "WEST"} {
		v.stop(holder, syscall.SIGKILL)
		v.run("rm -r " + holder + "-?")
	}
	time.Sleep(time.Until(f.Manifest.Referenda[0].Closes))
	v.awaitWords("referendum monitor", "NORTH.*waits for its holders SOUTH, ISLE, WEST")
	v.awaitWords("referendum monitor", `NORTH: .*referendum recover(?s:.*)SOUTH, ISLE, WEST: Another office cannot count without it`)
	v.awaitWords("referendum results", "Waits for the offices that hold its keys: Office SOUTH, Office ISLE, Office WEST")
	v.expectFailure("referendum verify my.receipts", "in the log that Office NORTH .* has signed")

	shown := v.follow(backup, "Find the closing")
	v.expect(shown, "24 ballots", "Silent: +SOUTH, ISLE, WEST", "Nothing was decrypted")
	decrypt := backup.take(t, "sh", "Decrypt it")
	v.fingerprint = f.Manifest.Fingerprint()
	v.expectFailure(decrypt, "not the closing that you gave")
	v.fingerprint = exampleFingerprint.FindString(shown)
	v.expectFailure("referendum recover NORTH --referendum rail --secrets LV-0/secrets --closing '"+v.fingerprint+"'", "LV, which is no holder of NORTH")
	v.expect(v.run(decrypt), "NORTH has sealed its 24 ballots")
	v.expect(v.run("referendum audit --office NORTH"), `16 +yes\s+8 +no`, "ISLE.*backup", "PASSED")
	v.expectFailure(decrypt, "sealed already")
	backup.checkAllRan(t)
}

// awaitWords repeats a command until it prints something, whatever its exit status.
func (v *vote) awaitWords(line, pattern string) {
	v.t.Helper()
	v.await(pattern, func() bool {
		printed, _ := v.try(line)
		return regexp.MustCompile(pattern).MatchString(printed)
	})
}
