package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"referendum/internal/lab/rehearsal"
	"referendum/internal/lab/rehearsal/narrow"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/stage"
)

type rehearseCmd struct {
	Scenario string         `arg:"" optional:"" type:"existingfile" help:"The scenario. The default is a built-in town that takes about a minute."`
	Dir      string         `placeholder:"DIR" help:"Keep the manifest, the replicas' disks and logs, and history.jsonl here. It replaces an earlier rehearsal there. Without it, nothing is kept."`
	Report   string         `placeholder:"FILE" help:"Write the report here, as JSON. With --hosts, write this machine's partial report."`
	Archive  string         `placeholder:"DIR" help:"Download the public data here at the end, for audit to recount offline."`
	Seed     *int64         `placeholder:"N" help:"Use this seed in place of the scenario's."`
	Pin      map[string]int `placeholder:"OFFICE=CORES" help:"Give each replica of an office that many cores of its own. May be repeated."`
	Doors    map[string]int `placeholder:"OFFICE=N" help:"Add that many doors to an office, in place of the scenario's. Each is placed and pinned like a replica."`
	Profile  []string       `placeholder:"OFFICE/N" help:"Write a CPU profile of a replica, or of \"voters\", into DIR. May be repeated."`
	// Watch lets the checker see early counts, changed seals and false statuses. It is off because
	// its questions load the replicas. Turn it on to hunt faults, and never to measure. See
	// journal/measurement.md.
	Watch bool `help:"Question every replica throughout the vote. At the end, start all again from their disks and audit once more. This adds to the replicas' load."`

	UpgradeTo string `type:"existingfile" placeholder:"BINARY" help:"The release for the scenario's upgrades (default: this one again)."`

	Hosts  string        `group:"On several machines:" and:"cluster" type:"existingfile" placeholder:"FILE" help:"A line \"NAME[:PORT] CORES [servers|voters|only=OFFICE]\" for each machine."`
	Index  *int          `group:"On several machines:" and:"cluster" placeholder:"N" help:"This machine's place in the host list, from 0."`
	Start  time.Time     `group:"On several machines:" and:"cluster" placeholder:"TIME" help:"When voting opens, as in 2030-05-01T12:00:00Z."`
	Roots  string        `group:"On several machines:" type:"existingfile" placeholder:"FILE" help:"What rehearse-prepare wrote. Without it, each machine makes every roll."`
	Linger time.Duration `group:"On several machines:" default:"1m" help:"How long the replicas stay up for the other machines' auditors."`
}

func (*rehearseCmd) Help() string {
	return `Starts every replica as a process, drives them with simulated voters, applies the scenario's faults, audits the totals and checks each promise.

Exits with 0 only if the run ended and no promise was broken.`
}

func (c *rehearseCmd) Run(ctx context.Context) (err error) {
	options := rehearsal.Options{Archive: c.Archive, Pins: c.Pin, Profiled: c.Profile, Watch: c.Watch, UpgradeTo: c.UpgradeTo, Progress: os.Stderr}
	if options.Scenario, err = scenario.Read(c.Scenario); err != nil {
		return err
	}
	if len(c.Profile) > 0 && c.Dir == "" {
		return errors.New("--profile needs --dir, to keep the profiles in")
	}
	options.Scenario.Seed, options.Scenario.Doors = c.Seed, c.Doors
	if s, err := options.Scenario.Load(); err != nil {
		return err
	} else if len(s.Packets) > 0 && !narrow.IsApart() {
		return narrow.Apart(ctx, os.Args[1:]...)
	}
	if options.Program, err = childProgram(); err != nil {
		return err
	}
	if c.Report != "" {
		// Find out now, not after the run, if the report has nowhere to go.
		if err := writeTo(c.Report, func(io.Writer) error { return nil }); err != nil {
			return err
		}
	}
	dir, discard, err := workDir(c.Dir)
	if err != nil {
		return err
	}
	defer discard()
	options.Dir = dir
	if c.Hosts == "" {
		return rehearsal.Run(ctx, options, func(p *report.Partial) error { return conclude(c.Report, []*report.Partial{p}) })
	}
	if options.Cluster, err = c.cluster(); err != nil {
		return err
	}
	options.Linger = c.Linger
	return rehearsal.Run(ctx, options, func(p *report.Partial) error {
		if err := writeTo(c.Report, p.Write); err != nil {
			return err
		}
		fmt.Printf("Machine %d found %d violations and %d problems. rehearse-merge gives the report.\n", p.Machine, len(p.Violations), len(p.Problems))
		return nil
	})
}

