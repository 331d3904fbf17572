//go:build brisk

package replica

import "time"

// The rival design: fail over by short timers alone.
const (
	heartbeat   = 50 * time.Millisecond
	silence     = 5 * heartbeat
	quorumBeats = 10
	heedLinks   = false
)
