package main

import (
	"context"
	"fmt"
	"os"

	"referendum/audit"
	"referendum/internal/officials/setup"
)

type archiveCmd struct {
	Dir      string `arg:"" type:"path" help:"A new or empty directory, or an archive to resume."`
	Manifest string `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	auditScope
}

func (*archiveCmd) Help() string {
	return `Copies all that "referendum audit" reads. With the archive, voters can still check their receipts once the servers run another vote. If it is cut off, run it again: it keeps what it has.

Exits with 0 if the archive is whole, 2 if an office serves altered or invalid data, and 3 if some data could not be had, or could not be renewed from a majority of its office's replicas.`
}

func (c *archiveCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	var bar progress
	options, err := c.options(m, "Downloading", &bar)
	if err != nil {
		return err
	}
	report, err := audit.Download(ctx, c.client(m), c.Dir, options)
	bar.clear()
	if err != nil {
		return err
	}
	printLines(os.Stdout, "", report.Findings)
	fmt.Fprintf(stdout, "%s holds %d ballots and %d seals, after %.1f s.\n", c.Dir, report.Ballots, len(report.Seals), report.Elapsed.Seconds())
	if len(report.Findings) > 0 {
		fmt.Fprintln(stdout, "It is not whole. Run the same command again to fetch the rest.")
	}
	return auditVerdict(report)
}
