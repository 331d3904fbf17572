package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/succession"
	"referendum/internal/officials/vault"
)

type secretsCmd struct {
	Backup  secretsBackupCmd  `cmd:"" help:"Lock all that a rebuild needs in one file, which any two of three or more officials can open."`
	Relock  secretsRelockCmd  `cmd:"" help:"Lock a backup anew, for the successor of an official who has been replaced."`
	Renew   secretsRenewCmd   `cmd:"" help:"Make an office's secrets and entry for its next vote."`
	Destroy secretsDestroyCmd `cmd:"" help:"Destroy a vote's secrets after the appeals, and sign a record of that."`
	Records secretsRecordsCmd `cmd:"" help:"Check records of destruction, and name the offices that have given none."`
}

type secretsRenewCmd struct {
	Keys string `arg:"" type:"existingdir" help:"The directory of the office's keys for an earlier vote."`
	Out  string `required:"" placeholder:"DIR" help:"A new directory for its entry and its replicas' secrets."`

	Official []string `placeholder:"FILE" sep:"none" help:"If the officials have changed: the .pub file of each present one."`
}

func (c *secretsRenewCmd) Run() error {
	officials, err := readEach(c.Official, setup.ReadPublicKey)
	if err != nil {
		return err
	}
	files, err := setup.Renew(c.Keys, c.Out, officials...)
	if err != nil {
		return err
	}
	if entry, err := setup.ReadEntry(files.Entry); err == nil && len(officials) == 0 && len(entry.Officials) > 0 {
		fmt.Fprintf(stdout, "The entry names the same %d officials as the last. If one has been replaced since, run this again with an --official for each present one.\n", len(entry.Officials))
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

func (c *secretsBackupCmd) Run(ctx context.Context) (err error) {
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
	officials = vault.Successors(officials, lastBoard(ctx, &b))
	if err := setup.CheckLockers(b.Manifest, b.Office, officials, filepath.Dir(c.Manifest)); err != nil {
		return err
	}
	file, err := b.Lock(officials)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(c.Out, durable.Secret, file); err != nil {
		return err
	}
	if err := setup.NoteLockers(b.Manifest, b.Office, officials, filepath.Dir(c.Manifest)); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s has all that a rebuild of %s needs. Any two of its %d officials can open it. Keep copies away from the replicas.\n",
		c.Out, sent.ID, len(officials))
	return nil
}

// openBackup unlocks a backup with the keys in some files.
func openBackup(ctx context.Context, path string, keyFiles []string) (*vault.Backup, error) {
	locked, err := vault.ReadLocked(path)
	if err != nil {
		return nil, err
	}
	keys, err := readEach(keyFiles, setup.ReadKey)
	if err != nil {
		return nil, err
	}
	b, err := locked.Open(keys)
	if err != nil {
		return nil, err
	}
	return b, vault.CheckOpeners(keys, lastBoard(ctx, b))
}

// lastBoard returns the officials who sign for a backup's office, as far as running offices say.
func lastBoard(ctx context.Context, b *vault.Backup) *federation.Board {
	return succession.LastKnown(ctx, b.Manifest, b.Manifest.OrderSigners(b.Office))
}

type secretsRelockCmd struct {
	Backup      string   `arg:"" type:"path" help:"The backup, which is overwritten."` // a killed run may have left it between two names
	Appointment string   `required:"" placeholder:"FILE" help:"The successor's .appointment file."`
	Key         []string `required:"" placeholder:"FILE" sep:"none" help:"The .key file of an official who can open the backup. It takes two."`
	Official    []string `placeholder:"FILE" sep:"none" help:"The .pub file of one more person who is to open it, if the successor already could."`
}

func (c *secretsRelockCmd) Run(ctx context.Context) error {
	resumed, err := vault.FinishErasing(c.Backup)
	if err != nil {
		return err
	}
	locked, err := vault.ReadLocked(c.Backup)
	if err != nil {
		return err
	}
	keys, keysErr := readEach(c.Key, setup.ReadKey)
	added, addedErr := readEach(c.Official, setup.ReadPublicKey)
	if err := errors.Join(keysErr, addedErr); err != nil {
		return err
	}
	b, err := locked.Open(keys)
	if err != nil {
		return err
	}
	boards, err := setup.ReadAppointment(b.Manifest, c.Appointment)
	if err != nil {
		return err
	}
	if len(boards) == 0 {
		return fmt.Errorf("%s is of another manifest than %s: make a backup under that one, and delete this", c.Appointment, c.Backup)
	}
	// The successor may have been replaced in turn.
	officials := vault.Successors(slices.Concat(locked.Officials, added), append(boards, lastBoard(ctx, b))...)
	if !slices.Equal(officials, locked.Officials) {
		if err = setup.CheckLockers(b.Manifest, b.Office, officials, filepath.Dir(c.Backup)); err == nil {
			err = b.Relock(c.Backup, officials)
		}
	} else if !resumed {
		err = fmt.Errorf("%s is locked for no key that this appointment replaces, so nothing was changed", c.Backup)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is locked anew, for %d officials. Put it in the place of every other copy, since the old key still helps to open those.\n", c.Backup, len(officials))
	return nil
}
