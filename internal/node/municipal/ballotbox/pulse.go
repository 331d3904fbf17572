package ballotbox

import (
	"time"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/wire"
)

// A Pulse is what a leader knows of the time that its office has lost, and the next must know too.
// Each takes the place of the last. A time that is not set is zero.
type Pulse struct {
	// Heard is a time by which the office had heard all who began some seconds earlier, and since which it owes none of them a ballot.
	Heard time.Time
	// Silent is since when the other offices have been. Heard stands only if that was their fault.
	Silent time.Time
	// Owed is when the time that the office owes has been made up, and Doubted when that which is in doubt has.
	Owed, Doubted time.Time
	// Known is the same, for the time whose loss nobody can have feigned.
	Known time.Time
	// Missed are the places on the roll of some voters whose network is down.
	Missed []int
	// CutShort has the lanes that count as heard although signs of an outage still stand.
	CutShort federation.Lanes
	// Expected are the line's names for some voters who would come to the next leader.
	Expected []int
}

// MaxMissed is the most places in a pulse.
const MaxMissed = 64

// Entry returns the entry that notes p.
func (p *Pulse) Entry() []byte {
	b := head(kindPulse, shuffle.RunID{}, 4*len(p.Missed))
	for _, t := range []time.Time{p.Heard, p.Silent, p.Owed, p.Doubted, p.Known} {
		b = wire.AppendU64(b, uint64(max(t.UnixMilli(), 0)))
	}
	b = wire.AppendList(b, p.Missed, wire.AppendU32)
	if p.CutShort != 0 || len(p.Expected) > 0 {
		b = wire.AppendU32(b, int(p.CutShort))
	}
	if len(p.Expected) > 0 {
		b = wire.AppendList(b, p.Expected, wire.AppendU32)
	}
	return b
}

func readPulse(r *wire.Reader) (p Pulse) {
	for _, t := range []*time.Time{&p.Heard, &p.Silent, &p.Owed, &p.Doubted, &p.Known} {
		if at := int64(r.U64()); at > 0 {
			*t = time.UnixMilli(at)
		}
	}
	for range r.Count(MaxMissed) {
		p.Missed = append(p.Missed, r.U32())
	}
	if r.Len() > 0 {
		p.CutShort = federation.Lanes(r.U32())
	}
	if r.Len() > 0 {
		p.Expected = wire.ReadList(r, MaxMissed, (*wire.Reader).U32)
	}
	return p
}

// judgePulse takes the leader's word. The entry is its own effect.
func judgePulse(entry []byte) []byte {
	_, _, r := split(entry)
	if readPulse(r); r.Done() != nil {
		return nil
	}
	return entry
}

// Pulse returns the last that the log has.
func (b *Box) Pulse() Pulse { return b.pulse }
