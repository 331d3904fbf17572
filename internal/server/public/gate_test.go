package public

import (
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// It counts turns, and takes no time. A bulk answer that never steps aside
// finds the gate free each time, and other work then comes after the whole flood.
func TestOtherWorkDoesNotWaitBehindAFloodOfBulkRequests(t *testing.T) {
	const flood, others = 100, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var answered, waited atomic.Int64
	h, q := &Handler{gate: make(quota, 1)}, query{Request: new(http.Request)}
	bulk := &resource{answer: func(query) ([]byte, error) {
		answered.Add(1)
		return nil, nil
	}}
	var all sync.WaitGroup
	for range flood {
		all.Go(func() { _, _ = h.gated(q, bulk) })
	}
	for range others {
		all.Go(func() { waited.Add(answered.Load()) })
	}
	if all.Wait(); answered.Load() != flood || waited.Load()/others > flood/5 {
		t.Errorf("other work waited for %d of %d bulk answers", waited.Load()/others, answered.Load())
	}
}
