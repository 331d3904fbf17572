package merkle

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/wire"
)

// A multiproof puts several leaves in one RFC 6962 tree. It is the root of each
// largest subtree that holds none of them, from left to right, so no hash is
// sent twice or sent when it can be computed.

// A Leaf is a hash at its place in a tree.
type Leaf struct {
	Index int
	Hash  Hash
}

// AppendMultiproof appends the proof of the leaves at one or more distinct
// indexes, which it sorts.
func (t *Tree) AppendMultiproof(b []byte, indexes []int) []byte {
	slices.Sort(indexes)
	// A leaf adds the siblings of its path below where that meets the path of the
	// leaf before, on its left, and of the leaf after, on its right. Bit l of its
	// index is set where the sibling is on the left.
	all := uint(1)<<len(t.levels) - 1
	left := all
	for i, index := range indexes {
		right := all
		if i+1 < len(indexes) {
			right = 1<<bits.Len(uint(index^indexes[i+1])>>1) - 1
		}
		for levels := uint(index) & left; levels != 0; {
			l := bits.Len(levels) - 1
			b, levels = append(b, t.sibling(l, index)[:]...), levels&^(1<<l)
		}
		for levels := ^uint(index) & right; levels != 0; levels &= levels - 1 {
			if hash := t.sibling(bits.TrailingZeros(levels), index); hash != nil {
				b = append(b, hash[:]...)
			}
		}
		left = right
	}
	return b
}

// AppendRangeProof appends the multiproof of the leaves from first up to end.
// It appends nothing if there are none.
func (t *Tree) AppendRangeProof(b []byte, first, end int) []byte {
	indexes := make([]int, end-first)
	for i := range indexes {
		indexes[i] = first + i
	}
	return t.AppendMultiproof(b, indexes)
}

// ReadMultiproof returns the root that a proof gives to a tree of the given
// size with these leaves, which it sorts. Every leaf counts: one that is
// repeated or outside the tree fails r.
func ReadMultiproof(r *wire.Reader, size int, leaves []Leaf) Hash {
	slices.SortFunc(leaves, func(a, b Leaf) int { return a.Index - b.Index })
	return readMultiproof(r, 0, size, leaves)
}

// PathIn returns the proof of one of the sorted leaves of a multiproof that
// ReadMultiproof has accepted.
func PathIn(multiproof []byte, size int, leaves []Leaf, index int) Proof {
	r := wire.NewReader(multiproof)
	var walk func(lo, hi int, leaves []Leaf) Proof
	walk = func(lo, hi int, leaves []Leaf) Proof {
		if hi-lo == 1 {
			return nil
		}
		mid := split(lo, hi)
		left, right := divide(leaves, mid)
		if index < mid {
			path := walk(lo, mid, left)
			return append(path, readMultiproof(r, mid, hi, right))
		}
		beside := readMultiproof(r, lo, mid, left)
		return append(walk(mid, hi, right), beside)
	}
	return walk(0, size, leaves)
}

// divide parts sorted leaves into those before mid and the rest.
func divide(leaves []Leaf, mid int) (left, right []Leaf) {
	n := 0
	for n < len(leaves) && leaves[n].Index < mid {
		n++
	}
	return leaves[:n], leaves[n:]
}

// split returns where RFC 6962 divides the leaves from lo up to hi.
func split(lo, hi int) int { return lo + 1<<(bits.Len(uint(hi-lo-1))-1) }

func readMultiproof(r *wire.Reader, lo, hi int, leaves []Leaf) (root Hash) {
	switch {
	case len(leaves) == 0:
		r.Fill(root[:])
		return root
	case hi-lo == 1:
		if len(leaves) != 1 || leaves[0].Index != lo {
			r.Fail("a leaf is repeated or outside its tree")
		}
		return leaves[0].Hash
	}
	mid := split(lo, hi)
	left, right := divide(leaves, mid)
	return tlog.NodeHash(readMultiproof(r, lo, mid, left), readMultiproof(r, mid, hi, right))
}
