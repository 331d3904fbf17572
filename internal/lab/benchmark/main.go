// Command benchmark measures one municipal office by itself, as three replica
// processes on cores of their own, with TLS, syncing and every check on. It plays
// the office's voters, relays and auditors.
//
//	go run ./internal/lab/benchmark casting
//	go run ./internal/lab/benchmark growth
//	go run ./internal/lab/benchmark proofs
//	go run ./internal/lab/benchmark failover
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
	Casting  castingCmd  `cmd:"" help:"Ballots saved per second, against etcd's writes on the same cores."`
	Growth   growthCmd   `cmd:"" help:"Cost per ballot as an office fills, then its restart, seal, archive and audit."`
	Proofs   proofsCmd   `cmd:"" help:"Inclusion proofs per server core, and what they do to a request for the total."`
	Failover failoverCmd `cmd:"" help:"Idle cost, the time to replace a leader, and needless elections."`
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
