package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/recovery"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type recoverCmd struct {
	Office     string   `arg:"" help:"The office that waits for its holders."`
	Referendum string   `required:"" placeholder:"ID" help:"The referendum that it cannot count."`
	Backup     string   `xor:"secrets" and:"locked" placeholder:"FILE" help:"The locked backup of one of its holders."`
	Key        []string `and:"locked" placeholder:"FILE" sep:"none" help:"The .key file of an official who can open the backup. It takes two."`
	Secrets    string   `xor:"secrets" placeholder:"FILE" help:"In place of a backup: the .secrets file of any replica of one of its holders."`
	Batches    string   `xor:"step" placeholder:"FINGERPRINT" help:"The list of batches that was announced, if some are still to be mixed. Without it, the command only shows the list."`
	Closing    string   `xor:"step" placeholder:"FINGERPRINT" help:"The closing that was announced. Without it, the command only shows the closing."`
	errand
}

func (*recoverCmd) Help() string {
	return "Use it only if the holders will not come back, and for only one closing of an office in a referendum. " +
		"The office publishes which holder's officials did it."
}

// Validate is called once the flags are read.
func (c *recoverCmd) Validate() error {
	if announced := c.Batches != "" || c.Closing != ""; announced != (c.Backup != "" || c.Secrets != "") {
		return errors.New("--backup or --secrets must be used together with --batches or --closing")
	}
	return nil
}

func (c *recoverCmd) Run(ctx context.Context) error {
	m, office, referendum, err := c.find(c.Office, c.Referendum)
	if err != nil {
		return err
	}
	if !m.Offices[office].Municipal() || !m.Offices[office].Holds(referendum) {
		return fmt.Errorf("%s takes no votes in %s", c.Office, c.Referendum)
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 4})
	defer client.Close()
	found, err := recovery.Examine(ctx, client, office, referendum)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Office, err)
	}
	found.Folders = []string{filepath.Dir(cmp.Or(c.Backup, c.Secrets)), filepath.Dir(c.Manifest)}
	if found.List != nil {
		return c.mix(ctx, client, found)
	}
	return c.decrypt(ctx, client, found)
}

// secrets returns those of one replica of a holder, with its key in force. The office takes no other key's word.
func (c *recoverCmd) secrets(ctx context.Context, m *federation.Manifest) (federation.Secrets, error) {
	if c.Backup == "" {
		secrets, err := setup.ReadSecrets(c.Secrets)
		if err != nil {
			return secrets, err
		}
		return setup.FirstInForce(m, filepath.Dir(c.Secrets), secrets)
	}
	b, err := openBackup(ctx, c.Backup, c.Key)
	if err != nil {
		return federation.Secrets{}, err
	}
	return setup.FirstInForce(m, filepath.Dir(c.Backup), b.Secrets...)
}

func (c *recoverCmd) mix(ctx context.Context, client *remote.Client, found *recovery.Case) error {
	m := client.Manifest()
	fingerprint := federation.Fingerprint(found.List.Hash(m))
	fmt.Fprintf(stdout, "%s has closed %s, and its lodged ballots are not all mixed.\nBatches: %s\n", c.Office, c.Referendum, fingerprint)
	showHolders(m, found)
	if c.Batches == "" && c.Closing == "" {
		fmt.Fprintln(stdout, "Nothing was mixed. Announce this list of batches, and then give it with --batches, and a holder's --backup.")
		return nil
	}
	switch {
	case c.Batches == "":
		return errors.New("the office has no closing until its batches are mixed: give their list with --batches first")
	case !setup.SameFingerprint(c.Batches, fingerprint):
		return errors.New("this is not the list that you gave: if you typed it right, the office has signed two, and nothing was mixed")
	}
	backup, err := c.secrets(ctx, m)
	if err != nil {
		return err
	}
	closing, err := found.Mix(ctx, client, backup, c.Timeout)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Office, err)
	}
	fmt.Fprintln(stdout, "Every batch is mixed now.")
	c.showClosing(m, closing)
	fmt.Fprintln(stdout, announceClosing)
	return nil
}

const announceClosing = "Nothing was decrypted. Announce this closing, and then give it with --closing, and a holder's --backup."

func (c *recoverCmd) showClosing(m *federation.Manifest, closing *record.Closing) {
	fmt.Fprintf(stdout, "%s has closed %s with %d ballots.\nClosing: %s\n", c.Office, c.Referendum, closing.Saved, federation.Fingerprint(closing.Hash(m)))
}

func showHolders(m *federation.Manifest, found *recovery.Case) {
	town := found.Keys.Office()
	fmt.Fprintf(stdout, "Holders: %s\n", officeIDs(m, m.Holders(town)))
	if m.Offices[town].KeepersRecord {
		fmt.Fprintf(stdout, "It needs four of its recorders: %s\n", officeIDs(m, m.Recorders(town)))
	}
	fmt.Fprintf(stdout, "Silent:  %s\n", officeIDs(m, found.Silent))
}

func (c *recoverCmd) decrypt(ctx context.Context, client *remote.Client, found *recovery.Case) error {
	m := client.Manifest()
	c.showClosing(m, found.Closing)
	showHolders(m, found)
	switch {
	case found.Contradicting != nil:
		return fmt.Errorf("%s has signed two closings, and the other is recorded at %s: to decrypt both can show a voter's choice",
			c.Office, officeIDs(m, found.Contradicting))
	case c.Closing == "":
		fmt.Fprintln(stdout, announceClosing)
		return nil
	case !setup.SameFingerprint(c.Closing, federation.Fingerprint(found.Closing.Hash(m))):
		return errors.New("this is not the closing that you gave: if you typed it right, the office has signed two, and nothing was decrypted")
	}
	backup, err := c.secrets(ctx, m)
	if err != nil {
		return err
	}
	if err := found.Audit(ctx, client); err != nil { // the time limit is not for a city's whole log
		return fmt.Errorf("%s: %w", c.Office, err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	seal, err := found.Recover(ctx, client, backup)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s has sealed its %d ballots, and publishes that the share came from a backup.\n", c.Office, seal.Saved())
	return nil
}

func officeIDs(m *federation.Manifest, offices []int) string {
	if len(offices) == 0 {
		return "none"
	}
	ids := make([]string, len(offices))
	for i, office := range offices {
		ids[i] = m.Offices[office].ID
	}
	return strings.Join(ids, ", ")
}
