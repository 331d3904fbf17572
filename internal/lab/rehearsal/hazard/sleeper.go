package hazard

import "time"

// A sleeper makes one goroutine wait. Once it is closed, it may wait for less.
type sleeper interface {
	sleep(time.Duration)
	close()
}

// A plainSleeper uses Go's timers, which wake an idle process up to a millisecond late.
type plainSleeper struct{}

func (plainSleeper) sleep(d time.Duration) { time.Sleep(d) }
func (plainSleeper) close()                {}
