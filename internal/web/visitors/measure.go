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

// Measure plays a plan against a server in this process. It reports the waits, the pages
// that failed, and what the server spent on each page.
func Measure(b *testing.B, plan Plan) {
	program := filepath.Join(b.TempDir(), "visit")
	if output, err := exec.Command("go", "build", "-o", program, "referendum/internal/web/visitors/visit").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	plan.Visitors /= processes
	var (
		mu  sync.Mutex
		all Report
	)
	before := cpuTime()
	for b.Loop() {
		var playing sync.WaitGroup
		for process := range byte(processes) {
			plan := plan
			plan.Network = 1 + process
			playing.Go(func() {
				report := playIn(program, plan)
				mu.Lock()
				defer mu.Unlock()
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
	b.ReportMetric(1000*(cpuTime()-before).Seconds()/float64(pages), "cpu-ms/page")
	b.ReportMetric(float64(all.Bytes)/1000/float64(pages), "kB/page")
	if b.ReportMetric(float64(len(all.Failures)), "failed"); len(all.Failures) > 0 {
		b.Log("the first failure: ", all.Failures[0])
	}
}

func playIn(program string, plan Plan) (report Report) {
	visit := exec.Command(program)
	visit.Stdin, visit.Stderr = bytes.NewReader(must.Get(json.Marshal(plan))), os.Stderr
	must.Do(json.Unmarshal(must.Get(visit.Output()), &report))
	return report
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
