// Package spool keeps a program running while the reader of its log has stalled.
package spool

import (
	"io"
	"sync/atomic"
	"time"
)

// room is how many lines may wait.
const room = 4096

// A Spool is a writer of whole lines that never waits. It drops those for which it has no room.
type Spool struct {
	lines   chan []byte // a nil one ends it
	flushed chan struct{}
	dropped atomic.Int64
}

// New returns a spool in front of out. Once out takes lines again, gap is told how many were dropped.
func New(out io.Writer, gap func(dropped int64)) *Spool {
	s := &Spool{lines: make(chan []byte, room), flushed: make(chan struct{})}
	go func() {
		defer close(s.flushed)
		for line := <-s.lines; line != nil; line = <-s.lines {
			_, _ = out.Write(line) // there is nowhere to report it
			if dropped := s.dropped.Swap(0); dropped > 0 {
				gap(dropped)
			}
		}
	}()
	return s
}

func (s *Spool) Write(line []byte) (int, error) {
	select {
	case s.lines <- append([]byte{}, line...):
	default:
		s.dropped.Add(1)
	}
	return len(line), nil
}

// End waits until the lines so far are written, but no longer than limit. No later one is.
func (s *Spool) End(limit time.Duration) {
	over := time.After(limit)
	select {
	case s.lines <- nil:
	case <-over:
		return
	}
	select {
	case <-s.flushed:
	case <-over:
	}
}
