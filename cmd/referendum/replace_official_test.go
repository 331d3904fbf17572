package main

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/vault"
	"referendum/sig"
)

// TestReplaceAnOfficial follows docs/guides/replace-official.md on real processes, and goes on to a certified and audited result.
func TestReplaceAnOfficial(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const north, isle, top = 0, 1, 2
	v, guide := &vote{shell: newShell(t)}, readGuide(t, "replace-official.md")
	f := livetest.StartAmong(t, federationtest.Spec{Offices: []federationtest.Office{
		{ID: "NORTH", Parent: "LV", Voters: 60, Paper: 40, Officials: 3}, {ID: "ISLE", Parent: "LV", Voters: 60, Officials: 2}, {ID: "LV"},
	}}, federation.DraftReferendum{ID: "rail"})
	v.write("manifest", string(f.Frozen))
	for office, names := range [][]string{north: {"chair", "clerk", "deputy"}, isle: {"ill", "warden"}, top: {"president", "judge", "notary"}} {
		for seat, name := range names {
			seed, public := f.Officials[office][seat].Seed(), f.Officials[office][seat].Public()
			v.write(name+".key", "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
			v.write(name+".pub", "referendum public key v1 "+base64.StdEncoding.EncodeToString(public[:]))
		}
	}
	backup := vault.Backup{Manifest: f.Manifest, Office: north, Roll: f.Rolls[north], Secrets: f.Secrets[north]}
	v.write("north.backup", string(must.Get(backup.Lock(f.Manifest.Offices[north].Officials))))
	v.run("cp north.backup old.backup\nreferendum keygen post\nreferendum desk delegate post.pub --office NORTH --key chair.key --key clerk.key")

	v.expect(v.follow(guide, "Seat the successor"), "refused at 3 of the 3 offices")
	const revoke = "referendum desk revoke post.pub --office NORTH"
	v.expectFailure(revoke+" --key chair.key --key clerk.key", "has been replaced at NORTH")
	v.expectFailure(revoke+" --key chair.key --key successor.key", "not that of an official")
	v.run("rm successor.appointment")
	v.expectFailure(revoke+" --key successor.key --key clerk.key", "needs its .appointment file")
	v.run("referendum replace-official NORTH --old chair.pub --new successor.pub")
	v.expect(v.run(revoke+" --key clerk.key --file order\n"+revoke+" --key successor.key --file order"), "has revoked")
	v.expectFailure("referendum replace-official NORTH --old successor.pub --new chair.pub --key clerk.key --key deputy.key", "is or was that of an official")

	v.follow(guide, "Lock the backup anew")
	v.run("cp old.backup killed.being-erased && cp north.backup killed.being-written") // as between a relock's two renames
	v.run("referendum secrets relock killed --appointment successor.appointment --key clerk.key --key successor.key")
	v.run("cmp killed north.backup && test ! -e killed.being-erased")
	v.fingerprint = f.Manifest.Fingerprint()
	rebuild := "referendum rebuild --fingerprint '" + v.fingerprint + "' --key clerk.key "
	v.run(rebuild + "rebuilt --backup north.backup --key successor.key")
	v.expectFailure(rebuild+"stolen --backup old.backup --key chair.key", "has been replaced")
	if _, err := must.Get(vault.ReadLocked(filepath.Join(v.dir, "north.backup"))).Open([]sig.PrivateKey{f.Officials[north][0], f.Officials[north][1]}); err == nil {
		t.Error("the old key opens the backup that was locked anew")
	}

	appointment := must.Get(os.ReadFile(filepath.Join(v.dir, "successor.appointment")))
	v.write("other.appointment", strings.Replace(string(appointment), fmt.Sprintf("%x", f.Manifest.Hash), "00", 1))
	v.expectFailure("referendum secrets relock old.backup --appointment other.appointment --key clerk.key --key deputy.key", "is of another manifest")

	v.run("referendum keygen acting\nreferendum replace-official LV --old president.pub --new acting.pub --key president.key --key judge.key")
	const atIsle = "referendum replace-official ISLE --old ill.pub --new nurse.pub"
	v.run("referendum keygen nurse")
	v.expectFailure(atIsle+" --key judge.key --key notary.key", "the one who stays")
	v.expectFailure(atIsle+" --key warden.key --key president.key --key judge.key", "has been replaced at LV")
	v.expect(v.run(atIsle+" --key acting.key --key judge.key --file backed"), "not sent yet")
	v.expect(v.run(atIsle+" --key warden.key --file backed"), "ISLE has replaced")

	backup = vault.Backup{Manifest: f.Manifest, Office: isle, Roll: f.Rolls[isle], Secrets: f.Secrets[isle]}
	v.write("isle.backup", string(must.Get(backup.Lock(append(f.Manifest.Offices[isle].Officials[:2:2], f.Officials[top][2].Public())))))
	v.run("referendum keygen doctor\nreferendum replace-official ISLE --old nurse.pub --new doctor.pub --key nurse.key --key warden.key")
	v.run("referendum secrets relock isle.backup --appointment nurse.appointment --key warden.key --key notary.key")
	v.run("referendum rebuild isle --backup isle.backup --fingerprint '" + v.fingerprint + "' --key warden.key --key doctor.key")

	f.CloseVote()
	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	v.run("referendum return NORTH --referendum rail --received 40 --count yes=30 --count no=10 --blank 0 --key successor.key --key clerk.key")
	const certify = "referendum certify rail --count yes=30 --count no=10 --count blank=0 --key judge.key"
	v.expectFailure(certify+" --key president.key", "has been replaced at LV")
	v.run(certify + " --key acting.key")
	v.expect(v.run("referendum monitor"), "have replaced an official: LV, NORTH, ISLE")
	v.expect(v.run("referendum archive archive\nreferendum audit archive"), "office ISLE: replacement 1", "office NORTH: replaced keys had signed 1", "have certified", "PASSED")
	for _, from := range []string{"", " --archive archive"} {
		v.expect(v.run("referendum results"+from), "replaced an official during the vote: Office NORTH, Office ISLE, Office LV")
	}
	const destroy = "referendum secrets destroy rebuilt/replica-0 --refuse-notices --archive archive --record destroyed --key clerk.key"
	v.expectFailure(destroy+" --key successor.key --replaced manifest --abandon rial", "rial")
	v.expectFailure(destroy+" --key chair.key", "has been replaced at NORTH")
	must.Do(setup.NoteMade(f.Manifest, filepath.Join(v.dir, "rebuilt"), v.dir)) // as init does
	v.expect(v.run(destroy+" --key successor.key\nreferendum secrets records destroyed --archive archive"), "NORTH destroyed its secrets", "replica-1/secrets are destroyed")
	guide.checkAllRan(t)
}
