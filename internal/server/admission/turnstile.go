package admission

import "time"

// longestAtTurnstile is the longest that a request is held back.
const longestAtTurnstile = time.Second

// A Turnstile holds the public's requests back while voters need the processors. Readers on
// kept connections would otherwise count as work in progress, and never let a newcomer in.
// It lets one through every usherPause even then, since voters read too.
type Turnstile struct {
	busy  func() bool
	first chan struct{} // is full while one waits for the pause
}

// NewTurnstile returns one that holds requests back while busy says so.
func NewTurnstile(busy func() bool) *Turnstile { return &Turnstile{busy, make(chan struct{}, 1)} }

// Pass returns when it is a request's turn. Those that wait are not runnable, and go in order.
func (t *Turnstile) Pass() {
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
