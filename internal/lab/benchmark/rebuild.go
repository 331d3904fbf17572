package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"referendum/internal/node/disklog"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

type rebuildCmd struct {
	shape
	Ballots int `default:"20000" help:"Ballots that the town saves first."`
}

func (c *rebuildCmd) Run(ctx context.Context, out io.Writer) error {
	f, err := startFleet(ctx, c.shape, c.Ballots)
	if err != nil {
		return err
	}
	defer f.close()
	if _, err := f.vote(ctx, sig.NewMemo(1<<12)); err != nil {
		return err
	}
	log, err := os.Stat(filepath.Join(f.dataDir(town, 0), disklog.LogFile))
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%d ballots are saved, in a log of %d MB\n", c.Ballots, log.Size()/1e6)
	for _, how := range []string{"restarted", "wiped"} {
		f.kill(town)
		for i := 0; how == "wiped" && i < replicas; i++ {
			if err := os.RemoveAll(f.dataDir(town, i)); err != nil {
				return err
			}
		}
		began := time.Now()
		if err := f.bringBack(ctx, c.Ballots); err != nil {
			return err
		}
		fmt.Fprintf(out, "a %s town is back with them all in %.1f s, and its first replica has used %.1f s of CPU\n",
			how, time.Since(began).Seconds(), f.children[town][0].Usage().CPU.Seconds())
	}
	return nil
}

func (f *fleet) dataDir(office, replica int) string {
	return (&setup.Directory{Path: f.replicaDir(office, replica)}).DataDir()
}

// bringBack starts the town, and returns once each of its replicas serves with so many ballots.
func (f *fleet) bringBack(ctx context.Context, ballots int) error {
	if err := f.restartOffices(ctx, town); err != nil {
		return err
	}
	for i := range replicas {
		status, err := f.status(ctx, i)
		if err != nil {
			return err
		}
		if has := status.Referenda[0].TokensIssued; has != uint64(ballots) {
			return fmt.Errorf("replica %d has %d of %d ballots", i, has, ballots)
		}
	}
	return nil
}
