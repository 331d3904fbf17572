package ballotbox

import (
	"time"

	"referendum/shuffle"
	"referendum/wire"
)

// GatheringEntry returns the entry with which a leader notes the time that it gives
// voters to come back at.
func GatheringEntry(at time.Time) []byte {
	return wire.AppendU64(head(kindGathering, shuffle.RunID{}, 8), uint64(at.UnixMilli()))
}

// judgeGathering takes any time, since it binds no leader. The entry is its own effect.
func judgeGathering(entry []byte) []byte {
	if len(entry) != len(GatheringEntry(time.Time{})) {
		return nil
	}
	return entry
}

func (b *Box) applyGathering(r *wire.Reader) Event {
	b.gathering = time.UnixMilli(int64(r.U64())).UTC()
	return Event{}
}

// Gathering returns the last time that a leader noted, or zero.
func (b *Box) Gathering() time.Time { return b.gathering }
