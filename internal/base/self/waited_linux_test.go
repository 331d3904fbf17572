package self

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestMoreBusyThreadsThanCoresWait(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("this kernel keeps no such accounts")
	}
	const busy = 50 * time.Millisecond
	threads := 3 * runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	before, until := Waited(), time.Now().Add(busy)
	var loops sync.WaitGroup
	for range threads {
		loops.Go(func() {
			for time.Now().Before(until) {
			}
		})
	}
	loops.Wait()
	if waited := Waited() - before; waited < busy/10 {
		t.Errorf("they waited for %v", waited)
	}
}
