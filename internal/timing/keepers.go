package timing

import "time"

// A leader sends each note at once to a quorum of its keepers, and to the others in batches.
const (
	// A batch leaves KeeperLag after its first note. One of KeeperBatch notes leaves after BusyKeeperLag.
	KeeperLag     = 10 * time.Second
	BusyKeeperLag = 750 * time.Millisecond
	KeeperBatch   = 8
	// While a thin line is busy, a batch waits for up to ThinLineKeeperLag.
	ThinLineKeeperLag = 5 * time.Minute
	// A quorum is late once it has taken QuorumSlack more than twice its usual time. The note then goes to all.
	QuorumSlack = 20 * time.Millisecond
	// For StrictFor after a replica was late to sign, a leader asks for enough to do without it.
	StrictFor = time.Second
)
