//go:build !brisk

package replica

import "time"

const (
	heartbeat   = 500 * time.Millisecond
	silence     = 3 * heartbeat // of a leader, before a follower gives it up
	quorumBeats = 5             // a leader that hears no majority for this long steps down
	heedLinks   = true          // a broken link to the leader starts an election
)
