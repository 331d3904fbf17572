package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/merkle"
)

// A roll serves one manifest. Orders are no part of it, so under a second one the lost letters, and those of the dead and
// of whoever has a paper ballot, would be good again. No file can show that there was no order, since it may be an old one.
//
// Nothing in a roll can show that it has served, so records do: beside the organiser's key, beside the roll, and beside the
// keys of every office, for all rolls that the manifest names. Each line is written before there is a replica to take an
// order, and never changes. Any one record refuses, and a town saves no ballot without its holders.
const (
	servedSuffix   = ".served"
	officeRecord   = "rolls" // with servedSuffix
	maxServedBytes = 256 << 20
)

// namedRolls are the roots of rolls, with what a refusal calls each.
type namedRolls = map[merkle.Hash]string

// NoteFrozen refuses a manifest that this organiser's record speaks against, and otherwise adds it there.
func (a *Assembly) NoteFrozen(organiserKeyFile string) error {
	if err := a.CheckUnserved(organiserKeyFile); err != nil {
		return err
	}
	return noteServed(organiserKeyFile, a.Manifest, a.rolls)
}

// CheckUnserved is NoteFrozen that records nothing.
func (a *Assembly) CheckUnserved(organiserKeyFile string) error {
	return checkRecord(organiserKeyFile, a.Manifest, a.rolls)
}

// checkRecord holds a manifest's rolls, secrets and lineage against the record of an organiser or an office.
func checkRecord(beside string, m *federation.Manifest, rolls namedRolls) error {
	l, err := readRecord(servedPath(beside))
	if err != nil {
		return err
	}
	_, _, err = tryServed(beside, m, rolls)
	return errors.Join(err, l.checkLineage(m))
}

// NoteServing comes before an office's replicas are made. It refuses a manifest with a roll that has served
// another, and otherwise records its rolls. The office's own are given with their files by their roots.
// If the keys are on a read-only medium, the office's record is beside the manifest.
func NoteServing(m *federation.Manifest, files map[merkle.Hash]string, secretsDir, manifestDir string) error {
	all := rollsOf(m)
	maps.Copy(all, files) // a manifest before version 5 does not show the parts of a shared box
	if err := checkOldReplica(secretsDir, m, all); err != nil {
		return err
	}
	for root, file := range files { // so that one roll's refusal leaves every record as it was
		if _, _, err := tryServed(file, m, namedRolls{root: file}); err != nil {
			return err
		}
	}
	if err := noteInFolder(noteServed, m, all, secretsDir, manifestDir); err != nil {
		return err
	}
	for root, file := range files {
		if err := noteServed(file, m, namedRolls{root: file}); err != nil && !unwritable(err) {
			return err
		}
	}
	return nil
}

// noteInFolder asks the record of each folder, and adds to the first that can be written.
func noteInFolder(note func(string, *federation.Manifest, namedRolls) error, m *federation.Manifest, rolls namedRolls, dirs ...string) (err error) {
	for _, dir := range dirs {
		if _, _, err := tryServed(filepath.Join(dir, officeRecord), m, rolls); err != nil {
			return err
		}
	}
	for _, dir := range dirs {
		if err = note(filepath.Join(dir, officeRecord), m, rolls); !unwritable(err) {
			return err
		}
	}
	return fmt.Errorf("it cannot be recorded that these rolls have served: keep the keys or the manifest in a folder that can be written: %w", err)
}

func unwritable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// handedIn returns the roots of the rolls that a manifest shows to have been handed in, each with its office's or place's id.
func handedIn(m *federation.Manifest) map[merkle.Hash]string {
	rolls := namedRolls{}
	for i := range m.Offices {
		o := &m.Offices[i]
		if o.Municipal() && !o.JoinsRolls() {
			rolls[o.RollRoot] = o.ID
		}
		for position, root := range o.JoinedRoots {
			rolls[root] = o.Sharers()[position].ID
		}
	}
	return rolls
}

// rollsOf adds the rolls of shared boxes to those that were handed in.
func rollsOf(m *federation.Manifest) namedRolls {
	rolls := handedIn(m)
	for i := range m.Offices {
		if o := &m.Offices[i]; o.Municipal() {
			rolls[o.RollRoot] = o.ID
		}
	}
	return rolls
}

// checkOldReplica lets the manifest of a replica's directory stand for a record, if the secrets are taken from there.
func checkOldReplica(secretsDir string, m *federation.Manifest, rolls namedRolls) error {
	d := Directory{Path: secretsDir}
	if _, err := os.Stat(d.DataDir()); err != nil {
		return nil //nolint:nilerr // it is no replica's directory
	}
	old, err := ReadManifest(d.ManifestFile())
	if err != nil {
		return nil //nolint:nilerr // nor is this
	}
	l := newLedger()
	return errors.Join(l.serve(old, rollsOf(old)), l.serve(m, rolls))
}

// servedPath gives a file and every symbolic link to it one record.
func servedPath(beside string) string {
	if target, err := filepath.EvalSymlinks(beside); err == nil {
		beside = target
	}
	return beside + servedSuffix
}

// tryServed returns a record as it would be with these rolls, and whether it lacks any.
func tryServed(beside string, m *federation.Manifest, rolls namedRolls) (_ *ledger, lacks bool, _ error) {
	// 0.7.0 kept the record beside a symbolic link, and not beside its target.
	if old := beside + servedSuffix; old != servedPath(beside) {
		if _, _, err := tryRecord(old, m, rolls); err != nil {
			return nil, false, err
		}
	}
	return tryRecord(servedPath(beside), m, rolls)
}

// readRecord takes a record that does not exist for an empty one.
func readRecord(path string) (*ledger, error) {
	l, err := ParseFile(path, maxServedBytes, parseServed)
	if errors.Is(err, fs.ErrNotExist) {
		return newLedger(), nil
	}
	return l, err
}

func tryRecord(path string, m *federation.Manifest, rolls namedRolls) (_ *ledger, lacks bool, _ error) {
	l, err := readRecord(path)
	if err != nil {
		return nil, false, err
	}
	before := l.lines()
	err = l.serve(m, rolls)
	return l, l.lines() > before, err
}

// noteServed adds to a record under its lock. It writes only if it must, so one on a read-only medium still answers.
func noteServed(beside string, m *federation.Manifest, rolls namedRolls) error {
	if _, lacks, err := tryServed(beside, m, rolls); err != nil || !lacks {
		return err
	}
	path := servedPath(beside)
	dir := filepath.Dir(path)
	lock := flock.New(filepath.Join(dir, "."+filepath.Base(path)+".lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	l, _, err := tryServed(beside, m, rolls)
	if err != nil {
		return err
	}
	return durable.Replace(path, durable.Public, l.encode())
}
