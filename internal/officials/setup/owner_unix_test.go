//go:build unix

package setup

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestAServiceCanReadTheKeyThatRootHasRequestedForIt(t *testing.T) {
	const service = 65534
	d := must.Get(Write(t.TempDir(), contents(federationtest.New(federationtest.Flat(3, 4)), 1, 0)))
	if err := os.Chown(d.Path, service, service); err != nil {
		t.Skip("only root can act in another user's folder:", err)
	}
	a := must.Get(d.RequestAmendment("", "", time.Now()))
	path := filepath.Join(d.Path, amendedKeyName(a.Key))
	var key syscall.Stat_t
	must.Do(syscall.Stat(path, &key))
	if key.Uid != service {
		t.Errorf("the new key belongs to user %d", key.Uid)
	}
	wantPrivate(t, path)
}
