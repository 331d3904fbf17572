package main

import (
	"path/filepath"
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

// The record of destruction goes by that note.
func TestInitNotesWhereItMakesAReplacement(t *testing.T) {
	m, keys := federationtest.New(federationtest.Flat(3, 1)).Manifest, t.TempDir()
	c := initCmd{Dir: filepath.Join(t.TempDir(), "spare"), Secrets: filepath.Join(keys, "replica-2.secrets"), Replace: true}
	c.Manifest = filepath.Join(keys, "manifest")
	must.Do(c.noteServing(t.Context(), m, nil))
	if dirs := must.Get(setup.MadeFor(m.Hash, keys)); !slices.Contains(dirs, c.Dir) {
		t.Errorf("the record has %v", dirs)
	}
}
