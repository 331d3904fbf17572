package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
	"referendum/voter"
)

// TestBackupGuide follows docs/guides/backup.md on real processes. NORTH loses its machines, its keys, its roll
// and one official's key in mid-vote, and every receipt is still in the total.
func TestBackupGuide(t *testing.T) {
	long.Only(t)
	k := startKeeping(t, untilLastCall+lastCall)
	k.castBallots()
	k.burnNorth()
	k.rebuildNorth()
	k.awaitWords("referendum voted 0000000"+northDesk, "has voted")
	codes := k.codes("north")
	k.code = codes[1]
	k.expectFailure("referendum vote rail=no --lodge --code "+k.code, "already")
	k.code = codes[votersPerTown]
	k.expect(k.run("referendum vote rail=no --lodge --code "+k.code), "rail=no: saved")
	k.try("referendum archive archive --patience 0s")
	if time.Now().Before(k.manifest.Referenda[0].Closes) { // which a slow machine has passed
		k.expectFailure("referendum secrets destroy north.backup --archive archive", "(?s)does not show that every count is final.*Nothing was destroyed")
	}

	time.Sleep(time.Until(k.manifest.Referenda[0].Closes))
	k.await("the total", func() bool { return k.succeeds("referendum archive archive --patience 0s") })
	k.expectFailure("referendum secrets destroy north.backup --archive archive", "could never be binding")
	k.run("referendum certify rail --count yes=90 --count no=46 --count blank=15 --key chair.key --key clerk.key\nreferendum archive archive")
	k.destroy()
	k.expect(k.run("referendum audit archive"), `90 +yes\s+46 +no\s+15 +blank`, "PASSED")
	k.expect(k.run("referendum verify my.receipts --archive archive"), "counted in the total of Lanvale")
	for i, found := range voter.VerifyArchived(t.Context(), must.Get(audit.OpenArchive(filepath.Join(k.dir, "archive"))), k.receipts) {
		if found.Err != nil || found.Standing != voter.Counted || found.Proof == nil {
			t.Errorf("receipt %d of %d: %+v", i, len(k.receipts), found)
		}
	}
	k.expect(k.run("referendum results --archive archive"), `90 for “yes”`)
	k.guide.take(t, "sh", "Leave out a keeper") // which the next test runs
	k.guide.checkAllRan(t)
}

// NORTH and its keeper ISLE burn together, and only NORTH has a backup.
func TestARebuiltOfficeLeavesOutALostKeeper(t *testing.T) {
	long.Only(t)
	k := startKeeping(t, 12*time.Hour)
	client := remote.NewClient(k.manifest, remote.ClientConfig{})
	defer client.Close()
	if s := must.Get(client.Status(t.Context(), federation.ReplicaID{Office: k.manifest.Top})); s.FreeBytes == nil || s.Keepers.Total != 9 {
		t.Errorf("check has passed without a replica's room or its keepers: %+v", s)
	}
	order := k.guide.take(t, "sh", "Leave out a keeper")
	k.expectFailure(strings.Replace(order, "ISLE", "NORTH", 1), "NORTH is no keeper of NORTH")
	k.expectFailure(strings.Replace(order, "clerk.key", "chair.key", 1), "two different officials")
	k.stop("", syscall.SIGKILL)
	k.burnNorth()
	k.rebuildNorth()
	for i := range 3 {
		k.run(fmt.Sprintf("referendum serve lv/replica-%d\nreferendum serve south/replica-%[1]d\n", i))
	}
	k.awaitWords("referendum check --office NORTH", `NORTH/\d is not ready.*ISLE`)
	k.expectFailure(order, "ballots that have receipts could be lost")
	k.expect(k.run(strings.Replace(order, "ISLE", "ISLE --accept-loss", 1)), "NORTH goes on without ISLE")
	k.run("referendum cancel " + dead + " --cause died" + northDesk + twoKeys)
}