// workDir returns the chosen directory, or else a new one that discard deletes.
func workDir(chosen string) (dir string, discard func(), err error) {
	if chosen != "" {
		dir, err = filepath.Abs(chosen)
		return dir, func() {}, err
	}
	dir, err = os.MkdirTemp("", "referendum")
	return dir, func() { _ = os.RemoveAll(dir) }, err // at worst it stays behind
}

func (c *rehearseCmd) cluster() (*stage.Cluster, error) {
	if c.Report == "" {
		return nil, errors.New("--hosts needs --report, for this machine's partial report")
	}
	list, err := os.ReadFile(c.Hosts)
	if err != nil {
		return nil, err
	}
	cluster := &stage.Cluster{Index: *c.Index, Opens: c.Start}
	if cluster.Hosts, err = plan.ParseHosts(string(list)); err != nil || c.Roots == "" {
		return cluster, err
	}
	roots, err := os.ReadFile(c.Roots)
	if err != nil {
		return nil, err
	}
	cluster.Roots, err = plan.ParseRoots(roots)
	return cluster, err
}

// conclude writes and prints the report, and fails unless the rehearsal passed.
func conclude(file string, partials []*report.Partial) error {
	r, err := report.Merge(partials)
	if err != nil {
		return err
	}
	if err := r.Print(os.Stdout); err != nil {
		return err
	}
	if file != "" {
		if err := writeIndented(file, r); err != nil {
			return err
		}
	}
	if !r.Passed() {
		return errors.New("the rehearsal FAILED")
	}
	fmt.Println("PASSED: every total was published and audited, and no promise was broken.")
	return nil
}

func writeIndented(file string, value any) error {
	return writeTo(file, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

func writeTo(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

type rehearsePrepareCmd struct {
	Scenario string `arg:"" type:"existingfile" help:"The scenario."`
	Roots    string `required:"" placeholder:"FILE" help:"Write the roots of its rolls here."`
}

func (c *rehearsePrepareCmd) Run(ctx context.Context) error {
	source, err := scenario.Read(c.Scenario)
	if err != nil {
		return err
	}
	s, err := source.Load()
	if err != nil {
		return err
	}
	roots, err := stage.Prepare(ctx, s)
	if err != nil {
		return err
	}
	return writeIndented(c.Roots, roots)
}

type rehearseMergeCmd struct {
	Partials []string `arg:"" type:"existingfile" name:"partial" help:"Each machine's partial report."`
	Report   string   `placeholder:"FILE" help:"Write the report here, as JSON."`
}

func (c *rehearseMergeCmd) Run() error {
	var partials []*report.Partial
	for _, path := range c.Partials {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		partial, err := report.ReadPartial(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		partials = append(partials, partial)
	}
	return conclude(c.Report, partials)
}

// rehearseChildCmd is how a rehearsal starts its own processes. It is the only
// way to a replica with a faulty network or clock: serve has none.
type rehearseChildCmd struct {
	Role string `arg:""`
}

func (c *rehearseChildCmd) Run(ctx context.Context) error {
	return rehearsal.Child(ctx, c.Role, os.Stdin, os.Stdout)
}

func childProgram() ([]string, error) {
	self, err := os.Executable()
	return []string{self, "rehearse-child"}, err
}
