package main

import (
	"fmt"

	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
)

// vouchCmd lets an office start without its witnesses. No timeout does that, since a restored
// office would then go on without its saved ballots. Use it only when the witnesses are gone
// for good and no disk was restored. See journal/witness-rule.md.
type vouchCmd struct {
	Dir string `arg:"" help:"The directory of one of the office's replicas, which must be stopped." type:"existingdir"`
}

func (c *vouchCmd) Help() string {
	return "An office needs its witnesses in other offices to save anything, and to know after a restart that its disks are not old. " +
		"If those are gone for good, this lets it go on without them, for as long as that replica then runs. " +
		"Never use it after a restore from a backup: the office would then go on without saved ballots."
}

func (c *vouchCmd) Run() error {
	dir, err := setup.Open(c.Dir)
	if err != nil {
		return err
	}
	if err := replica.Vouch(disklog.Dir(dir.DataDir()), dir.Manifest, dir.ID); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Start %s again. It will need all its peers, and no witness.\n", dir.Manifest.ReplicaName(dir.ID))
	return nil
}
