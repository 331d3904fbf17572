package server

import (
	"sync"
	"testing"
)

func TestNoJobWaitsForAnotherAndFewGoroutinesAreKept(t *testing.T) {
	var c crew
	idle := func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.idle)
	}
	together := func() { // each job ends only once all have begun
		var begun, ended sync.WaitGroup
		begun.Add(2 * maxIdle)
		ended.Add(2 * maxIdle)
		for range 2 * maxIdle {
			c.do(func() {
				begun.Done()
				begun.Wait()
				ended.Done()
			})
		}
		ended.Wait()
	}
	for range 3 {
		together()
		eventually(t, "the crew rests", func() bool { return idle() == maxIdle })
	}
	c.stop()
	if together(); idle() > 0 {
		t.Errorf("%d goroutines wait for work after the stop", idle())
	}
}
