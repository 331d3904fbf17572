package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/vault"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
)

const holdersBackup = "--backup isle.backup --key chair.key --key clerk.key"

// TestRecovery follows all of docs/guides/recover.md.
func TestRecovery(t *testing.T) {
	v, steps := loseHolders(t), readGuide(t, "recover.md")
	shown := v.follow(steps, "Find what it waits for")
	v.expect(shown, "not all mixed", "Silent: +SOUTH, ISLE, WEST", "Nothing was mixed")
	mix := steps.take(t, "sh", "Mix its batches")
	v.fingerprint = v.manifest.Fingerprint()
	v.expectFailure(mix, "not the list that you gave")
	list := exampleFingerprint.FindString(shown)
	v.fingerprint = list
	v.expectFailure(strings.Replace(mix, holdersBackup, "--secrets LV-0/secrets", 1), "LV, which is no holder of NORTH")
	v.expectFailure(strings.Replace(mix, "--batches", "--closing", 1), "no closing until its batches are mixed")
	v.expectFailure(strings.Replace(mix, holdersBackup, "", 1), "--secrets must be used together")
	_, shown, _ = strings.Cut(v.run(mix), "Every batch is mixed")
	v.expectFailure("referendum verify my.receipts", "(?s)lodged, and saved by Office NORTH.*no seal from Office NORTH")
	v.expect(v.run(mix), exampleFingerprint.FindString(shown), "Nothing was decrypted")
	v.expect(v.decryptFromBackup(shown, steps.take(t, "sh", "Decrypt it")), list)
	steps.checkAllRan(t)
}

func TestAVoterIsToldThatItsBallotIsInALogThatWaitsForItsCount(t *testing.T) {
	m := federationtest.New(federationtest.Flat(40, 40)).Manifest
	var err error
	printed := printedBy(t, func() {
		err = printVerification(m, new(record.Receipt), false, voter.Verification{Closing: &record.Closing{Saved: 24}}, nil)
	})
	if !errors.Is(err, errNotCountedYet) || !strings.Contains(printed, "in the log that Office M0 (M0) has signed, whose 24 ballots") {
		t.Errorf("it is told %q, and %v", printed, err)
	}
}

// loseHolders holds a vote at NORTH, loses every machine of all its holders, and waits for the close.
func loseHolders(t *testing.T) *vote {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	const voters, votingTime = 24, 15 * time.Second
	v, now := &vote{shell: newShell(t)}, time.Now()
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
	v.run("referendum vote rail=no --stay --receipts my.receipts --code " + v.code)
	if err := neighbours.Wait(); err != nil {
		t.Fatal(err)
	}

	var officials []sig.PublicKey
	for _, name := range []string{"chair", "clerk", "deputy"} {
		v.run("referendum keygen " + name)
		officials = append(officials, must.Get(setup.ReadPublicKey(filepath.Join(v.dir, name+".pub"))))
	}
	backup := vault.Backup{Manifest: f.Manifest, Office: f.Office("ISLE"), Roll: f.Rolls[f.Office("ISLE")], Secrets: f.Secrets[f.Office("ISLE")]}
	v.write("isle.backup", string(must.Get(backup.Lock(officials))))
	holders := []string{"SOUTH", "ISLE", "WEST"}
	for _, holder := range holders {
		v.stop(holder, syscall.SIGKILL)
		v.run("rm -r " + holder + "-?")
	}
	var ordering sync.WaitGroup
	for _, office := range []string{"NORTH", "LV"} { // each has only one keeper left, and confirms no order before it has all
		for _, keeper := range f.Manifest.Offices[f.Office(office)].Keepers {
			if slices.Contains(holders, f.Manifest.Offices[keeper].ID) {
				ordering.Go(func() { orderLeaveOut(t, f, f.Office(office), keeper) })
			}
		}
	}
	if ordering.Wait(); t.Failed() {
		t.FailNow()
	}
	time.Sleep(time.Until(f.Manifest.Referenda[0].Closes))
	v.awaitWords("referendum monitor", "NORTH.*waits for its holders SOUTH, ISLE, WEST")
	v.awaitWords("referendum monitor", `NORTH: .*referendum recover(?s:.*)SOUTH, ISLE, WEST: Another office cannot count without it`)
	v.awaitWords("referendum results", "Waits for the offices that hold its keys: Office SOUTH, Office ISLE, Office WEST")
	return v
}

// decryptFromBackup takes what recover has shown of the closing, and the guide's command. It returns the audit's report.
func (v *vote) decryptFromBackup(shown, decrypt string) string {
	v.expect(shown, "24 ballots", "Nothing was decrypted")
	v.fingerprint = v.manifest.Fingerprint()
	v.expectFailure(decrypt, "not the closing that you gave")
	v.fingerprint = exampleFingerprint.FindString(shown)
	v.expectFailure("referendum recover NORTH --referendum rail --secrets LV-0/secrets --closing '"+v.fingerprint+"'", "LV, which is no holder of NORTH")
	v.expect(v.run(decrypt), "NORTH has sealed its 24 ballots")
	client := remote.NewClient(v.manifest, remote.ClientConfig{})
	defer client.Close()
	v.await("NORTH's seal at LV", func() bool { // until then an audit is rightly incomplete
		north, _ := v.manifest.OfficeIndex("NORTH")
		slot, _ := v.manifest.Offices[v.manifest.Top].Slot(north)
		fillings, err := client.Fillings(v.t.Context(), v.manifest.Top, 0)
		return err == nil && fillings[slot].Seal != nil
	})
	report := v.run("referendum audit --office NORTH")
	v.expect(report, `16 +yes\s+8 +no`, "ISLE.*backup", "PASSED")
	v.expectFailure(decrypt, "sealed already")
	v.expectFailure("referendum verify my.receipts", "no seal from Office LV")
	return report
}

// awaitWords repeats a command until it prints something, whatever its exit status.
func (v *vote) awaitWords(line, pattern string) {
	v.t.Helper()
	v.await(pattern, func() bool {
		printed, _ := v.try(line)
		return regexp.MustCompile(pattern).MatchString(printed)
	})
}
