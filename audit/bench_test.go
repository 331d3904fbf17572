package audit_test

import (
	"flag"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record/recordtest"
)

var benchVoters = flag.Int("voters", 20_000, "voters of the one large office in the benchmarks")

// BenchmarkLargeOffice audits and downloads one office that holds every ballot.
// The replicas run in this process, so the live figures include their CPU.
func BenchmarkLargeOffice(b *testing.B) {
	f := federationtest.New(federationtest.Flat(*benchVoters, 30))
	runs := make([]run, *benchVoters/100)
	var shuffles errgroup.Group
	shuffles.SetLimit(runtime.NumCPU())
	for i := range runs {
		shuffles.Go(func() error {
			runs[i] = play(f, 0, 100*i, 100, 1)
			return nil
		})
	}
	_ = shuffles.Wait() // play panics instead
	n := publictest.Start(b, f)
	sealRuns(n, 0, runs...)
	measureAudits(b, n)
}

// BenchmarkLargePool is BenchmarkLargeOffice for voters who have all lodged.
func BenchmarkLargePool(b *testing.B) {
	spec := federationtest.Flat(*benchVoters, 30)
	n := publictest.Start(b, federationtest.New(spec))
	pool := recordtest.NewPool(n.Federation, 0, federal)
	publishPool(n, pool, slices.Collect(slices.Chunk(pool.Lodgements(0, *benchVoters/100*100), 100))...)
	measureAudits(b, n)
}

// measureAudits finishes a vote whose large office has sealed, and times each way to read it.
func measureAudits(b *testing.B, n *publictest.Network) {
	sealRuns(n, 1)
	n.SealParent(2, federal)
	dir := download(b, n.Client())

	measure := func(name string, job func(*testing.B) (*audit.Report, error)) {
		b.Run(name, func(b *testing.B) {
			var sum audit.Report
			for b.Loop() {
				report := must.Get(job(b))
				wantFindings(b, report)
				sum.Ballots, sum.Bytes, sum.CPU = sum.Ballots+report.Ballots, sum.Bytes+report.Bytes, sum.CPU+report.CPU
			}
			b.ReportMetric(float64(sum.Ballots)/sum.CPU.Seconds(), "ballots/cpu-s")
			b.ReportMetric(float64(sum.Ballots)/b.Elapsed().Seconds(), "ballots/s")
			b.ReportMetric(float64(sum.Bytes)/float64(sum.Ballots), "B/ballot")
		})
	}
	measure("audit-archive", func(b *testing.B) (*audit.Report, error) {
		return audit.Run(b.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})
	})
	measure("audit-live", func(b *testing.B) (*audit.Report, error) { return audit.Run(b.Context(), n.Client(), audit.Options{}) })
	measure("download", func(b *testing.B) (*audit.Report, error) {
		return audit.Download(b.Context(), n.Client(), filepath.Join(b.TempDir(), "archive"), audit.Options{})
	})
	measure("resume", func(b *testing.B) (*audit.Report, error) {
		return audit.Download(b.Context(), n.Client(), dir, audit.Options{})
	})
}
