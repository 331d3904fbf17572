package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

type castingCmd struct {
	shape
	Ballots  int    `default:"240000" help:"Ballots to cast."`
	UnderWay int    `default:"30" help:"Bundles of 100 that wait for their receipts at once."`
	Doors    int    `default:"3" help:"Replicas that take bundles."`
	Etcd     string `default:"etcd" help:"The etcd program to compare with, or nothing."`
}

func (c *castingCmd) Run(ctx context.Context, out io.Writer) error {
	if c.UnderWay < 1 || c.Doors < 1 {
		return errors.New("want at least one bundle under way, and one door")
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
	took, err := o.cast(ctx, l, c.UnderWay, c.Doors)
	if err != nil {
		return err
	}
	var waits []time.Duration
	for _, b := range l {
		waits = append(waits, b.took)
	}
	rate := float64(l.ballots()) / took.elapsed.Seconds()
	fmt.Fprintf(out, "referendum: %.0f ballots/s, %s, %.1f µs of CPU a ballot, replicas busy %s (%d ballots, %d under way)\n",
		rate, percentiles(waits), took.microseconds(l.ballots()), took.busy(), l.ballots(), c.UnderWay*len(l[0].casts))

	seals, _, err := o.seal(ctx, 0)
	if err != nil {
		return err
	}
	if err := checkSealed(seals, l.ballots()); err != nil || c.Etcd == "" {
		return err
	}
	o.stop()
	best, err := o.measureEtcd(ctx, c.Etcd, out)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "ratio to etcd's best: %.2f\n", rate/best)
	return nil
}

func percentiles(waits []time.Duration) string {
	slices.Sort(waits)
	at := func(share int) float64 { return waits[len(waits)*share/100].Seconds() * 1e3 }
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms", at(50), at(99))
}

// busy gives each replica's CPU as a share of one core.
func (c cost) busy() string {
	share := func(i int) float64 { return 100 * c.cpu[i].Seconds() / c.elapsed.Seconds() }
	return fmt.Sprintf("%.0f%% %.0f%% %.0f%%", share(0), share(1), share(2))
}
