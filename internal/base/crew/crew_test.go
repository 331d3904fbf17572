package crew

import (
	"sync"
	"testing"
	"testing/synctest"
)

// The bubble fails the test if a task waits for another, or if a goroutine is left at the end.
func TestNoTaskWaitsAndNoGoroutineOutlastsTheDismissal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Crew
		meet := func(tasks int) {
			var all sync.WaitGroup
			all.Add(tasks)
			for range tasks {
				c.Go(func() {
					all.Done()
					all.Wait()
				})
			}
			all.Wait()
			synctest.Wait()
		}
		for _, tasks := range []int{1, 3, 3, 3 * mostIdle} {
			if meet(tasks); len(c.idle) != min(tasks, mostIdle) {
				t.Errorf("after %d tasks at once, %d goroutines are kept", tasks, len(c.idle))
			}
		}
		c.Dismiss()
		meet(2)
	})
}
