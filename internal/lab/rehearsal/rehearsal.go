// Package rehearsal runs a scenario on real processes: it starts a federation,
// drives it with simulated voters, breaks what the scenario says, and checks
// what the clients saw against the promises. docs/guides/rehearsal.md is its manual.
//
// Its sub-packages each do one part of that:
//
//	scenario  reads a scenario, and draws arrivals, choices and fault targets
//	plan      places replicas and voters on machines, and derives the manifest
//	stage     lays out a directory and brings up a machine's replicas
//	fleet     runs replicas as processes, and deals out the faults
//	hazard    is the faulty network and clock around a replica
//	crowd     simulates voters
//	proc      ties child processes to their parent
//	history   is the record of what clients sent and got back
//	check     holds that record against the promises
//	figures   computes waits and counts from it
//	timeline  says where the time went
//	report    merges the machines' findings
package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"referendum/internal/lab/rehearsal/crowd"
	"referendum/internal/lab/rehearsal/fleet"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/stage"
)

// ProfileVoters stands in Options.Profiled for the first process of voters.
const ProfileVoters = "voters"

// Options says what to rehearse, and where.
type Options struct {
	Scenario scenario.Source
	Dir      string
	// Archive, if set, is a directory for all the offices' public data.
	Archive string
	// Program runs [Child], given a role as one more argument.
	Program []string
	// UpgradeTo is the binary for the scenario's upgrades, if not the Program's.
	UpgradeTo string
	// Cluster is nil for a rehearsal on this machine alone.
	Cluster *stage.Cluster
	// Linger is how long the replicas stay up after this machine has finished,
	// for the auditors of the others.
	Linger time.Duration
	// Pins gives each replica of an office, by its id, that many cores of its own.
	Pins map[string]int
	// Profiled names the replicas that write a CPU profile, as in "M0001/0".
	Profiled []string
	// Watch has every replica questioned throughout, and started again at the end.
	Watch bool
	// Progress takes a line for each step.
	Progress io.Writer

	stock stockPlan
}

// Child is the whole of a child process with the given role.
func Child(ctx context.Context, role string, stdin io.Reader, stdout io.Writer) error {
	switch role {
	case fleet.Role:
		return fleet.Serve(ctx, stdin)
	case crowd.Role:
		return crowd.Serve(ctx, stdin, stdout)
	}
	return fmt.Errorf("a rehearsal has no role %q", role)
}

// Run plays this machine's part of a rehearsal, and hands what it found to
// deliver. No process that it started is left when it returns.
func Run(ctx context.Context, o Options, deliver func(*report.Partial) error) error {
	s, err := o.Scenario.Load()
	if err != nil {
		return err
	}
	for _, name := range o.Profiled {
		if name != ProfileVoters && !namesReplica(s, name) {
			return fmt.Errorf("there is no replica %q to profile", name)
		}
	}
	for {
		err := attempt(ctx, s, o, deliver)
		next, isShort := errors.AsType[shortStockError](err)
		if !isShort {
			return err
		}
		o.stock = next.stockPlan
		fmt.Fprintf(o.Progress, "The simulated voters need longer to make their ballots. Setting up again, with %.0f s for that.\n", o.stock.time.Seconds())
	}
}

func attempt(ctx context.Context, s *scenario.Scenario, o Options, deliver func(*report.Partial) error) (err error) {
	r := newRun(o)
	ctx, r.callOff = context.WithCancelCause(ctx)
	defer r.callOff(nil)
	if o.stock.earlier > 0 {
		r.note("this was set-up %d, since the simulated voters had too little time for their ballots", o.stock.earlier+1)
	}
	r.say("Making rolls and starting replicas for %d offices.", len(s.Offices))
	r.Stage, err = stage.Set(ctx, stage.Config{
		Scenario: s, Dir: stage.Dir(o.Dir), Cluster: o.Cluster, Pins: o.Pins, StockTime: o.stock.time,
		Options: fleet.Options{Program: o.Program, UpgradeTo: o.UpgradeTo, Profiled: o.Profiled, Problem: r.problem},
	})
	if err != nil {
		return err
	}
	defer r.Close()
	partial, err := r.play(ctx)
	if short, isShort := errors.AsType[shortStockError](context.Cause(ctx)); isShort {
		return short
	}
	if err != nil {
		return err
	}
	if err := deliver(partial); err != nil {
		return err
	}
	r.Clock.Await(ctx.Done(), r.Clock.Now()+o.Linger.Seconds())
	return nil
}

func namesReplica(s *scenario.Scenario, name string) bool {
	id, number, _ := strings.Cut(name, "/")
	office, unknown := s.OfficeIndex(id)
	replica, err := strconv.ParseUint(number, 10, 8)
	return unknown == nil && err == nil && int(replica) < s.Servers(office)
}
