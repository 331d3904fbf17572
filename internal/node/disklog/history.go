package disklog

import (
	"cmp"
	"slices"

	"referendum/wire"
)

// maxTerms limits the history in a message, to 16 MB.
const maxTerms = 1 << 20

// A Position names an entry. Two logs with the same position hold the same
// entries up to it, because a term has one leader.
type Position struct{ Term, Index uint64 }

// Compare orders logs by their last positions, as Raft does in an election.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// AppendPosition appends the term and the index.
func AppendPosition(b []byte, p Position) []byte {
	return wire.AppendU64(wire.AppendU64(b, p.Term), p.Index)
}

// ReadPosition is the inverse of [AppendPosition].
func ReadPosition(r *wire.Reader) Position { return Position{Term: r.U64(), Index: r.U64()} }

// A History gives the term of every entry of a log, as the last position of
// each of its terms.
type History []Position

// Last returns the log's last entry, or the zero position if it has none.
func (h History) Last() Position {
	if len(h) == 0 {
		return Position{}
	}
	return h[len(h)-1]
}

// find returns which element covers an index, or len(h) beyond the log's end.
func (h History) find(index uint64) int {
	i, _ := slices.BinarySearchFunc(h, index, func(p Position, index uint64) int { return cmp.Compare(p.Index, index) })
	return i
}

// Term returns the term of an entry, or 0 if the log has none at that index.
func (h History) Term(index uint64) uint64 {
	if index == 0 || index > h.Last().Index {
		return 0
	}
	return h[h.find(index)].Term
}

// Holds reports whether the log has an entry.
func (h History) Holds(p Position) bool { return p.Term != 0 && h.Term(p.Index) == p.Term }

// admits reports whether a log can take p in place of its entries from there on.
func (h History) admits(p Position) bool {
	return p.Term > 0 && p.Index > 0 && p.Index-1 <= h.Last().Index && p.Term >= h.Term(p.Index-1)
}

// put drops the entries from p's index on, and appends p, which h admits.
func (h History) put(p Position) History {
	if p.Index == 1 {
		return append(h[:0], p)
	}
	i := h.find(p.Index - 1)
	if h[i].Term == p.Term {
		return append(h[:i], p)
	}
	h[i].Index = p.Index - 1
	return append(h[:i+1], p)
}

// Shared returns how many entries two logs have in common.
func (h History) Shared(other History) (n uint64) {
	for i := range min(len(h), len(other)) {
		if h[i].Term != other[i].Term {
			break
		}
		n = min(h[i].Index, other[i].Index)
		if h[i].Index != other[i].Index {
			break
		}
	}
	return n
}

// ReadHistory reads a list of positions, and refuses one that no log could have.
func ReadHistory(r *wire.Reader) History {
	h := History(wire.ReadList(r, maxTerms, ReadPosition))
	for i, p := range h {
		if before := h[:i].Last(); p.Term <= before.Term || p.Index <= before.Index {
			r.Fail("a log's terms are out of order")
		}
	}
	return h
}
