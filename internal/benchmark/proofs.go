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

	"referendum/internal/public"
	"referendum/record"
)

type proofsCmd struct {
	shape
	Ballots  int           `default:"240000" help:"Ballots in the office."`
	Auditors int           `default:"256" help:"Auditors, each with one request at a time."`
	Sizes    []int         `default:"1,8,32,256" help:"Proofs in a request, for each measurement."`
	Sharing  []int         `default:"1,16" help:"Auditors who share a connection and ask singly, for each further measurement."`
	For      time.Duration `default:"4s" help:"How long each size of request is measured."`
}

func (c *proofsCmd) Run(ctx context.Context, out io.Writer) error {
	if slices.ContainsFunc(slices.Concat(c.Sizes, c.Sharing), func(n int) bool { return n < 1 }) {
		return errors.New("want --sizes and --sharing of 1 or more")
	}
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
	queries := make([][]public.Query, len(seals))
	for _, b := range l {
		for _, cast := range b.casts {
			queries[cast.Referendum] = append(queries[cast.Referendum], public.Query{Run: cast.Run, Token: cast.Token})
		}
	}
	fmt.Fprintf(out, "%d logs of %d entries\n", len(seals), seals[0].Size)
	reader := public.NewClient(o.Manifest, public.ClientConfig{})
	defer reader.Close()
	measure := func(name, label string, size, sharing int) error {
		f := &flood{office: o, seals: seals, queries: queries, size: size, sharing: sharing, reader: reader}
		took, err := o.measure(ctx, name, func() error { return f.run(ctx, c.Auditors, c.For) })
		if err != nil {
			return err
		}
		proofs := float64(f.proofs.Load())
		fmt.Fprintf(out, "%3d a request%s: %.0f proofs per server CPU-second, %.0f/s, replicas busy %s; a total takes %s\n",
			size, label, proofs/took.total().Seconds(), proofs/took.elapsed.Seconds(), took.busy(), percentiles(f.totals))
		return nil
	}
	for _, size := range c.Sizes {
		if err := measure(fmt.Sprint("proofs", size), "", size, 0); err != nil {
			return err
		}
	}
	for _, sharing := range c.Sharing {
		if err := measure(fmt.Sprint("sharing", sharing), fmt.Sprintf(", %d to a connection", sharing), 1, sharing); err != nil {
			return err
		}
	}
	return nil
}

// A flood is auditors who ask for the proofs of random ballots without pause, and
// one reader who asks for a total meanwhile.
type flood struct {
	*office
	seals   []*record.SignedSeal
	queries [][]public.Query // by referendum
	size    int
	sharing int            // auditors to a pipeline, or 0 if they use the client
	reader  *public.Client // of the total, with connections of its own

	proofs atomic.Int64
	totals []time.Duration
}

// A prover fetches proofs and checks them against a seal.
type prover func(context.Context, *record.SignedSeal, []public.Query) ([]*record.Inclusion, error)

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
	together := max(f.sharing, 1)
	for first := 0; first < auditors; first += together {
		fetch, err := f.connect(ctx, first)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		for range min(together, auditors-first) {
			repeat(func(ctx context.Context) error { return f.prove(ctx, fetch) })
		}
	}
	repeat(f.readTotal)
	return group.Wait()
}

// connect returns the prover of an auditor, and of those who share its pipeline.
func (f *flood) connect(ctx context.Context, auditor int) (prover, error) {
	if f.sharing == 0 {
		return f.client.Proofs, nil
	}
	p, err := openPipeline(ctx, f.Manifest.Offices[municipal].Replicas[auditor/f.sharing%replicas], f.sharing)
	if err != nil {
		return nil, err
	}
	reader := public.Reader{Manifest: f.Manifest, Office: municipal, Get: p.get}
	return func(_ context.Context, seal *record.SignedSeal, asked []public.Query) ([]*record.Inclusion, error) {
		proof, err := reader.Proof(seal.Seal, asked[0])
		return []*record.Inclusion{proof}, err
	}, nil
}

func (f *flood) prove(ctx context.Context, fetch prover) error {
	referendum := rand.IntN(len(f.seals))
	asked := make([]public.Query, f.size)
	for i := range asked {
		asked[i] = f.queries[referendum][rand.IntN(len(f.queries[referendum]))]
	}
	proofs, err := fetch(ctx, f.seals[referendum], asked)
	if err == nil && slices.Contains(proofs, nil) {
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
