//go:build !linux

package server

import "time"

// Only Linux has a bell, and Go's timer serves elsewhere.
type bell struct{}

func newBell(func()) *bell      { return nil }
func (*bell) set(time.Duration) {}
func (*bell) close()            {}
