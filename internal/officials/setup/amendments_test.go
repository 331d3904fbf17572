package setup

import (
	"path/filepath"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// amendedManifest writes a manifest whose first replica has been amended.
func amendedManifest(t *testing.T) (*federation.Manifest, string) {
	f, file := federationtest.New(federationtest.Flat(5, 5)), filepath.Join(t.TempDir(), "manifest")
	a, _ := f.Amendment(federation.ReplicaID{}, "moved.invalid:7100")
	must.Do(f.Manifest.Amend(f.Manifest.EncodeAmendments(a)))
	put(t, file, f.Frozen)
	must.Do(WriteAmendments(f.Manifest, file))
	return f.Manifest, file
}

func TestNeitherACorrectionNorTheNextVoteHasAReplacedKey(t *testing.T) {
	m, file := amendedManifest(t)
	entries := []federation.DraftOffice{{ID: "M0", Replicas: m.Offices[0].Replicas}, {ID: "M1", Replicas: m.Offices[1].Replicas}}
	wantError(t, checkKeys(must.Get(ReadReplaced(file)), entries), "M0 has a key that an amendment has replaced")
	must.Do(checkKeys(must.Get(ReadReplaced(file)), entries[1:]))

	last := newCeremony(t).files["TOP"].Entry
	next := must.Get(Renew(filepath.Dir(last), filepath.Join(t.TempDir(), "next"))).Entry
	if must.Get(ReadEntry(last)).Replicas[0].Key == must.Get(ReadEntry(next)).Replicas[0].Key {
		t.Error("the next vote has the same signing key")
	}
}

func TestOnlyAManifestsOwnAmendmentsAreReadBesideIt(t *testing.T) {
	m, file := amendedManifest(t)
	if must.Get(ReadManifest(file)).AmendmentsDigest() != m.AmendmentsDigest() {
		t.Error("the amendments were not read")
	}
	put(t, file, federationtest.New(federationtest.Flat(6, 6)).Frozen)
	if len(must.Get(ReadManifest(file)).Amendments()) > 0 {
		t.Error("the next vote has the last one's amendments")
	}
	put(t, AmendmentsFile(file), []byte("damaged"))
	_, err := ReadManifest(file)
	wantError(t, err, "may be deleted")
}

func TestABackupStandsInWithAKeyInForce(t *testing.T) {
	f, folder := federationtest.New(federationtest.Flat(5, 5)), t.TempDir()
	m, backup := f.Manifest, f.Secrets[0]
	dir := must.Get(Write(folder, Contents{Manifest: m, Secrets: backup[0], Roll: f.Rolls[0]}))
	a := must.Get(dir.RequestAmendment("", "", federationtest.Opens))
	f.SignAmendment(a)
	must.Do(m.Amend(m.EncodeAmendments(a)))
	for folder, replica := range map[string]int{folder: 0, t.TempDir(): 1} {
		secrets := must.Get(FirstInForce(m, folder, backup...))
		if id := must.Get(m.CheckSecrets(secrets)); id.Replica != replica || secrets.Key.Public() != m.Replica(id).Key {
			t.Errorf("got a key of %v, want that in force of replica %d", id, replica)
		}
	}
	_, err := FirstInForce(m, t.TempDir(), backup[0])
	wantError(t, err, "no replica's key in force")
}

func TestANewDirectoryKeepsAMovedServerWhereItIsAndTakesNoUnusableAddress(t *testing.T) {
	f, folder := federationtest.New(federationtest.Flat(5, 5)), t.TempDir()
	m := f.Manifest
	moved, _ := f.Amendment(federation.ReplicaID{}, "moved.invalid:7100")
	must.Do(m.Amend(m.EncodeAmendments(moved)))
	must.Get(Write(folder, Contents{Manifest: m, Secrets: f.Secrets[0][0], Roll: f.Rolls[0], Replacement: true}))
	dir := must.Get(Open(folder))
	if a := must.Get(dir.RequestAmendment("", "", federationtest.Opens)); a.Address != moved.Address {
		t.Errorf("it is sent to %s", a.Address)
	}
	for address, why := range map[string]string{m.Offices[1].Replicas[2].Address: "the address of M1/2", "moved.invalid:10080": "choose another"} {
		_, err := dir.RequestAmendment(address, "", federationtest.Opens)
		wantError(t, err, why)
		a, _ := f.Amendment(federation.ReplicaID{}, address)
		file := filepath.Join(t.TempDir(), "request")
		put(t, file, m.EncodeAmendments(a))
		_, err = SignAmendment(m, file, federation.Fingerprint(a.Hash(m)), Signers{})
		wantError(t, err, why)
	}
}
