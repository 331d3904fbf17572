package lodging

import (
	"testing"

	"referendum/internal/base/must"
)

// BenchmarkBatch times each party's work on a batch of 100 ballots with two options.
func BenchmarkBatch(b *testing.B) {
	const n = 100
	lodgements := honest(0, n)
	batch, deposits := NewBatch(0, lodgements)
	reply := must.Get(lane.MixDeposits(holdersSecret, batch, deposits))
	transcript := must.Get(lane.MixEnvelopes(officeSecret, batch, reply, nil))
	key, ballot := keyOf(0), ballotOf(0)

	measure := func(name string, ballots, bytes int, work func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*ballots), "µs/ballot")
			b.ReportMetric(float64(bytes)/float64(ballots), "B/ballot")
		})
	}
	sent := len(lodgements[0].Append(nil))
	measure("voter-wraps", 1, sent, func() { lane.Lodge(key, ballot, seed()) })
	measure("office-takes-one", 1, sent, func() { must.Do(lane.Check(lodgements[0])) })
	measure("office-takes-all", n, n*sent, func() { lane.CheckAll(lodgements) })
	measure("anyone-checks-members", n, len(batch.Append(nil)), func() { must.Do(lane.CheckBatch(batch)) })
	measure("holder-mixes", n, len(reply.Append(nil)), func() { must.Get(lane.MixDeposits(holdersSecret, batch, deposits)) })
	measure("office-checks-and-mixes", n, len(transcript.Encode()), func() { must.Get(lane.MixEnvelopes(officeSecret, batch, reply, nil)) })
	measure("anyone-checks-mixes", n, len(transcript.Encode()), func() { must.Do(lane.CheckMixes(transcript)) })
}
