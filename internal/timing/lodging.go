package timing

import "time"

// Lodging, at the leader.
const (
	// LodgeWithin is how long after it began a lodger is to have its receipt, but for the entry's own time. Each
	// entry costs every replica and keeper a sync, so lodgements wait for each other as long as that allows.
	LodgeWithin = 750 * time.Millisecond
	// LodgeLull without an entry shows that no other lodger is likely to come, so the next does not wait.
	LodgeLull = 3 * time.Second
	// LodgeGap is the least time from one entry to the next, for lodgers who are late already. Any other can halve it.
	LodgeGap = 500 * time.Millisecond
	// Company is how long a voter whose patience has run out elsewhere waits for a batch that is likely.
	Company = time.Second
	// NoRelay, and a [Detour], is how long no relay gives a key before those who wait for one lodge.
	// A relay that is only busy answers sooner.
	NoRelay = 3 * time.Second
)

// GapAfter returns the least time for them after an entry with the lodgements of some voters. Where
// they come so densely that every gap would end in an entry, a longer one halves what the office spends on them.
func GapAfter(voters int) time.Duration {
	const dense = 3
	if voters >= dense {
		return 2 * LodgeGap
	}
	return LodgeGap
}
