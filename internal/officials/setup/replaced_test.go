package setup

import (
	"fmt"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestAReplacedKeyServesNoLaterVote(t *testing.T) {
	t.Parallel()
	f, folder := federationtest.New(federationtest.Flat(40)), t.TempDir()
	top := f.Manifest.Top
	board := federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top][1:]...)
	must.Do(NoteReplaced(f.Manifest, folder, federation.LoggedBoard{Board: board}))
	begin := func() error {
		m := must.Get(federation.ParseManifest(must.Get(f.Draft.Freeze(f.Organiser))))
		return Service{Manifest: m, SecretsDir: t.TempDir(), ManifestDir: folder}.Begin()
	}
	must.Do(begin())
	if CheckLockers(f.Manifest, top, f.Manifest.Offices[top].Officials, folder) == nil {
		t.Error("a backup may be locked for the old key")
	}
	must.Do(CheckLockers(f.Manifest, top, board.Keys, folder))
	f.Draft.Name = "The next vote"
	if err := begin(); !strings.Contains(fmt.Sprint(err), "was replaced in an earlier vote") {
		t.Errorf("the old key gives %v", err)
	}
	f.Draft.Offices[top].Officials = board.Keys
	must.Do(begin())
}
