package inventory

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

func TestKeysAreNotMadeAgainForOtherOfficials(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	must.Get(s.keys(hosts, "alp"))
	must.Do(os.Rename(s.path("officials/WEST/WEST-chair.pub"), s.path("officials/EAST/EAST-chair.pub")))
	if _, err := s.keys(hosts, "alp"); err == nil || !strings.Contains(err.Error(), "EAST was made with other officials") {
		t.Errorf("got %v", err)
	}
}

func TestAReplacementHasTheServersThatMovedToItsHost(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	state := filepath.Join(stateDir, VoteName(s.m), "E1-0")
	dir := must.Get(setup.Open(filepath.Join(must.Get(s.hosts("alp", ""))[0].Path, state)))
	a := must.Get(dir.RequestAmendment("a2.example:9000", "", time.Now()))
	for _, official := range []string{"EAST-chair", "EAST-clerk"} {
		key := must.Get(setup.ReadKey(s.path(official + ".key")))
		must.Do(a.Sign(s.m, &key))
	}
	must.Do(s.m.Amend(s.m.EncodeAmendments(a)))
	for host, wanted := range map[string]bool{"a1.example": false, "a2.example": true} {
		if _, err := os.Stat(filepath.Join(must.Get(s.hosts("alp", host))[0].Path, state)); (err == nil) != wanted {
			t.Errorf("%s is to have the server: %v, and: %v", host, wanted, err)
		}
	}
}

func TestAHostThatAllServersHaveLeftCanBeDropped(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	for _, path := range must.Get(filepath.Glob(filepath.Join(must.Get(s.hosts("alp", ""))[0].Path, stateDir, VoteName(s.m), "*"))) {
		a := must.Get(must.Get(setup.Open(path)).RequestAmendment(fmt.Sprint("a4.example:", 9000+len(s.m.Amendments())), "a", time.Now()))
		for _, official := range []string{"-chair", "-clerk"} {
			key := must.Get(setup.ReadKey(s.path(s.m.Offices[s.m.OrderSigners(a.Server.Office)].ID + official + ".key")))
			must.Do(a.Sign(s.m, &key))
		}
		must.Do(s.m.Amend(s.m.EncodeAmendments(a)))
	}
	// Another operator may still have the inventory from before the move.
	for _, inventory := range []string{strings.Replace(hosts, "a1.example", "a4.example", 1), hosts} {
		if _, err := must.Get(read(inventory)).checkManifest(s.m); err != nil {
			t.Error(err)
		}
	}
}

func TestTheInstallerFillsAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	dir := s.path("a1", stateDir, VoteName(s.m), "E1-0")
	must.Do(os.MkdirAll(dir, 0o700))
	must.Do(exec.CommandContext(t.Context(), "sh", filepath.Join(must.Get(s.hosts("alp", "a1.example"))[0].Path, "install.sh"), s.path("a1")).Run())
	if _, err := setup.Open(dir); err != nil {
		t.Error(err)
	}
}

func TestAHostIsReplacedAfterASuccessionInAnotherVote(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	must.Get(s.hosts("alp", ""))
	other := &federation.Manifest{Offices: s.m.Offices}
	for office, o := range other.Offices {
		for _, key := range o.Officials {
			must.Do(setup.NoteReplaced(other, s.dir, federation.LoggedBoard{Board: &federation.Board{Office: office, Successions: []federation.Succession{{Old: key}}}}))
		}
	}
	if _, err := s.hosts("alp", "a1.example"); err != nil {
		t.Error(err)
	}
}

func TestTheInstallerDoesNotTakeANewDiskForAReplica(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	must.Do(os.MkdirAll(s.path("a1", stateDir, VoteName(s.m), "E1-0", "lost+found"), 0o700))
	said, err := exec.CommandContext(t.Context(), "sh", filepath.Join(must.Get(s.hosts("alp", "a1.example"))[0].Path, "install.sh"), s.path("a1")).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "only lost+found") {
		t.Errorf("%v: %s", err, said)
	}
}