// keeping is a vote in which NORTH has a backup.
type keeping struct {
	*vote
	guide *guide
}

func startKeeping(t *testing.T, open time.Duration) keeping {
	t.Parallel()
	t.Cleanup(cores.Take())
	k := keeping{&vote{shell: newShell(t), officials: readGuide(t, "officials.md"), voters: readGuide(t, "command-line.md")}, readGuide(t, "backup.md")}
	k.prepare(open)
	k.run("referendum keygen mayor && referendum keygen registrar && referendum keygen notary")
	backup := k.guide.take(t, "sh", "Make the backup")
	k.expectFailure(strings.Replace(backup, "--official notary.pub", "", 1), "locked for 3 to 16 officials")
	k.expectFailure(strings.Replace(backup, ownRoll, "", 1), "need its roll")
	k.expect(k.run(backup), "has all that a rebuild of NORTH needs")
	k.open()
	return k
}

// burnNorth moves the keys aside, where only the last step finds them.
func (k keeping) burnNorth() {
	k.stop("north/", syscall.SIGKILL)
	k.run("mv north/keys aside && rm -r north/replica-? north/voters/roll rolls registrar.key")
}

func (k keeping) rebuildNorth() {
	rebuild, serve, _ := strings.Cut(k.guide.take(k.t, "sh", "Rebuild an office"), "referendum serve")
	k.expectFailure(strings.Replace(rebuild, "notary.key", "mayor.key", 1), "two different officials")
	k.expectFailure(strings.Replace(rebuild, "notary.key", "chair.key", 1), "not one of the 3")
	k.expectFailure(exampleFingerprint.ReplaceAllString(rebuild, "1234"), "not the manifest that was announced")
	k.expectFailure(strings.Replace(rebuild, "north/rebuilt", "one --replica 3", 1), "numbers 0 to 2")
	k.expect(k.run(strings.Replace(rebuild, "north/rebuilt", "one --replica 2", 1)), "^one is replica NORTH/2")
	k.run(rebuild)
	for i := range 3 {
		k.run("referendum serve" + strings.Replace(serve, "replica-0", fmt.Sprint("replica-", i), 1))
	}
}

func (k keeping) destroy() {
	steps := strings.SplitAfter(strings.ReplaceAll(k.guide.take(k.t, "sh", "Destroy the secrets"), "\\\n", " "), "\n")
	atReplica, last, check := steps[0], steps[1], steps[2]
	k.expectFailure(atReplica, "stop the replica")
	k.stop("", syscall.SIGTERM)
	k.run("mv aside north/keys")
	k.expectFailure(atReplica, "(?s)can leave notices until.*Nothing was destroyed")
	today := strings.NewReplacer("secrets destroy", "secrets destroy --refuse-notices")
	atReplica, last = today.Replace(atReplica), today.Replace(last)
	k.expectFailure(strings.Replace(last, "north/keys", "south/keys", 1), "exactly one office")
	k.expectFailure(strings.Replace(last, "clerk.key", "mayor.key", 1), "(?s)not that of an official.*Nothing was destroyed")
	k.run(atReplica)
	k.expectFailure("referendum serve north/rebuilt/replica-0", "have been destroyed")

	k.expect(k.run(strings.Replace(last, "--key clerk.key", "", 1)), "needs a second official")
	k.expectFailure(check, "takes 2 officials")
	k.expect(k.run(strings.NewReplacer("--key chair.key", "", "north.backup", "").Replace(last)), "Publish it")
	k.run(`sed -i 's/$/ \r/' north.destroyed`) // as mail may leave it
	k.expect(k.run(check), "NORTH destroyed its secrets", "without a record: ISLE, LV, SOUTH")
	k.run("test ! -e north.backup && referendum secrets renew north/keys --out north/next-keys")
	k.run("sed -i s/NORTH/SOUTH/ north.destroyed")
	k.expectFailure(check, "signature")
}
