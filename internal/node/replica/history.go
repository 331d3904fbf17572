package replica

import (
	"cmp"
	"slices"

	"referendum/wire"
)

// maxTerms limits the history in a message, to 16 MB.
const maxTerms = 1 << 20

// A position names an entry. Two logs with the same position hold the same
// entries up to it, because a term has one leader.
type position struct{ term, index uint64 }

// compare orders logs by their last positions, as Raft does in an election.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index))
}

func appendPosition(b []byte, p position) []byte {
	return wire.AppendU64(wire.AppendU64(b, p.term), p.index)
}

func readPosition(r *wire.Reader) position { return position{term: r.U64(), index: r.U64()} }

// A history gives the term of every entry of a log, as the last position of
// each of its terms.
type history []position

func (h history) last() position {
	if len(h) == 0 {
		return position{}
	}
	return h[len(h)-1]
}

// find returns which element covers an index, or len(h) beyond the log's end.
func (h history) find(index uint64) int {
	i, _ := slices.BinarySearchFunc(h, index, func(p position, index uint64) int { return cmp.Compare(p.index, index) })
	return i
}

// term returns the term of an entry, or 0 if the log has none at that index.
func (h history) term(index uint64) uint64 {
	if index == 0 || index > h.last().index {
		return 0
	}
	return h[h.find(index)].term
}

func (h history) holds(p position) bool { return p.term != 0 && h.term(p.index) == p.term }

// admits reports whether a log can take p in place of its entries from there on.
func (h history) admits(p position) bool {
	return p.term > 0 && p.index > 0 && p.index-1 <= h.last().index && p.term >= h.term(p.index-1)
}

// put drops the entries from p's index on, and appends p, which h admits.
func (h history) put(p position) history {
	if p.index == 1 {
		return append(h[:0], p)
	}
	i := h.find(p.index - 1)
	if h[i].term == p.term {
		return append(h[:i], p)
	}
	h[i].index = p.index - 1
	return append(h[:i+1], p)
}

// shared returns how many entries two logs have in common.
func (h history) shared(other history) (n uint64) {
	for i := range min(len(h), len(other)) {
		if h[i].term != other[i].term {
			break
		}
		n = min(h[i].index, other[i].index)
		if h[i].index != other[i].index {
			break
		}
	}
	return n
}

func readHistory(r *wire.Reader) history {
	h := history(wire.ReadList(r, maxTerms, readPosition))
	for i, p := range h {
		if before := h[:i].last(); p.term <= before.term || p.index <= before.index {
			r.Fail("a log's terms are out of order")
		}
	}
	return h
}
