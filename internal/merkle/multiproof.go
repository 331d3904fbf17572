package merkle

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/internal/wire"
)

// A multiproof puts several leaves in one RFC 6962 tree. It is the root of each
// largest subtree that holds none of them, from left to right, so no hash is
// sent twice or sent when it can be computed.

// A Leaf is a hash at its place in a tree.
type Leaf struct {
	Index int
	Hash  Hash
}

// AppendMultiproof appends the proof of the leaves at some distinct indexes,
// which it sorts.
func (t *Tree) AppendMultiproof(b []byte, indexes []int) []byte {
	slices.Sort(indexes)
	return appendMultiproof(b, t, 0, t.Len(), indexes)
}

// ReadMultiproof returns the root that a proof gives to a tree of the given
// size with these leaves, which it sorts. Every leaf counts: one that is
// repeated or outside the tree fails r.
func ReadMultiproof(r *wire.Reader, size int, leaves []Leaf) Hash {
	slices.SortFunc(leaves, func(a, b Leaf) int { return a.Index - b.Index })
	return readMultiproof(r, 0, size, leaves)
}

// split returns where RFC 6962 divides the leaves from lo up to hi.
func split(lo, hi int) int { return lo + 1<<(bits.Len(uint(hi-lo-1))-1) }

// appendMultiproof appends the proof of some ascending indexes, in the subtree
// over the leaves from lo up to hi.
func appendMultiproof(b []byte, tree *Tree, lo, hi int, indexes []int) []byte {
	switch {
	case len(indexes) == 0:
		root := subtreeRoot(tree, lo, hi)
		return append(b, root[:]...)
	case hi-lo == 1:
		return b
	}
	mid := split(lo, hi)
	left, _ := slices.BinarySearch(indexes, mid)
	return appendMultiproof(appendMultiproof(b, tree, lo, mid, indexes[:left]), tree, mid, hi, indexes[left:])
}

func subtreeRoot(tree *Tree, lo, hi int) Hash {
	if n := uint(hi - lo); n&(n-1) == 0 {
		level := bits.TrailingZeros(n)
		return tree.Level(level)[lo>>level]
	}
	mid := split(lo, hi)
	return tlog.NodeHash(subtreeRoot(tree, lo, mid), subtreeRoot(tree, mid, hi))
}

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
	left := 0
	for left < len(leaves) && leaves[left].Index < mid {
		left++
	}
	return tlog.NodeHash(readMultiproof(r, lo, mid, leaves[:left]), readMultiproof(r, mid, hi, leaves[left:]))
}
