package main

import (
	"os"
	"path/filepath"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
)

func TestAnArchiveIsReadWithTheAuditorsOwnAmendments(t *testing.T) {
	t.Parallel()
	n := publictest.Start(t, federationtest.New(federationtest.Flat(40, 40)))
	dir, manifest := t.TempDir(), filepath.Join(t.TempDir(), "manifest")
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	amendment, _ := n.Amendment(federation.ReplicaID{}, "moved.invalid:7100")
	must.Do(os.WriteFile(manifest, n.Manifest.Encode(), 0o600))
	must.Do(os.WriteFile(manifest+".amendments", n.Manifest.EncodeAmendments(amendment), 0o600))
	if !must.Get(openArchive(dir, manifest)).Manifest().Knows(amendment) {
		t.Error("the archive goes without the amendment")
	}
}

func TestAnAuditOfNothingIsRefused(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(40, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "local", District: "M0"}}
	m := federationtest.New(spec).Manifest
	for office, refused := range map[string]bool{"M0": false, "TOP": false, "M1": true} {
		if _, err := (&auditScope{Office: office}).options(m, "", nil); (err != nil) != refused {
			t.Errorf("%s: %v", office, err)
		}
	}
}
