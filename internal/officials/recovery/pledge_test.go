package recovery_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/officials/recovery"
)

// No holder has a record, and the office shows each run another list.
func TestNoSecondListIsMixed(t *testing.T) {
	s := newStuckTown(t, -time.Minute)
	folders := []string{filepath.Join(t.TempDir(), "unwritable"), t.TempDir()}
	for _, start := range []int{0, 1, 0} {
		s.serve(0, s.poolOf(start))
		found := must.Get(recovery.Examine(t.Context(), s.network.Client(), 0, 0))
		found.Folders = folders
		if _, err := found.Mix(t.Context(), s.network.Client(), s.Secrets[s.keys.Dealer()][0], time.Millisecond); errors.Is(err, recovery.ErrSecond) != (start == 1) {
			t.Errorf("the batch from %d on gives %v", start, err)
		}
	}
}

// decrypts reports whether officials who work in a folder go on to hand over their share of the sum of a true run of so many voters.
func (s stuckTown) decrypts(t *testing.T, folder string, saved int) bool {
	closing := closeWithRun(s.network, s.keys, saved, saved)
	found := recovery.Case{Keys: s.keys, Closing: closing, AllClear: allClear(s.Federation, s.Manifest.Top), Folders: []string{folder}}
	if err := found.Audit(t.Context(), s.network.Client()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := found.Recover(ctx, s.network.Client(), s.Secrets[s.keys.Dealer()][0])
	return !errors.Is(err, recovery.ErrSecond)
}

func TestNoSecondSumIsDecrypted(t *testing.T) {
	s, folder := newStuckTown(t, -time.Minute), t.TempDir()
	if first, second, again := s.decrypts(t, folder, 40), s.decrypts(t, folder, 39), s.decrypts(t, folder, 40); !first || second || !again {
		t.Errorf("the first: %t, the second: %t, the first again: %t", first, second, again)
	}
}

func TestOfficialsInTwoPlacesDecryptNoSecondSum(t *testing.T) {
	known.Bug(t, "two-stand-ins", "both sums are decrypted")
	if s := newStuckTown(t, -time.Minute); s.decrypts(t, t.TempDir(), 40) && s.decrypts(t, t.TempDir(), 39) {
		t.Error("both sums are decrypted")
	}
}
