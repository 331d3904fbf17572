//go:build linux

package visitors

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"referendum/internal/base/must"
)

// processes share the visitors, since each may have only so many open files.
const processes = 5

// Measure plays a plan against a server that start starts, in this process or as its child, and whose URL that returns.
// It reports the waits, the pages that failed, and the CPU that the server spent on each page.
func Measure(b *testing.B, plan Plan, start func() string) {
	program := filepath.Join(b.TempDir(), "visit")
	if output, err := exec.Command("go", "build", "-o", program, "referendum/internal/web/visitors/visit").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	plan.Visitors /= processes
	var (
		mu     sync.Mutex
		all    Report
		spared time.Duration // the CPU that was not the server's
	)
	b.Cleanup(func() { // which follows the server's, since a child's CPU is known only once it has ended
		b.ReportMetric(1000*(cpuTime()-spared).Seconds()/float64(len(all.Waits)), "cpu-ms/page")
	})
	plan.URL = start()
	spared = cpuTime()
	for b.Loop() {
		var playing sync.WaitGroup
		for process := range byte(processes) {
			plan := plan
			plan.Network = 1 + process
			playing.Go(func() {
				report, took := playIn(program, plan)
				mu.Lock()
				defer mu.Unlock()
				spared += took
				all = Report{append(all.Waits, report.Waits...), append(all.Failures, report.Failures...), all.Bytes + report.Bytes}
			})
		}
		playing.Wait()
	}
	pages := len(all.Waits)
	slices.Sort(all.Waits)
	for name, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(1000*all.Waits[(pages-1)*percent/100].Seconds(), name)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(all.Bytes)/1000/float64(pages), "kB/page")
	if b.ReportMetric(float64(len(all.Failures)), "failed"); len(all.Failures) > 0 {
		b.Log("the first failure: ", all.Failures[0])
	}
}

func playIn(program string, plan Plan) (report Report, cpu time.Duration) {
	visit := exec.Command(program)
	visit.Stdin, visit.Stderr = bytes.NewReader(must.Get(json.Marshal(plan))), os.Stderr
	must.Do(json.Unmarshal(must.Get(visit.Output()), &report))
	return report, visit.ProcessState.UserTime() + visit.ProcessState.SystemTime()
}

func cpuTime() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		must.Do(syscall.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}
