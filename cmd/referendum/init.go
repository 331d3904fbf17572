package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/setup"
)

// announced holds the flags of a command that must not act on a false manifest.
type announced struct {
	Manifest    string `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Fingerprint string `required:"" placeholder:"TEXT" help:"The manifest's fingerprint, as the organiser announced it."`
}

func (a *announced) read() (*federation.Manifest, error) {
	m, err := setup.ReadManifest(a.Manifest)
	if err != nil {
		return nil, err
	}
	return m, setup.CheckFingerprint(m, a.Fingerprint)
}

type initCmd struct {
	Dir string `arg:"" help:"A new or empty directory: for all of the office's replicas with --keys, or for one with --secrets."`
	announced
	Keys    string   `xor:"whose" placeholder:"DIR" help:"The directory that office or secrets renew made for this vote. Checks the office's entry, and makes each replica's directory."`
	Secrets string   `xor:"whose" placeholder:"FILE" help:"In place of --keys: one replica's .secrets file."`
	Roll    []string `placeholder:"FILE" sep:"none" help:"The office's roll, if it takes votes. Repeat it for each place that the office counts."`
	// Replace makes a disk that claims no history, and skips the records of what has served, which a new machine
	// lacks. It is off so that those are consulted for a new vote. See journal/recovery.md.
	Replace bool `help:"Stand in for a replica that has run before: take the log from its peers or its keepers."`
	// WithoutOrders takes a corrected manifest although the office's roll has kept no cancellation. It is off
	// because the dead and paper voters then have good letters. See journal/corrections.md.
	WithoutOrders bool `help:"For a corrected manifest: this office set up the vote that it replaces, and never ran it."`
	replacedFlag
	// Unrelated takes a manifest that does not name the office's last vote. It is off because a correction that
	// passes for a first vote keeps no cancellation. See journal/lineage.md.
	Unrelated bool `help:"This office's last vote was that of another federation, so the manifest need not follow or correct it."`
}

func (c *initCmd) Validate() error {
	if c.Keys == "" && c.Secrets == "" {
		return errors.New("give either --keys or --secrets")
	}
	return nil
}

func (c *initCmd) Run(ctx context.Context) (err error) {
	contents := setup.Contents{Replacement: c.Replace}
	if contents.Manifest, err = c.read(); err != nil {
		return err
	}
	var rolls []*federation.Roll
	if rolls, contents.Roll, err = setup.ReadBox(contents.Manifest, c.Roll); err != nil {
		return err
	}
	secrets, err := c.secrets(contents.Manifest, rolls)
	if err != nil {
		return err
	}
	for _, contents.Secrets = range secrets {
		if _, err := contents.Check(); err != nil {
			return err
		}
	}
	if err := c.noteServing(ctx, contents.Manifest, rolls); err != nil {
		return err
	}
	return writeServers(c.Dir, contents, secrets)
}

// writeServers makes the directory of one server at a path, or those of several beneath it: all, or none.
func writeServers(path string, contents setup.Contents, secrets []federation.Secrets) error {
	var made []*setup.Directory
	dirOf := func(i int) string {
		if len(secrets) == 1 {
			return path
		}
		id, _ := contents.Manifest.FindReplica(secrets[i].Key.Public()) // Check has found it
		return filepath.Join(path, setup.ServerName(len(contents.Manifest.Offices[id.Office].Replicas), i))
	}
	last := (&setup.Directory{Path: dirOf(len(secrets) - 1)}).SecretsFile()
	_, err := os.Lstat(last)
	if contents.Unfinished = err != nil; !contents.Unfinished {
		durable.Tidy(last) // a kill can come between naming the last file and removing its draft, and this run will refuse
	}
	for i := range secrets {
		contents.Secrets = secrets[i]
		d, err := setup.Write(dirOf(i), contents)
		if err != nil {
			for _, d := range made {
				err = errors.Join(err, d.Unmake())
			}
			return err
		}
		made = append(made, d)
	}
	for _, d := range made {
		kind := "replica"
		if d.Manifest.IsDoor(d.ID) {
			kind = "door"
		}
		fmt.Fprintf(stdout, "%s is %s %s, which must be reachable at %s.\n", d.Path, kind, d.Manifest.ReplicaName(d.ID), d.Manifest.Replica(d.ID).Address)
	}
	return nil
}

func (c *initCmd) secrets(m *federation.Manifest, rolls []*federation.Roll) ([]federation.Secrets, error) {
	if c.Keys == "" {
		return readEach([]string{c.Secrets}, setup.ReadSecrets)
	}
	sent, secrets, err := setup.ReadOffice(c.Keys)
	if err != nil {
		return nil, err
	}
	return secrets, acceptEntry(m, sent, rolls)
}

func (c *initCmd) noteServing(ctx context.Context, m *federation.Manifest, rolls []*federation.Roll) error {
	service := setup.Service{
		Manifest: m, Rolls: rolls, RollFiles: c.Roll, WithoutOrders: c.WithoutOrders, Unrelated: c.Unrelated,
		SecretsDir: cmp.Or(c.Keys, filepath.Dir(c.Secrets)), ManifestDir: filepath.Dir(c.Manifest),
	}
	if c.Replace {
		return setup.NoteReplacement(m, c.Dir, service.SecretsDir, service.ManifestDir)
	}
	if c.WithoutOrders {
		if err := c.checkNoOrders(ctx, m, rolls, service.SecretsDir, service.ManifestDir); err != nil {
			return err
		}
	}
	if err := service.Begin(); err != nil {
		return err
	}
	return setup.NoteMade(m, c.Dir, service.SecretsDir, service.ManifestDir)
}
