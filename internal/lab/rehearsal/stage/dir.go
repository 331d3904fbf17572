package stage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
)

// What a rehearsal keeps in its directory.
const (
	lockName     = "rehearsal.lock" // also marks the others as a rehearsal's
	manifestName = "manifest"
	historyName  = "history.jsonl"
	rollsName    = "rolls"
	replicasName = "replicas"
)

// A Dir is a rehearsal's directory.
type Dir string

// ManifestFile returns the path of the manifest.
func (d Dir) ManifestFile() string { return d.path(manifestName) }

// HistoryFile returns the path of the history.
func (d Dir) HistoryFile() string { return d.path(historyName) }

func (d Dir) path(names ...string) string { return filepath.Join(string(d), filepath.Join(names...)) }

// lock takes the directory for one rehearsal. It refuses one in which it would
// later delete files that no rehearsal made.
func (d Dir) lock() (*flock.Flock, error) {
	if err := os.MkdirAll(string(d), 0o750); err != nil {
		return nil, err
	}
	for _, name := range []string{manifestName, historyName, rollsName, replicasName} {
		if d.has(name) && !d.has(lockName) {
			return nil, fmt.Errorf("%s is not a rehearsal's directory, and already holds %q", d, name)
		}
	}
	lock := flock.New(d.path(lockName))
	if locked, err := lock.TryLock(); err != nil || !locked {
		return nil, errors.Join(fmt.Errorf("%s is in use by another rehearsal", d), err)
	}
	return lock, nil
}

func (d Dir) has(names ...string) bool {
	_, err := os.Lstat(d.path(names...))
	return err == nil
}

func (d Dir) remove(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(d.path(name)))
	}
	return err
}

// holds reports whether the directory was laid out for this very manifest.
func (d Dir) holds(m *federation.Manifest) bool {
	stored, err := os.ReadFile(d.ManifestFile())
	return err == nil && bytes.Equal(stored, m.Encode())
}

// writeRolls writes the rolls of the municipal offices that are wanted.
func (d Dir) writeRolls(ctx context.Context, s *scenario.Scenario, wanted func(office int) bool) (plan.Roots, error) {
	if err := errors.Join(d.remove(rollsName), os.Mkdir(d.path(rollsName), 0o750)); err != nil {
		return plan.Roots{}, err
	}
	return makeRolls(ctx, s, wanted, func(office int, roll *federation.Roll) error {
		return durable.WriteFile(d.path(rollsName, s.Offices[office].ID), 0o644, roll.Encode())
	})
}

// Prepare makes every roll of a scenario, and keeps only their roots.
func Prepare(ctx context.Context, s *scenario.Scenario) (plan.Roots, error) {
	return makeRolls(ctx, s, everyOffice, func(int, *federation.Roll) error { return nil })
}

func makeRolls(ctx context.Context, s *scenario.Scenario, wanted func(int) bool, made func(int, *federation.Roll) error) (plan.Roots, error) {
	roots := plan.Roots{Version: plan.RootsVersion, Rolls: map[string]plan.Root{}}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for office, row := range s.Offices {
		if !row.Municipal || !wanted(office) {
			continue
		}
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			roll, err := plan.Roll(row.ID, row.Electorate)
			if err != nil {
				return err
			}
			mu.Lock()
			roots.Rolls[row.ID] = plan.Root{Size: roll.Len(), Hash: roll.Root()}
			mu.Unlock()
			return made(office, roll)
		})
	}
	return roots, group.Wait()
}
