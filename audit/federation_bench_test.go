package audit_test

import (
	"cmp"
	"flag"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

var (
	benchBallots = flag.Int("ballots", 30_000, "about how many ballots BenchmarkFederation audits")
	benchArchive = flag.String("archive", "", "BenchmarkFederation keeps its archive in this `directory`, or audits the one that is there")
)

// BenchmarkFederation audits the archive of twenty towns of uneven sizes, with two questions, in which half the voters have lodged.
// To make the archive takes ten times as long, and much memory. So the peak is that of the audit only if -archive has one already.
func BenchmarkFederation(b *testing.B) {
	dir := cmp.Or(*benchArchive, filepath.Join(b.TempDir(), "archive"))
	if _, err := audit.OpenArchive(dir); err != nil {
		n := unevenVote(b, *benchBallots)
		b.Run("archive", func(b *testing.B) {
			reportCosts(b, func() (*audit.Report, error) { return audit.Download(b.Context(), n.Client(), dir, audit.Options{}) })
		})
	}
	b.Run("audit", func(b *testing.B) {
		reportCosts(b, func() (*audit.Report, error) {
			return audit.Run(b.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})
		})
	})
}

// reportCosts does a job once, since a second download would find its files there.
func reportCosts(b *testing.B, job func() (*audit.Report, error)) {
	if b.N > 1 {
		b.Fatal("give -benchtime 1x")
	}
	report := must.Get(job())
	wantFindings(b, report)
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(report.Ballots), "ballots")
	b.ReportMetric(float64(report.CPU.Microseconds())/float64(report.Ballots), "cpu-µs/ballot")
	b.ReportMetric(float64(report.Bytes)/float64(report.Ballots), "B/ballot")
	b.ReportMetric(float64(usage.Maxrss)/1e3, "peak-MB")
}

// unevenVote serves a vote whose n-th town has 1/n of the first one's voters.
func unevenVote(b *testing.B, ballots int) *publictest.Network {
	const towns, sumOfShares, batch = 20, 3.6, 100
	questions := []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}}
	rolls := make([]int, towns)
	for town := range rolls {
		voters := int(float64(ballots/len(questions)/(town+1)) / sumOfShares)
		rolls[town] = (voters/(2*batch) + 1) * 2 * batch
	}
	spec := federationtest.Flat(rolls...)
	spec.Referenda = questions
	n := publictest.Start(b, federationtest.New(spec))
	for town, voters := range rolls {
		sealHalfLodged(n, town, voters/2, batch)
	}
	for question := range questions {
		n.SealParent(n.Manifest.Top, question)
	}
	return n
}

// sealHalfLodged has the first half of a town's voters shuffle, and the second lodge.
func sealHalfLodged(n *publictest.Network, town, half, batch int) {
	voters, office := shuffletest.First(half), n.Offices[town]
	runs := sideBySide(half/batch, func(i int) run {
		r := run{Batch: shuffletest.NewBatch(shuffletest.Config{Federation: n.Federation, Office: town, Voters: voters[i*batch:][:batch], Memo: sig.NewMemo(1 << 14)})}
		end := must.Get(r.Play())
		r.transcript, r.Result = end.Transcript, end.Result
		for _, seat := range r.Seats {
			seat.Member = nil // which is large
		}
		return r
	})
	office.Change(func() { office.KeySet = recordtest.KeySet(n.Federation, town) })
	for lane, referendum := range n.Manifest.Offices[town].Referenda {
		box, pool := record.NewBox(n.Manifest, town, referendum), recordtest.NewPool(n.Federation, town, referendum)
		for _, r := range runs {
			var ballots []record.Ballot
			for _, seat := range r.Seats {
				ballots = append(ballots, seat.Ballots[lane])
			}
			box.Save(r.batch(lane), recordtest.Intake(recordtest.Key(n.Federation, town, referendum), box, ballots...))
			office.Change(func() { office.Transcripts[r.Result.Run] = r.transcript })
		}
		noRepeats := func(*lodging.Mix) []lodging.Repeat { return nil }
		mix := func(i int) *lodging.Transcript {
			return pool.MixWith(i*batch, noRepeats, pool.Lodgements(half+i*batch, batch))
		}
		for _, t := range sideBySide(half/batch, mix) {
			box.SaveMixed(t, must.Get(box.AdmitMixed(t, record.CheckBallots(pool.BallotKey(), t.Ballots()))))
			office.Change(func() { office.Transcripts[record.PoolRun(referendum, t.Batch.First)] = t.Encode() })
		}
		n.SealLog(box.Seal())
	}
}

func sideBySide[T any](n int, makeOne func(int) T) []T {
	all := make([]T, n)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range all {
		group.Go(func() error {
			all[i] = makeOne(i)
			return nil
		})
	}
	_ = group.Wait() // none returns an error
	return all
}
