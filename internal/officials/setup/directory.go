// Package setup is what officials do before and around a vote: make keys,
// assemble the manifest, and lay out each replica's directory.
package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
)

// What a replica's directory holds.
const (
	manifestName = "manifest"
	secretsName  = "secrets"
	rollName     = "roll"
	townsName    = "towns"
	dataName     = "data"
)

// A Directory is one replica's directory, read and checked.
type Directory struct {
	Path     string
	Manifest *federation.Manifest
	ID       federation.ReplicaID
	Secrets  federation.Secrets
	Roll     *federation.Roll // nil above the municipal level

	wasThere bool // Write found it whole
}

// ManifestFile returns the path of the frozen manifest.
func (d *Directory) ManifestFile() string { return filepath.Join(d.Path, manifestName) }

// RollFile returns the path of the roll, which only a municipal office has.
func (d *Directory) RollFile() string { return filepath.Join(d.Path, rollName) }

// DataDir returns the directory that belongs to package replica.
func (d *Directory) DataDir() string { return filepath.Join(d.Path, dataName) }

// Contents are what goes into a replica's directory.
type Contents struct {
	Manifest *federation.Manifest
	Secrets  federation.Secrets // they say which replica this is
	Roll     *federation.Roll   // only at a municipal office

	// ManifestFile and RollFile name files that already hold the manifest and
	// the roll. They are hard-linked, which lets thousands of replicas on one
	// machine share a copy. With RollFile, Roll may be nil unless the box is shared.
	ManifestFile, RollFile string

	// Replacement leaves the data empty, so that the replica takes its log
	// from its peers. Without it, the replica starts a new office.
	Replacement bool
	// Unfinished says that an earlier run for a new office may have been killed after it had made this directory, and before the last.
	Unfinished bool
}

// Check makes sure that the secrets and the roll belong to the manifest. The Directory has no path yet.
func (c Contents) Check() (*Directory, error) {
	id, err := c.Manifest.CheckSecrets(c.Secrets)
	if err != nil {
		return nil, err
	}
	d := &Directory{Manifest: c.Manifest, ID: id, Secrets: c.Secrets, Roll: c.Roll}
	if c.Roll != nil || c.RollFile == "" || d.needsTowns() {
		err = d.checkRoll()
	}
	return d, err
}

// Write makes a replica's directory. The path must be new or an empty directory.
func Write(path string, c Contents) (*Directory, error) {
	d, err := c.Check()
	if err != nil {
		return nil, err
	}
	d.Path = path
	if d.wasThere, err = d.resume(c); d.wasThere || err != nil {
		return d, err
	}
	if err := makeEmptyDir(path); err != nil {
		return nil, err
	}
	if err := d.fill(c); err != nil {
		return nil, errors.Join(err, d.Unmake())
	}
	return d, nil
}

func (d *Directory) fill(c Contents) error {
	if err := linkOrCreate(c.ManifestFile, d.ManifestFile(), c.Manifest.Encode); err != nil {
		return err
	}
	if len(c.Manifest.Amendments()) > 0 {
		if err := WriteAmendments(c.Manifest, d.ManifestFile()); err != nil {
			return err
		}
	}
	if d.municipal() {
		if err := linkOrCreate(c.RollFile, d.RollFile(), c.Roll.Encode); err != nil {
			return err
		}
	}
	if d.needsTowns() {
		if err := durable.WriteFile(d.townsFile(), durable.Secret, c.Roll.EncodeTowns()); err != nil {
			return err
		}
	}
	if err := d.makeData(c.Replacement); err != nil {
		return err
	}
	// The secrets come last, so that a directory left half made never opens.
	return durable.WriteFile(filepath.Join(d.Path, secretsName), durable.Secret, c.Secrets.Encode())
}

// Unmake takes back what Write has just put into an empty directory, so that it can be tried again.
func (d *Directory) Unmake() (err error) {
	if d.wasThere {
		return nil
	}
	for _, path := range []string{filepath.Join(d.Path, secretsName), d.DataDir(), d.townsFile(), d.RollFile(), AmendmentsFile(d.ManifestFile()), d.ManifestFile()} {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (d *Directory) makeData(replacement bool) error {
	if d.Manifest.IsDoor(d.ID) { // which keeps nothing
		return nil
	}
	if err := os.Mkdir(d.DataDir(), durable.SecretDir); err != nil || replacement {
		return err
	}
	return replica.Init(disklog.Dir(d.DataDir()), d.Manifest, d.ID)
}

// Open reads a replica's directory. It refuses secrets or a roll that were made
// for another manifest.
func Open(path string) (*Directory, error) {
	d := &Directory{Path: path}
	switch err := d.read(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is not a replica's directory, as `referendum init` makes it: %w", path, err)
	case err != nil:
		return nil, fmt.Errorf("opening the replica in %s: %w", path, err)
	}
	return d, nil
}

func (d *Directory) read() (err error) {
	if d.Manifest, err = ParseFile(d.ManifestFile(), federation.MaxManifestBytes, federation.ParseManifest); err != nil {
		return err
	}
	if err := ReadAmendments(d.Manifest, d.ManifestFile()); err != nil {
		return err
	}
	if d.Secrets, err = ReadSecrets(filepath.Join(d.Path, secretsName)); err != nil {
		return err
	}
	if d.ID, err = d.Manifest.CheckSecrets(d.Secrets); err != nil {
		return err
	}
	if d.municipal() {
		if d.Roll, err = ReadRoll(d.RollFile()); err != nil {
			return err
		}
	}
	if d.needsTowns() {
		parse := func(file []byte) (*federation.Roll, error) {
			return d.Roll.ParseTowns(&d.Manifest.Offices[d.ID.Office], file)
		}
		if d.Roll, err = ParseFile(d.townsFile(), federation.MaxRollBytes, parse); err != nil {
			return err
		}
	}
	return d.checkRoll()
}

func (d *Directory) needsTowns() bool {
	return d.Manifest.Offices[d.ID.Office].NeedsTowns() && !d.Manifest.IsDoor(d.ID)
}

func (d *Directory) townsFile() string { return filepath.Join(d.Path, townsName) }

func (d *Directory) municipal() bool { return d.Manifest.Offices[d.ID.Office].Municipal() }

func (d *Directory) checkRoll() error {
	switch {
	case d.Roll != nil:
		err := checkRoll(d.Manifest, d.ID.Office, d.Roll)
		if err == nil && d.needsTowns() && !d.Roll.KnowsTowns() {
			return errors.New("a shared box needs the roll of each of its towns as that was handed in, to check their returns")
		}
		return err
	case d.municipal():
		return fmt.Errorf("%s takes votes, so its replicas need its roll", d.Manifest.Offices[d.ID.Office].ID)
	}
	return nil
}

func checkRoll(m *federation.Manifest, office int, roll *federation.Roll) error {
	err := m.CheckRoll(office, roll)
	if o := &m.Offices[office]; err != nil && len(o.Places) > 0 {
		return fmt.Errorf("%w: it counts %s, so give --roll for each of them and no other", err, o.FullName())
	}
	if err == nil && m.CommitsToTowns(office) && roll.KnowsTowns() { // or an audit would refuse the box's true split
		return m.CheckTownCommitments(office, roll.TownCommitments())
	}
	return err
}
