package setup

import (
	"fmt"
	"path/filepath"
	"slices"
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

func TestRenewingKeepsNoReplacedOfficial(t *testing.T) {
	last := newCeremony(t).files["TOP"].Entry
	keys, next, officials := filepath.Dir(last), filepath.Join(t.TempDir(), "next"), must.Get(ReadEntry(last)).Officials
	m := federationtest.New(federationtest.Flat(40)).Manifest
	board := &federation.Board{Office: m.Top, Successions: []federation.Succession{{Old: officials[1]}}}
	must.Do(NoteReplaced(m, filepath.Dir(keys), federation.LoggedBoard{Board: board}))
	_, err := Renew(keys, next)
	wantError(t, err, "has been replaced")
	if _, err := Renew(keys, next, officials[0]); err == nil {
		t.Error("one official is enough")
	}
	officials[1] = new(federationtest.Successor(0)).Public()
	if got := must.Get(ReadEntry(must.Get(Renew(keys, next, officials...)).Entry)).Officials; !slices.Equal(got, officials) {
		t.Errorf("the entry has the officials %v", got)
	}
}
