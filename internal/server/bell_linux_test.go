package server

import (
	"testing"
	"time"
)

func TestABellRingsEachTimeThatItIsSet(t *testing.T) {
	rings := make(chan time.Time, 1)
	b := newBell(func() { rings <- time.Now() })
	defer b.close()
	<-rings // it starts with one, for whatever was due before it listened
	for wait := time.Nanosecond; wait < 10*time.Millisecond; wait *= 2 {
		due := time.Now().Add(wait)
		b.set(time.Hour)
		b.set(wait)
		select {
		case at := <-rings:
			if at.Before(due) {
				t.Errorf("it rang %v early", due.Sub(at))
			}
		case <-time.After(time.Minute):
			t.Fatalf("it was set to %v, and did not ring", wait)
		}
	}
}
