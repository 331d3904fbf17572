package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"referendum/audit"
)

// steps is how many times the office's first fill it holds at the end.
const steps = 10

type growthCmd struct {
	shape
	Ballots int `default:"2000000" help:"Ballots in the office at the end."`
}

func (c *growthCmd) Run(ctx context.Context, out io.Writer) error {
	o, err := startOffice(ctx, c.shape, c.Ballots)
	if err != nil {
		return err
	}
	defer o.close()
	held, err := o.grow(ctx, c.Ballots, out)
	if err != nil {
		return err
	}

	start := time.Now()
	if err := o.restart(ctx, replicas-1); err != nil {
		return err
	}
	restart := time.Since(start)
	fmt.Fprintf(out, "a killed replica is ready again in %.2f s\n", restart.Seconds())

	// All three now restart at once, and must be done before the close.
	seals, sealing, err := o.seal(ctx, 2*restart+2*time.Second)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "every seal is out %.2f s after the close; the restarted replicas peak at %d MB\n", sealing.Seconds(), o.peakMB())
	if err := checkSealed(seals, held); err != nil {
		return err
	}
	return o.recount(ctx, out)
}

// grow fills the office in equal steps, and returns the ballots that it holds.
func (o *office) grow(ctx context.Context, ballots int, out io.Writer) (held int, err error) {
	fmt.Fprintln(out, "ballots held  issuing µs  casting µs  ballots/s  peak MB")
	for range steps {
		l, issuing, err := o.prepare(ctx, max(1, ballots/steps))
		if err != nil {
			return 0, err
		}
		casting, err := o.cast(ctx, l, bundlesUnderWay, replicas)
		if err != nil {
			return 0, err
		}
		n := l.ballots()
		held += n
		fmt.Fprintf(out, "%12d  %10.1f  %10.1f  %9.0f  %7d\n",
			held, issuing.microseconds(n), casting.microseconds(n), float64(n)/casting.elapsed.Seconds(), o.peakMB())
	}
	return held, nil
}

// recount audits the office live, downloads its archive, and audits that.
func (o *office) recount(ctx context.Context, out io.Writer) error {
	dir := o.path("archive")
	download := func() (*audit.Report, error) { return audit.Download(ctx, o.client, dir, audit.Options{}) }
	for _, step := range []struct {
		name string
		run  func() (*audit.Report, error)
	}{
		{"live audit", func() (*audit.Report, error) { return audit.Run(ctx, o.client, audit.Options{}) }},
		{"download", download},
		{"download again", download},
		{"offline audit", func() (*audit.Report, error) {
			archive, err := audit.OpenArchive(dir)
			if err != nil {
				return nil, err
			}
			return audit.Run(ctx, archive, audit.Options{})
		}},
	} {
		report, err := step.run()
		if err != nil {
			return err
		}
		if len(report.Findings) > 0 {
			return fmt.Errorf("%s: %v", step.name, report.Findings)
		}
		fmt.Fprintf(out, "%s: %.2f s, %.0f MB, %.0f ballots per CPU-second of the auditor\n",
			step.name, report.Elapsed.Seconds(), float64(report.Bytes)/1e6, float64(report.Ballots)/report.CPU.Seconds())
	}
	return nil
}
