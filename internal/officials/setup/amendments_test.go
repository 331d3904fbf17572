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
	wantError(t, Correction{Replaces: file}.checkKeys(entries), "M0 has a key that an amendment has replaced")
	must.Do(Correction{Replaces: file}.checkKeys(entries[1:]))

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
