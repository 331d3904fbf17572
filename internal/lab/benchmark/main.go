// Command benchmark measures one municipal office, as three replica processes on
// cores of their own, with TLS, syncing and every check on. The offices above it
// are processes too.
//
//	go run ./internal/lab/benchmark proofs
//	go run ./internal/lab/benchmark failover
//	go run ./internal/lab/benchmark rebuild
//
// A rehearsal measures a whole federation instead.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	Proofs   proofsCmd   `cmd:"" help:"Voters who check their ballots after the close, and what they cost each office."`
	Failover failoverCmd `cmd:"" help:"Idle cost, the time to replace a leader, and needless elections."`
	Rebuild  rebuildCmd  `cmd:"" help:"How soon a town is back after a restart, and after the loss of all its disks."`
	Replica  replicaCmd  `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "benchmark:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string, out io.Writer) error {
	parser := kong.Must(&commands{}, kong.BindTo(ctx, (*context.Context)(nil)), kong.BindTo(out, (*io.Writer)(nil)))
	command, err := parser.Parse(args)
	if err != nil {
		return err
	}
	return command.Run()
}
