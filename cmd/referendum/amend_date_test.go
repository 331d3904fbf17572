package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

// Three requests cannot all fall into different seconds by chance.
func TestEachRequestForAKeyHasALaterDate(t *testing.T) {
	t.Parallel()
	f, dir := federationtest.New(federationtest.Flat(30, 30)), t.TempDir()
	replica := must.Get(setup.Write(filepath.Join(dir, "replica"), setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[0][0], Roll: f.Rolls[0]}))
	var last time.Time
	for i := range 3 {
		request := amendRequestCmd{Dir: replica.Path, Out: filepath.Join(dir, fmt.Sprint(i))}
		must.Do(request.Run())
		dated := must.Get(f.Manifest.ParseAmendments(must.Get(os.ReadFile(request.Out))))[0].Dated
		if !dated.After(last) {
			t.Errorf("request %d has the date of the one before", i)
		}
		last = dated
	}
}
