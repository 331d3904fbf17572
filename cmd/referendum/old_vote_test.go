package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestNoServerStartsOnAnOpenVoteOfAnOlderRelease(t *testing.T) {
	for left, refused := range map[time.Duration]bool{time.Hour: true, -24 * time.Hour: false} {
		spec, dir := federationtest.Flat(5, 5), t.TempDir()
		spec.Version = federation.LodgingVersion - 1
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-48 * time.Hour), Closes: time.Now().Add(left)}}
		must.Do(os.WriteFile(filepath.Join(dir, "manifest"), federationtest.New(spec).Frozen, 0o600))
		// One that is not refused goes on, to find that it has no secrets.
		if err := (&serveCmd{Dir: dir}).Run(context.Background()); strings.Contains(err.Error(), "Nothing has been changed") != refused {
			t.Errorf("with %v to go: %v", left, err)
		}
	}
}
