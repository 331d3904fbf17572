package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
)

type failoverCmd struct {
	shape
	Times int           `default:"10" help:"How often the leader is killed, and how often paused."`
	For   time.Duration `default:"30s" help:"How long to idle, and how long to stall."`
	Stall time.Duration `default:"200ms" help:"The mean length of a stall, and of the time between two."`
}

func (c *failoverCmd) Run(ctx context.Context, out io.Writer) error {
	if c.Times < 1 {
		return errors.New("want --times of 1 or more")
	}
	f, err := startFleet(ctx, c.shape, 1, 1)
	if err != nil {
		return err
	}
	defer f.close()
	idle, err := f.measure("idle", func() error { time.Sleep(c.For); return nil })
	if err != nil {
		return err
	}
	for i, cpu := range idle.cpu[town] {
		fmt.Fprintf(out, "replica %d idles on %.2f%% of a core\n", i, 100*cpu.Seconds()/idle.elapsed.Seconds())
	}
	for _, how := range []string{"killed", "paused"} {
		times := make([]time.Duration, c.Times)
		for i := range times {
			if times[i], err = f.failOver(ctx, how == "paused"); err != nil {
				return err
			}
		}
		slices.Sort(times)
		fmt.Fprintf(out, "a %s leader is replaced in %d ms (%d to %d)\n",
			how, times[c.Times/2].Milliseconds(), times[0].Milliseconds(), times[c.Times-1].Milliseconds())
	}
	return c.stall(ctx, f, out)
}

func (f *fleet) status(ctx context.Context, replica int) (api.Status, error) {
	return f.client.Status(ctx, federation.ReplicaID{Office: town, Replica: replica})
}

// failOver returns the time from the leader's failure until another replica has
// applied its successor's first entry.
func (f *fleet) failOver(ctx context.Context, pause bool) (time.Duration, error) {
	time.Sleep(rand.N(time.Second)) // to any point between two heartbeats
	before, err := f.status(ctx, 0)
	if err != nil || before.Leader < 0 {
		return 0, errors.Join(err, errors.New("no leader to fail"))
	}
	start := time.Now()
	if !pause {
		f.children[town][before.Leader].Kill()
	} else if err := f.children[town][before.Leader].SetPaused(true); err != nil {
		return 0, err
	}
	err = poll(ctx, func() error {
		now, err := f.status(ctx, (before.Leader+1)%replicas)
		if err == nil && now.Applied == before.Applied {
			err = errors.New("no new leader")
		}
		return err
	})
	took := time.Since(start)
	return took, errors.Join(err, f.restart(town, before.Leader), f.settle(ctx, town))
}

// stall stands in for a crowded machine: one replica after another gets no CPU
// for a while. None of them fails, so every election is needless.
func (c *failoverCmd) stall(ctx context.Context, f *fleet, out io.Writer) error {
	before, err := f.status(ctx, 0)
	if err != nil {
		return err
	}
	random, stalls := rand.New(rand.NewPCG(1, 1)), 0
	wait := func() { time.Sleep(time.Duration(random.ExpFloat64() * float64(c.Stall))) }
	for end := time.Now().Add(c.For); time.Now().Before(end); stalls++ {
		child := f.children[town][random.IntN(replicas)]
		for _, paused := range []bool{true, false} {
			if err := child.SetPaused(paused); err != nil {
				return err
			}
			wait()
		}
	}
	if err := f.settle(ctx, town); err != nil {
		return err
	}
	after, err := f.status(ctx, 0)
	fmt.Fprintf(out, "%d stalls led to %d elections\n", stalls, after.Term-before.Term)
	return err
}
