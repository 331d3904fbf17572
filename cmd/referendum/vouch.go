package main

import (
	"fmt"

	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
)

type vouchCmd struct {
	Dir string `arg:"" help:"The directory of one of the office's replicas, which must be stopped." type:"existingdir"`
}

func (c *vouchCmd) Help() string {
	return "An office whose replicas all restarted asks its witnesses in other offices whether its disks are old. " +
		"If those are gone for good, this lets it go on without them, once. " +
		"Never use it after a restore from a backup: the office would then go on without saved ballots."
}

func (c *vouchCmd) Run() error {
	dir, err := setup.Open(c.Dir)
	if err != nil {
		return err
	}
	if err := replica.Vouch(replica.Dir(dir.DataDir()), dir.Manifest, dir.ID); err != nil {
		return err
	}
	fmt.Printf("Start %s again. It will need all its peers, and no witness.\n", dir.Manifest.ReplicaName(dir.ID))
	return nil
}
