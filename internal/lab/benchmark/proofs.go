package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/record"
)

type proofsCmd struct {
	shape
	Ballots  int           `default:"240000" help:"Ballots in the office."`
	Auditors int           `default:"256" help:"Requests under way at once."`
	Sizes    []int         `default:"1,8,32,256" help:"Proofs in a request, for each measurement."`
	For      time.Duration `default:"4s" help:"How long each size of request is measured."`
}

func (c *proofsCmd) Run(ctx context.Context, out io.Writer) error {
	o, err := startOffice(ctx, c.shape, c.Ballots)
	if err != nil {
		return err
	}
	defer o.close()
	l, _, err := o.prepare(ctx, c.Ballots)
	if err != nil {
		return err
	}
	if _, err := o.cast(ctx, l, bundlesUnderWay, replicas); err != nil {
		return err
	}
	seals, _, err := o.seal(ctx, 0)
	if err != nil {
		return err
	}
	queries := make([][]api.Query, len(seals))
	for _, b := range l {
		for _, cast := range b.casts {
			queries[cast.Referendum] = append(queries[cast.Referendum], api.Query{Run: cast.Run, Token: cast.Token})
		}
	}
	fmt.Fprintf(out, "%d logs of %d entries\n", len(seals), seals[0].Size)
	reader := remote.NewClient(o.Manifest, remote.ClientConfig{})
	defer reader.Close()
	// The first measurement pays for the auditors' handshakes, so it is made again.
	for i, size := range slices.Concat(c.Sizes[:min(len(c.Sizes), 1)], c.Sizes) {
		connections := "warm"
		if i == 0 {
			connections = "new"
		}
		f := &flood{office: o, seals: seals, queries: queries, size: size, reader: reader}
		took, err := o.measure(ctx, fmt.Sprint("proofs", size, connections), func() error { return f.run(ctx, c.Auditors, c.For) })
		if err != nil {
			return err
		}
		proofs := float64(f.proofs.Load())
		fmt.Fprintf(out, "%3d a request, %4s connections: %.0f proofs per server CPU-second, %.0f/s, replicas busy %s; a total takes %s\n",
			size, connections, proofs/took.total().Seconds(), proofs/took.elapsed.Seconds(), took.busy(), percentiles(f.totals))
	}
	return nil
}

// A flood is auditors who ask for the proofs of random ballots without pause, and
// one reader who asks for a total meanwhile.
type flood struct {
	*office
	seals   []*record.SignedSeal
	queries [][]api.Query // by referendum
	size    int
	reader  *remote.Client // of the total, with connections of its own

	proofs atomic.Int64
	totals []time.Duration
}

func (f *flood) run(ctx context.Context, auditors int, duration time.Duration) error {
	end := time.Now().Add(duration)
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(step func(context.Context) error) {
		group.Go(func() error {
			for {
				if err := step(ctx); err != nil || time.Now().After(end) {
					return err
				}
			}
		})
	}
	for range auditors {
		repeat(f.prove)
	}
	repeat(f.readTotal)
	return group.Wait()
}

func (f *flood) prove(ctx context.Context) error {
	referendum := rand.IntN(len(f.seals))
	asked := make([]api.Query, f.size)
	for i := range asked {
		asked[i] = f.queries[referendum][rand.IntN(len(f.queries[referendum]))]
	}
	proofs, err := f.client.Proofs(ctx, f.seals[referendum], asked)
	if slices.Contains(proofs, nil) {
		return errors.New("a ballot with a receipt has no proof")
	}
	f.proofs.Add(int64(len(proofs)))
	return err
}

func (f *flood) readTotal(ctx context.Context) error {
	time.Sleep(10 * time.Millisecond)
	start := time.Now()
	_, err := f.reader.Seal(ctx, municipal, 0)
	f.totals = append(f.totals, time.Since(start))
	return err
}
