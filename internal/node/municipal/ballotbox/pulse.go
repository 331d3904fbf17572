package ballotbox

import (
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A Pulse is what the next leader must know to close as this one would. Each takes the place of the last.
type Pulse struct {
	record.Evening
	// Silent is since when the other offices have been, while it is not known whose fault that is. Otherwise it is zero.
	Silent time.Time
	// Refused has the open lanes in which a voter's word for being punctual was no longer taken.
	Refused federation.Lanes
	// Missed are the places on the roll of some voters whose network is down.
	Missed []int
	// Expected are the line's names for some voters who would come to the next leader.
	Expected []int
	// Faint has the faint signs that cannot hold the doors. They are in no seal, but can have one marked.
	// Its last voter is zero, unless it is such a sign that nobody has been heard since then.
	Faint record.Evening
	// HushIsCut says that the voters have stopped too suddenly for that sign to be a mere report.
	HushIsCut bool
}

// MaxMissed is the most places in a pulse.
const MaxMissed = 64

// Entry returns the entry that notes p.
func (p *Pulse) Entry() []byte {
	b := wire.AppendU64(p.Append(head(kindPulse, shuffle.RunID{}, 0)), uint64(max(p.Silent.UnixMilli(), 0)))
	b = wire.AppendList(wire.AppendU32(b, int(p.Refused)), p.Missed, wire.AppendU32)
	return p.appendFaint(wire.AppendList(b, p.Expected, wire.AppendU32))
}

// appendFaint ends the entry with the faint signs. Nearly every pulse has none, and ends before them.
func (p *Pulse) appendFaint(b []byte) []byte {
	if p.Faint.IsZero() {
		return b
	}
	return wire.AppendBool(p.Faint.Append(b), p.HushIsCut)
}

func readPulse(r *wire.Reader) Pulse {
	p := Pulse{Evening: record.ReadEvening(r)}
	if at := int64(r.U64()); at > 0 {
		p.Silent = time.UnixMilli(at)
	}
	p.Refused = federation.Lanes(r.U32())
	p.Missed, p.Expected = wire.ReadList(r, MaxMissed, (*wire.Reader).U32), wire.ReadList(r, MaxMissed, (*wire.Reader).U32)
	if r.Len() > 0 {
		p.Faint, p.HushIsCut = record.ReadEvening(r), r.Bool()
	}
	return p
}

// judgePulse takes the leader's word. The entry is its own effect.
func judgePulse(entry []byte) []byte {
	_, _, r := split(entry)
	if p := readPulse(r); r.Done() != nil || !p.IsValid() || !p.Faint.IsValid() {
		return nil
	}
	return entry
}

func (b *Box) applyPulse(r *wire.Reader) Event {
	b.pulse = readPulse(r)
	return Event{}
}

// Pulse returns the last that the log has.
func (b *Box) Pulse() Pulse { return b.pulse }
