package native_test

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"

	"referendum/internal/base/must"
	"referendum/voter"
	"referendum/voter/native"
)

func TestFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "wallet")
	file, err := native.OpenFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if wallet, err := file.Load(); wallet != nil || err != nil {
		t.Fatalf("a new wallet holds %q, %v", wallet, err)
	}
	if _, err := native.OpenFile(path); !errors.Is(err, native.ErrLocked) {
		t.Fatalf("a second user got %v", err)
	}
	// A wallet copied in from elsewhere may come with a looser mode.
	if err := errors.Join(os.WriteFile(path, []byte("old"), 0o644), file.Save([]byte("new")), file.Close()); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
		t.Errorf("the wallet is %v, %v", info, err)
	}
	if file, err = native.OpenFile(path); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if wallet, err := file.Load(); string(wallet) != "new" || err != nil {
		t.Errorf("the wallet holds %q, %v", wallet, err)
	}
	if _, err := native.ReadFile(path, 2); err == nil {
		t.Error("a file over the limit was read")
	}
}

// Its voter would be told "not saved" of a ballot that may count.
func TestAnEmptyFileIsADamagedWallet(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	must.Do(os.WriteFile(path, nil, 0o600))
	file := must.Get(native.OpenFile(path))
	defer file.Close()
	if _, err := file.Load(); !errors.Is(err, voter.ErrWallet) {
		t.Errorf("got %v", err)
	}
}

func TestALinkIsTheWalletThatItNames(t *testing.T) {
	dir := t.TempDir()
	target, link := filepath.Join(dir, "target"), filepath.Join(dir, "link")
	must.Do(os.Symlink(target, link))
	if _, err := native.OpenFile(link); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a link to nothing gave %v", err)
	}
	must.Do(os.WriteFile(target, []byte("old"), 0o600))
	linked := must.Get(native.OpenFile(link))
	defer linked.Close()
	must.Do(linked.Save([]byte("new")))
	if _, err := native.OpenFile(target); !errors.Is(err, native.ErrLocked) || string(must.Get(os.ReadFile(target))) != "new" {
		t.Errorf("the target is stale, or opening it gave %v", err)
	}
}

func TestUpdatesOfAFileTakeTurns(t *testing.T) {
	const writers = 16
	path := filepath.Join(t.TempDir(), "receipts")
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			must.Do(native.UpdateFile(path, writers, func(old []byte) ([]byte, error) { return append(old, 'x'), nil }))
		})
	}
	all.Wait()
	if file := must.Get(os.ReadFile(path)); len(file) != writers {
		t.Errorf("%d updates of %d are left", len(file), writers)
	}
}

func TestAnUpdateDoesNotWaitForGood(t *testing.T) {
	dir := t.TempDir()
	other := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	must.Do(other.Lock())
	defer other.Close()
	synctest.Test(t, func(t *testing.T) {
		if native.UpdateFile(filepath.Join(dir, "receipts"), 1, func([]byte) ([]byte, error) { return []byte("x"), nil }) == nil {
			t.Error("it wrote out of turn")
		}
	})
}

// A child saves without end, until a kill has left a draft of each file.
func TestNoDraftOutlivesTheNextVisit(t *testing.T) {
	for path := os.Getenv("SAVE_WITHOUT_END"); path != ""; {
		must.Do(native.ReplaceFile(path, make([]byte, 1<<20)))
	}
	dir := t.TempDir()
	drafts := func() int { return len(must.Get(filepath.Glob(filepath.Join(dir, ".*")))) }
	for left, name := range []string{"A-1", "A-1.choices", "A-1.receipts", "A-12"} {
		for drafts() == left {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
			child.Env = append(os.Environ(), "SAVE_WITHOUT_END="+filepath.Join(dir, name))
			for must.Do(child.Start()); drafts() == left; {
				time.Sleep(time.Millisecond)
			}
			must.Do(child.Process.Kill())
			_ = child.Wait() // it was killed
		}
	}
	if must.Do(must.Get(native.OpenFile(filepath.Join(dir, "A-1"))).Close()); drafts() != 1 {
		t.Errorf("%d drafts are left, want only that of the other wallet", drafts())
	}
}

func TestAPipeIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	must.Do(syscall.Mkfifo(path, 0o600))
	if err := native.ReplaceFile(path, []byte("new")); err == nil || must.Get(os.Stat(path)).Mode().IsRegular() {
		t.Errorf("got %v", err)
	}
}
