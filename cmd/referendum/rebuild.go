package main

import (
	"context"
	"fmt"

	"referendum/internal/officials/setup"
)

type rebuildCmd struct {
	Dir         string   `arg:"" help:"A new or empty directory: for all of the office's replicas, or for one with --replica."`
	Backup      string   `required:"" placeholder:"FILE" help:"The office's locked backup."`
	Key         []string `required:"" placeholder:"FILE" sep:"none" help:"The .key file of an official who can open it. It takes two."`
	Fingerprint string   `required:"" placeholder:"TEXT" help:"The manifest's fingerprint, as the organiser announced it."`
	Replica     *int     `placeholder:"N" help:"Make only the directory of this replica or added door."`
}

func (*rebuildCmd) Help() string {
	return "Once started, the replicas fetch the office's log from their peers or from its keepers, with every ballot that was saved."
}

func (c *rebuildCmd) Run(ctx context.Context) error {
	b, err := openBackup(ctx, c.Backup, c.Key)
	if err != nil {
		return err
	}
	// Anyone can lock a file for the officials, and last year's backup opens as well as this year's.
	if err := setup.CheckFingerprint(b.Manifest, c.Fingerprint); err != nil {
		return fmt.Errorf("%s: %w", c.Backup, err)
	}
	if c.Replica == nil {
		return writeServers(c.Dir, b.Contents(0), b.Secrets)
	}
	server := *c.Replica
	if server < 0 || server >= len(b.Secrets) {
		return fmt.Errorf("the servers of %s have the numbers 0 to %d", b.Manifest.Offices[b.Office].ID, len(b.Secrets)-1)
	}
	return writeServers(c.Dir, b.Contents(server), b.Secrets[server:server+1])
}
