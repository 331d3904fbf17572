package witness

import (
	"referendum/internal/node/disklog"
	"referendum/wire"
)

const memoryVersion = 3

// A Memory is all that a witness keeps of one office.
type Memory struct {
	Known   bool   // false from a known loss of the witness's disk until a leader tells it of an entry
	Claim   Note   // the first note of the highest term
	Reached Note   // the note of the furthest entry
	Fence   uint64 // the last term whose claim was a [Fence]
}

// Accept returns the memory after the witness is told a note, which may be a claim that is a
// fence. A note that changes nothing does no harm, so its signatures are not checked.
func (m Memory) Accept(c Checker, n Note, isFence bool) (Memory, error) {
	next := m.with(n, isFence)
	if next == m {
		return m, nil
	}
	if err := c.checkNote(n); err != nil {
		return m, err
	}
	return next, nil
}

func (m Memory) with(n Note, isFence bool) Memory {
	if n.Term > m.Claim.Term {
		m.Claim = n
	}
	if n.Term != m.Claim.Term || n.Incarnation != m.Claim.Incarnation {
		// A term belongs to the first process that claims it. Earlier terms are over, so
		// nothing can be added here behind the back of a candidate that has read this memory.
		return m
	}
	if isFence {
		m.Fence = n.Term
	}
	goesFurther := n.Compare(m.Reached.Position) > 0
	countsMore := n.Position == m.Reached.Position && n.Counted > m.Reached.Counted
	if !n.IsClaim() && (goesFurther || countsMore) {
		// A leader's entry lies beyond all that counted before it, so it makes up for a lost memory.
		m.Reached, m.Known = n, true
	}
	return m
}

// Merge returns the memory that also knows all that a peer of the witness remembers.
// It checks each note that it takes over, so a lying peer cannot make one up.
func (m Memory) Merge(c Checker, peer Memory) (Memory, error) {
	next := m
	if peer.Claim.Term > m.Claim.Term {
		next.Claim = peer.Claim
	}
	if !peer.Reached.IsClaim() && peer.Reached.Compare(m.Reached.Position) > 0 {
		next.Reached = peer.Reached
	}
	next.Known, next.Fence = m.Known || peer.Known, max(m.Fence, peer.Fence)
	for _, n := range []Note{next.Claim, next.Reached} {
		if n == m.Claim || n == m.Reached {
			continue
		}
		if err := c.CheckRemembered(n); err != nil {
			return m, err
		}
	}
	return next, nil
}

// HeldFor returns the furthest note that the memory holds of a process, or
// the zero position if the highest term belongs to another.
func (m Memory) HeldFor(incarnation uint64) disklog.Position {
	switch {
	case m.Claim.Incarnation != incarnation:
		return disklog.Position{}
	case m.Reached.Term == m.Claim.Term:
		return m.Reached.Position
	default:
		return disklog.Position{Term: m.Claim.Term}
	}
}

// HasRival reports whether the witness has given a term to another process than this one.
func (m Memory) HasRival(term, incarnation uint64) bool {
	return term > 0 && m.Claim.Term == term && m.Claim.Incarnation != incarnation
}

// Append appends the encoding.
func (m Memory) Append(b []byte) []byte {
	b = wire.AppendBool(append(b, memoryVersion), m.Known)
	return wire.AppendU64(m.Reached.Append(m.Claim.Append(b)), m.Fence)
}

// ReadMemory is the inverse of [Memory.Append]. It also reads version 1, which began
// with its flag, and version 2, which had no fence.
func ReadMemory(in *wire.Reader) Memory {
	version := in.U8()
	if version <= 1 {
		return Memory{Known: version == 1, Claim: readLoneNote(in), Reached: readLoneNote(in)}
	}
	m := Memory{Known: in.Bool(), Claim: ReadNote(in), Reached: ReadNote(in)}
	if version == memoryVersion {
		m.Fence = in.U64()
	}
	if version > memoryVersion || m.Fence > m.Claim.Term {
		in.Fail("a memory of version %d, or with a fence beyond its claim", version)
	}
	return m
}
