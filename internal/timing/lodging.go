package timing

import "time"

// Lodging, at the leader.
const (
	// LodgeGap is the least time from one entry of lodgements to the next. Each entry costs
	// every replica and witness a sync, so those that come meanwhile share one.
	LodgeGap = 500 * time.Millisecond
	// Company is how long a voter whose patience has run out elsewhere waits for a batch that is likely.
	Company = time.Second
	// NoRelay, and a [Detour], is how long no relay gives a key before those who wait for one lodge.
	// A relay that is only busy answers sooner.
	NoRelay = 3 * time.Second
)
