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

// GapAfter returns the least time from an entry with the lodgements of some voters to the next. Where
// they come so densely that every gap would end in an entry, a longer one halves what the office spends on them.
func GapAfter(voters int) time.Duration {
	const dense = 3
	if voters >= dense {
		return 2 * LodgeGap
	}
	return LodgeGap
}
