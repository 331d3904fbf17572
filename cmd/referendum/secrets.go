package main

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/vault"
)

type secretsCmd struct {
	Backup  secretsBackupCmd  `cmd:"" help:"Lock all that a rebuild needs in one file, which any two of three or more officials can open."`
	Renew   secretsRenewCmd   `cmd:"" help:"Make an office's secrets and entry for its next vote."`
	Destroy secretsDestroyCmd `cmd:"" help:"Destroy a vote's secrets after the appeals, and sign a record of that."`
	Records secretsRecordsCmd `cmd:"" help:"Check records of destruction, and name the offices that have given none."`
}

type secretsRenewCmd struct {
	Keys string `arg:"" type:"existingdir" help:"The directory of the office's keys for an earlier vote."`
	Out  string `required:"" placeholder:"DIR" help:"A new directory for its entry and its replicas' secrets."`
}

func (c *secretsRenewCmd) Run() error {
	files, err := setup.Renew(c.Keys, c.Out)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is public: send it to the organiser, in place of the last entry.\n", files.Entry)
	fmt.Fprintf(stdout, "The rest of %s is secret, and serves one vote. Give that directory to init, with --keys.\n", c.Out)
	return nil
}

type secretsBackupCmd struct {
	Keys string `arg:"" type:"existingdir" help:"The directory of the office's keys for this vote."`
	announced
	Roll     []string `placeholder:"FILE" sep:"none" help:"The office's roll, if it takes votes. Repeat it for each place that the office counts."`
	Official []string `placeholder:"FILE" sep:"none" help:"The .pub file of an official who can open it with another. It takes three or more (default: the office's own in the manifest)."`
	Out      string   `required:"" placeholder:"FILE" help:"A new file for the backup."`
}

func (c *secretsBackupCmd) Run() (err error) {
	var b vault.Backup
	if b.Manifest, err = c.read(); err != nil {
		return err
	}
	var sent federation.DraftOffice
	if sent, b.Secrets, err = setup.ReadOffice(c.Keys); err != nil {
		return err
	}
	if b.Office, err = setup.FindOffice(b.Manifest, sent.ID); err != nil {
		return err
	}
	if _, b.Roll, err = setup.ReadBox(b.Manifest, c.Roll); err != nil {
		return err
	}
	officials, err := readEach(c.Official, setup.ReadPublicKey)
	if err != nil {
		return err
	}
	// The parent's officials do not stand in as they do for orders: they could then open a town's secrets and its holder's.
	if len(officials) == 0 {
		officials = b.Manifest.Offices[b.Office].Officials
	}
	file, err := b.Lock(officials)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(c.Out, durable.Secret, file); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s has all that a rebuild of %s needs. Any two of its %d officials can open it. Keep copies away from the replicas.\n",
		c.Out, sent.ID, len(officials))
	return nil
}

// openBackup unlocks a backup with the keys in some files.
func openBackup(path string, keyFiles []string) (*vault.Backup, error) {
	locked, err := vault.ReadLocked(path)
	if err != nil {
		return nil, err
	}
	keys, err := readEach(keyFiles, setup.ReadKey)
	if err != nil {
		return nil, err
	}
	return locked.Open(keys)
}
