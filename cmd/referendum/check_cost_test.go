//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/timing"
	"referendum/voter"
	"referendum/voter/native"
)

// replicasCPU adds up the time for which this process's children have run.
func replicasCPU() (total time.Duration) {
	for _, list := range must.Get(filepath.Glob("/proc/self/task/*/children")) {
		children, _ := os.ReadFile(list) // a thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			for _, thread := range must.Get(filepath.Glob("/proc/" + child + "/task/*/schedstat")) {
				var ns time.Duration
				stat, _ := os.ReadFile(thread)
				_, _ = fmt.Sscan(string(stat), &ns)
				total += ns
			}
		}
	}
	return total
}

// BenchmarkCheckAtTheServers gives the CPU time of all replicas, less their idling, for a shuffled
// vote on three questions and for its check. Each iteration is one batch. Run it with -benchtime 8x.
func BenchmarkCheckAtTheServers(b *testing.B) {
	f := livetest.StartLodging(b, federation.DraftReferendum{ID: "a", Question: "A?"}, federation.DraftReferendum{ID: "b", Question: "B?"},
		federation.DraftReferendum{ID: "c", Question: "C?"})
	f.Bustle()
	transport := native.Transport{Manifest: f.Manifest}
	time.Sleep(2 * time.Second)
	const rest = 2 * time.Second
	idle := -replicasCPU()
	time.Sleep(rest)
	idle += replicasCPU()
	// batch returns what it costs to do something for each voter of a batch at once.
	batch := func(do func(i int)) time.Duration {
		before, began := replicasCPU(), time.Now()
		var all sync.WaitGroup
		for i := range livetest.Batch {
			all.Go(func() { do(i) })
		}
		all.Wait()
		return replicasCPU() - before - time.Duration(float64(idle)*time.Since(began).Seconds()/rest.Seconds())
	}
	var voting, checking time.Duration
	for b.Loop() {
		var configs [livetest.Batch]voter.Config
		var results [livetest.Batch][]voter.Result
		voting += batch(func(i int) {
			configs[i] = must.Get(voter.NewConfig(f.Manifest, f.Resident()))
			configs[i].Choices, configs[i].Work = voter.Choices{0: 0, 1: 1, 2: 0}, timing.Slow
			results[i] = must.Get(voter.Vote(b.Context(), configs[i], transport, new(voter.Memory), nil))
		})
		checking += batch(func(i int) {
			if found := must.Get(voter.Check(b.Context(), configs[i], transport, voter.CheckCodes(f.Manifest, results[i])...)); found[2].Verdict != voter.Shown {
				b.Errorf("a false alarm: %+v", found)
			}
		})
	}
	voters := float64(b.N * livetest.Batch)
	b.ReportMetric(float64(voting.Microseconds())/voters, "µs/vote")
	b.ReportMetric(float64(checking.Microseconds())/voters, "µs/check")
}
