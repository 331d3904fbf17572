package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/vault"
	"referendum/record"
)

type secretsDestroyCmd struct {
	Paths    []string `arg:"" name:"path" help:"Each copy at this machine: the directory of the office's keys, a stopped replica's directory, or a backup."`
	Archive  string   `required:"" type:"existingdir" placeholder:"DIR" help:"The archive of the vote, which must show that every count is final."`
	Manifest string   `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Replaced []string `placeholder:"PATH" sep:"none" help:"After a correction: the manifest of each vote that it replaced, or that vote's archive if a question was not put again."`
	Record   string   `and:"record" placeholder:"FILE" help:"With the last copies: the record to sign. A second official may add to it later."`
	Key      []string `and:"record" placeholder:"FILE" sep:"none" help:"An official's .key file. The record takes two."`
	// Abandon lets secrets go although a question has no total. It is empty by default, because that
	// question can then never be counted. Use it for an office that is lost with its backup. See journal/vote-secrets.md.
	Abandon []string `placeholder:"ID" help:"A referendum that will never have a total, a week or more after its hard stop."`
	// RefuseNotices lets secrets go on the day of the close. It is off by default, because voters who were kept out
	// can then no longer say so. Use it after a break-in, for a trial, or if a town is gone before its last notice was archived.
	// See journal/vote-secrets.md.
	RefuseNotices bool `help:"Do not wait until the archive has the last notice of voters who were kept out, a day after the close."`
}

func (*secretsDestroyCmd) Help() string {
	return "This is final: the office can never serve this vote again, and its ballots can never be opened. Only its signing keys stay, which open nothing."
}

func (c *secretsDestroyCmd) Run(ctx context.Context) error {
	if _, err := readEach(c.Paths, vault.FinishErasing); err != nil {
		return err
	}
	archive, office, copies, err := c.find(ctx)
	if err != nil {
		return fmt.Errorf("%w\nNothing was destroyed", err)
	}
	m := archive.Manifest()
	// The record is signed first, so that a wrong key stops the command, and written last, so that it is true.
	signed, err := c.sign(ctx, archive, office)
	if err != nil {
		return fmt.Errorf("%w\nNothing was destroyed", err)
	}
	for _, one := range copies {
		if err := one.Destroy(); err != nil {
			return err
		}
		fmt.Fprintf(stdout, "The secrets in %s are destroyed.\n", one.Path)
	}
	if signed == nil {
		return nil
	}
	if err := durable.Replace(c.Record, durable.Public, signed.Encode()); err != nil {
		return err
	}
	if signed.Complete() {
		fmt.Fprintf(stdout, "%s says that %s has no copy left. Publish it.\n", c.Record, m.Offices[office].ID)
	} else {
		fmt.Fprintf(stdout, "%s needs a second official, who runs this command on the same directories with their own key.\n", c.Record)
	}
	return nil
}

// find returns the copies, if they can go without the loss of a count.
func (c *secretsDestroyCmd) find(ctx context.Context) (_ *audit.Archive, office int, copies []vault.Copy, _ error) {
	archive, err := openArchive(c.Archive, c.Manifest)
	if err != nil {
		return nil, 0, nil, err
	}
	m := archive.Manifest()
	earlier, err := readEach(c.Replaced, vault.OpenReplaced)
	if err != nil {
		return nil, 0, nil, err
	}
	if earlier, err = vault.Corrected(m, earlier); err != nil {
		return nil, 0, nil, err
	}
	ofThisVote := slices.Clone(c.Abandon)
	var corrected []*federation.Manifest
	for _, vote := range earlier {
		corrected = append(corrected, vote.Manifest())
		ofThisVote = slices.DeleteFunc(ofThisVote, func(id string) bool {
			_, notNow := findReferendum(m, id)
			_, notThen := findReferendum(vote.Manifest(), id)
			return notNow != nil && notThen == nil
		})
	}
	abandoned, err := readEach(ofThisVote, func(id string) (int, error) { return findReferendum(m, id) })
	if err != nil {
		return nil, 0, nil, err
	}
	if office, copies, err = vault.FindCopies(m, c.Paths, corrected...); err != nil {
		return nil, 0, nil, err
	}
	if c.Record != "" { // which says that no copy is left
		if copies, err = vault.WithMade(m, copies, filepath.Dir(c.Manifest), corrected...); err != nil {
			return nil, 0, nil, err
		}
	}
	if err := vault.CheckFinal(ctx, archive, office, abandoned, time.Now()); err != nil {
		return nil, 0, nil, err
	}
	if err := vault.CheckReplaced(ctx, m, earlier, office, c.Abandon, time.Now(), copies...); err != nil {
		return nil, 0, nil, err
	}
	if err := vault.CheckNoticesEnded(ctx, archive, office, abandoned); err != nil && !c.RefuseNotices {
		return nil, 0, nil, err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	return archive, office, copies, vault.CheckCurrent(ctx, archive, client, copies, abandoned)
}

// sign returns the record with these officials' signatures added, or nil if none is wanted.
func (c *secretsDestroyCmd) sign(ctx context.Context, archive *audit.Archive, office int) (d *record.Destruction, _ error) {
	m := archive.Manifest()
	signers, err := setup.ReadSigners(m, c.Key)
	if err != nil || c.Record == "" {
		return nil, err
	}
	switch d, err = vault.ReadDestruction(m, c.Record); {
	case errors.Is(err, fs.ErrNotExist):
		d = record.NewDestruction(m, office, time.Now())
	case err != nil:
		return nil, err
	case d.Office != office:
		return nil, fmt.Errorf("%s is the record of %s", c.Record, m.Offices[d.Office].ID)
	}
	if err := setup.SignDocuments(m, signers, "", &d.Document); err != nil {
		return nil, err
	}
	return d, vault.CheckSigners(ctx, archive, d)
}

type secretsRecordsCmd struct {
	Files    []string `arg:"" name:"file" help:"The records that offices have published."`
	Archive  string   `required:"" type:"existingdir" placeholder:"DIR" help:"The archive of the vote, which says who its last officials were."`
	Manifest string   `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
}

func (c *secretsRecordsCmd) Run(ctx context.Context) error {
	archive, err := openArchive(c.Archive, c.Manifest)
	if err != nil {
		return err
	}
	m, recorded := archive.Manifest(), map[int]bool{}
	for _, file := range c.Files {
		d, err := vault.OpenDestruction(ctx, archive, file)
		if err != nil {
			return err
		}
		recorded[d.Office] = true
		fmt.Fprintf(stdout, "%s destroyed its secrets at %s, say %d officials of %s.\n",
			m.Offices[d.Office].ID, d.Time.Format(time.RFC3339), len(d.Signatures), m.Offices[d.Signers].ID)
	}
	var missing []int
	for office := range m.Offices {
		if !recorded[office] {
			missing = append(missing, office)
		}
	}
	fmt.Fprintf(stdout, "Offices without a record: %s\n", officeIDs(m, missing))
	return nil
}
