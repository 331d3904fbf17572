//go:build !linux

package server

import "time"

// An alarm wakes the one goroutine that waits for it, sometimes for nothing.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(0), make(chan struct{})}, nil }

func (a *alarm) set(d time.Duration) { a.timer.Reset(d) }
func (a *alarm) ring()               { a.set(0) }
func (a *alarm) close()              { close(a.closed) }

// wait reports false once the alarm is closed.
func (a *alarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
