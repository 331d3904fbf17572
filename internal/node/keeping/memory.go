package keeping

import (
	"referendum/internal/node/disklog"
	"referendum/wire"
)

const memoryVersion = 4

// A Memory is all that a keeper keeps of one office.
type Memory struct {
	Known   bool   // false from a known loss of the keeper's disk until a leader tells it of an entry
	Claim   Note   // the first note of the highest term
	Reached Note   // the note of the furthest entry
	Fence   uint64 // the last term whose claim was a [Fence]
}

// Accept returns the memory after the keeper is told a note, which may be a claim that is a
// fence. A note that changes nothing does no harm, so its signatures are not checked.
func (m Memory) Accept(c Checker, n Note, isFence bool) (Memory, error) {
	return m.changeTo(m.with(n, isFence), c, n)
}

// AcceptClaim takes only the term of a note, for a keeper that still lacks the entries up to it.
func (m Memory) AcceptClaim(c Checker, n Note) (Memory, error) {
	return m.changeTo(m.withClaim(n), c, n)
}

func (m Memory) changeTo(next Memory, c Checker, n Note) (Memory, error) {
	if next == m {
		return m, nil
	}
	if err := c.CheckNote(n); err != nil {
		return m, err
	}
	return next, nil
}

func (m Memory) withClaim(n Note) Memory {
	if n.Term > m.Claim.Term {
		m.Claim = n
	}
	return m
}

func (m Memory) with(n Note, isFence bool) Memory {
	m = m.withClaim(n)
	if n.Term != m.Claim.Term || n.Incarnation != m.Claim.Incarnation {
		// A term belongs to the first process that claims it. Earlier terms are over, so
		// nothing can be added here behind the back of a candidate that has read this memory.
		return m
	}
	if isFence {
		m.Fence = n.Term
	}
	if !n.IsClaim() && n.Compare(m.Reached.Position) > 0 {
		// A leader's entry lies beyond all that counted before it, so it makes up for a lost memory.
		m.Reached, m.Known = n, true
	}
	return m
}

// Merge returns the memory that also knows all that a peer of the keeper remembers.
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

// HasRival reports whether the keeper has given a term to another process than this one.
func (m Memory) HasRival(term, incarnation uint64) bool {
	return term > 0 && m.Claim.Term == term && m.Claim.Incarnation != incarnation
}

// Append appends the encoding.
func (m Memory) Append(b []byte) []byte {
	b = wire.AppendBool(append(b, memoryVersion), m.Known)
	return wire.AppendU64(m.Reached.Append(m.Claim.Append(b)), m.Fence)
}

// ReadMemory is the inverse of [Memory.Append]. It also reads version 1, which began
// with its flag, version 2, which had no fence, and version 3, which had no hashes.
func ReadMemory(in *wire.Reader) Memory {
	var m Memory
	switch version := in.U8(); version {
	case 0, 1:
		m = Memory{Known: version == 1, Claim: readLoneNote(in), Reached: readLoneNote(in)}
	case 2:
		m = Memory{Known: in.Bool(), Claim: readUnchainedNote(in), Reached: readUnchainedNote(in)}
	case 3:
		m = Memory{Known: in.Bool(), Claim: readUnchainedNote(in), Reached: readUnchainedNote(in), Fence: in.U64()}
	case memoryVersion:
		m = Memory{Known: in.Bool(), Claim: ReadNote(in), Reached: ReadNote(in), Fence: in.U64()}
	default:
		in.Fail("a memory of version %d", version)
	}
	if m.Fence > m.Claim.Term {
		in.Fail("a memory has a fence beyond its claim")
	}
	return m
}
