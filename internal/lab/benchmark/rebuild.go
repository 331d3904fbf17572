package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"referendum/internal/node/disklog"
	"referendum/internal/officials/setup"
	"referendum/lodging"
	"referendum/sig"
)

// votes says what the town saves before it is measured.
type votes struct {
	Ballots   int `default:"20000" help:"Ballots that the town saves first, in all its questions."`
	Questions int `default:"1" help:"Questions that each voter answers."`
	Lodged    int `default:"0" help:"The percentage of the voters who lodge."`
}

func (v votes) voters() int { return v.Ballots / v.Questions }

// Validate is called once the flags are read.
func (v votes) Validate() error {
	if v.Questions < 1 || v.Ballots%v.Questions != 0 {
		return errors.New("want --ballots that are a multiple of --questions")
	}
	return nil
}

type rebuildCmd struct {
	shape
	votes
}

func (c *rebuildCmd) Run(ctx context.Context, out io.Writer) error {
	f, err := startFleet(ctx, c.shape, c.voters(), c.Questions)
	if err != nil {
		return err
	}
	defer f.close()
	if _, err := f.vote(ctx, sig.NewMemo(1<<12), c.Lodged); err != nil {
		return err
	}
	if err := f.awaitMixes(ctx); err != nil {
		return err
	}
	log, err := os.Stat(filepath.Join(f.dataDir(town, 0), disklog.LogFile))
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%d ballots are saved, in a log of %d MB; %s\n", c.Ballots, log.Size()/1e6, f.usage())
	for _, how := range []string{"restarted", "wiped"} {
		f.kill(town)
		for i := 0; how == "wiped" && i < replicas; i++ {
			if err := os.RemoveAll(f.dataDir(town, i)); err != nil {
				return err
			}
		}
		began := time.Now()
		if err := f.bringBack(ctx, c.voters()); err != nil {
			return err
		}
		fmt.Fprintf(out, "a %s town is back with them all in %.1f s; %s\n", how, time.Since(began).Seconds(), f.usage())
	}
	return nil
}

// usage describes what the town's processes have taken so far.
func (f *fleet) usage() string {
	var each []string
	for _, child := range f.children[town] {
		if child != nil {
			each = append(each, fmt.Sprintf("%.1f s and %d MB", child.Usage().CPU.Seconds(), child.Usage().PeakRSS/1e6))
		}
	}
	return "CPU and peak memory of each replica: " + strings.Join(each, ", ")
}

// awaitMixes returns once the town has mixed all that it can before the close.
func (f *fleet) awaitMixes(ctx context.Context) error {
	return poll(ctx, func() error {
		status, err := f.status(ctx, 0)
		for _, question := range status.Referenda {
			if lodging.NextCut(f.Manifest.Mixing, question.Pool.Unmixed, false) > 0 {
				return fmt.Errorf("%d lodgements of %s are not mixed", question.Pool.Unmixed, question.ID)
			}
		}
		return err
	})
}

func (f *fleet) dataDir(office, replica int) string {
	return (&setup.Directory{Path: f.replicaDir(office, replica)}).DataDir()
}

// bringBack starts the town, and returns once each of its replicas serves with so many ballots in each question.
func (f *fleet) bringBack(ctx context.Context, ballots int) error {
	if err := f.restartOffices(ctx, town); err != nil {
		return err
	}
	for i := range replicas {
		status, err := f.status(ctx, i)
		if err != nil {
			return err
		}
		for _, question := range status.Referenda {
			if question.TokensIssued != uint64(ballots) {
				return fmt.Errorf("replica %d has %d of %d ballots in %s", i, question.TokensIssued, ballots, question.ID)
			}
		}
	}
	return nil
}
