package server

import "time"

// longestAtTurnstile is the longest that a request is held back.
const longestAtTurnstile = time.Second

// A turnstile holds the public's requests back while voters need the processors. Readers on
// kept connections would otherwise count as work in progress, and never let a newcomer in.
// It lets one through every usherPause even then, since voters read too.
type turnstile struct {
	busy  func() bool
	first chan struct{} // is full while one waits for the pause
}

func newTurnstile(busy func() bool) *turnstile { return &turnstile{busy, make(chan struct{}, 1)} }

// pass returns when it is a request's turn. Those that wait are not runnable, and go in order.
func (t *turnstile) pass() {
	if len(t.first) == 0 && !t.busy() {
		return
	}
	limit := time.NewTimer(longestAtTurnstile)
	defer limit.Stop()
	select {
	case t.first <- struct{}{}:
		if t.busy() {
			time.Sleep(usherPause)
		}
		<-t.first
	case <-limit.C:
	}
}
