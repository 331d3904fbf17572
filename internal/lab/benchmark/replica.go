package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"time"

	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/server"
)

// replicaCmd is `referendum serve` with a clock that can be set ahead, so that a
// benchmark need not wait for the close, and a profiler that can be switched.
type replicaCmd struct{}

// replicaOrders are the first thing that a replica is told. After them, it is
// told a name for its profiles to start them, and an empty name to end them.
type replicaOrders struct {
	Dir   string
	Ahead time.Duration
}

func (replicaCmd) Run(ctx context.Context) error {
	var orders replicaOrders
	input, err := proc.Hear(os.Stdin, &orders)
	if err != nil {
		return err
	}
	// Use all the cores given, and not those that the roll's size suggests.
	if err := os.Setenv("GOMAXPROCS", strconv.Itoa(runtime.NumCPU())); err != nil {
		return err
	}
	return server.Run(proc.Follow(ctx, input, new(profiler).switchTo), server.Options{
		Dir:  orders.Dir,
		Wall: func() time.Time { return time.Now().Add(orders.Ahead) },
		Log:  slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
}

// A profiler writes a CPU profile, and at its end one of the heap.
type profiler struct{ name string }

func (p *profiler) switchTo(name string) {
	if name == "" {
		pprof.StopCPUProfile()
		p.write(".heap", pprof.WriteHeapProfile)
		return
	}
	p.name = name
	p.write(".prof", pprof.StartCPUProfile)
}

func (p *profiler) write(suffix string, profile func(io.Writer) error) {
	file, err := os.Create(p.name + suffix) // open until the process ends
	if err == nil {
		err = profile(file)
	}
	if err != nil {
		slog.Error("no profile", "error", err)
	}
}
