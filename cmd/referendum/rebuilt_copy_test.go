package main

import (
	"path/filepath"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/livetest"
	"referendum/internal/officials/vault"
)

// The record of destruction says that no copy is left. Officials name one of the three directories that rebuild has made.
func TestTheLastCopiesIncludeThoseThatRebuildHasMade(t *testing.T) {
	t.Parallel()
	known.Bug(t, "record-overlooks-a-copy", "the record would cover 1 of 3", `^\$ referendum rebuild`)
	spec := federationtest.Flat(30, 30)
	for i := range spec.Offices {
		spec.Offices[i].Officials = 3
	}
	f := federationtest.New(spec)
	v, m := officialsOf(t, &livetest.Federation{Federation: f}), f.Manifest
	backup := vault.Backup{Manifest: m, Roll: f.Rolls[0], Secrets: f.Secrets[0]}
	v.fingerprint = m.Fingerprint()
	v.write("backup", string(must.Get(backup.Lock(m.Offices[m.Top].Officials))))
	v.run("referendum rebuild rebuilt --backup backup --fingerprint '" + m.Fingerprint() + "'" + twoKeys)
	_, named, err := vault.FindCopies(m, []string{filepath.Join(v.dir, "rebuilt", "replica-0")})
	must.Do(err)
	if copies := must.Get(vault.WithMade(m, named, v.dir)); len(copies) < len(backup.Secrets) {
		t.Errorf("the record would cover %d of %d directories", len(copies), len(backup.Secrets))
	}
}
