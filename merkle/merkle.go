// Package merkle keeps a finished RFC 6962 tree in memory, level by level, and
// proves its leaves. Hashing and checking are those of golang.org/x/mod/sumdb/tlog.
package merkle

import (
	"crypto/sha256"
	"runtime"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/wire"
)

// A Hash is the hash of a leaf or of a subtree.
type Hash = tlog.Hash

// A Proof is the hashes beside the path from a leaf to the root, lowest first.
type Proof = tlog.RecordProof

// LeafHash returns the hash of the leaf that holds entry.
func LeafHash(entry []byte) Hash { return tlog.RecordHash(entry) }

// A Tree is immutable and safe for concurrent use.
type Tree struct {
	size   int
	levels [][]Hash // levels[l][i] is the root of the i-th complete subtree of 2^l leaves
	edges  []*Hash  // edges[l] is the root of the leaves right of those, or nil if there are none
	root   Hash
	leaves Leaves // only in a tree that lacks its lowest levels
}

// Leaves fills a slice with the hashes of the leaves from some index on. It is safe for concurrent use.
type Leaves func(first int, into []Hash)

// omittedLevels is how many levels [Over] does not keep.
const omittedLevels = 4

// New returns the tree with the given leaf hashes, and keeps the slice.
func New(leaves []Hash) *Tree {
	t := &Tree{size: len(leaves), levels: [][]Hash{leaves}}
	t.complete()
	return t
}

// Over returns the tree of so many leaves, which the caller keeps. It takes 4 bytes
// for each where New takes 64, and a leaf's proof costs it a dozen hashes.
func Over(size int, leaves Leaves) *Tree {
	t, lowest := &Tree{size: size, leaves: leaves}, make([]Hash, size>>omittedLevels)
	Spread(size, func(from, to int) {
		for i := from >> omittedLevels; i < to>>omittedLevels; i++ {
			lowest[i] = t.rehash(omittedLevels, i)
		}
	})
	t.levels = append(make([][]Hash, omittedLevels), lowest)
	t.complete()
	return t
}

// rehash works out the root of the i-th subtree of 2^l leaves, for a level up to the lowest that is kept.
func (t *Tree) rehash(l, i int) Hash {
	hashes := make([]Hash, 1<<l)
	t.leaves(i<<l, hashes)
	for n := len(hashes) / 2; n > 0; n /= 2 {
		for j := range n {
			hashes[j] = tlog.NodeHash(hashes[2*j], hashes[2*j+1])
		}
	}
	return hashes[0]
}

// node returns the root of the i-th complete subtree of 2^l leaves.
func (t *Tree) node(l, i int) *Hash {
	if t.leaves != nil && l < omittedLevels {
		return new(t.rehash(l, i))
	}
	return &t.levels[l][i]
}

// complete adds all that is above the levels so far.
func (t *Tree) complete() {
	for below := t.levels[len(t.levels)-1]; len(below) > 1; {
		level := make([]Hash, len(below)/2)
		Spread(len(level), func(from, to int) {
			for i := from; i < to; i++ {
				level[i] = tlog.NodeHash(below[2*i], below[2*i+1])
			}
		})
		t.levels, below = append(t.levels, level), level
	}
	// A level of odd length leaves its last subtree to the edge of the next.
	var edge *Hash
	for l := range t.levels {
		t.edges = append(t.edges, edge)
		switch length := t.size >> l; {
		case length%2 == 0:
		case edge == nil:
			edge = t.node(l, length-1)
		default:
			edge = new(tlog.NodeHash(*t.node(l, length-1), *edge))
		}
	}
	if t.root = sha256.Sum256(nil); edge != nil {
		t.root = *edge
	}
}

// Spread calls work on ranges that together cover 0 to n, on all cores if n is
// large enough to repay that, and returns when all are done.
func Spread(n int, work func(from, to int)) {
	const least = 4096
	parts := min(runtime.GOMAXPROCS(0), n/least)
	if parts < 2 {
		work(0, n)
		return
	}
	var wg sync.WaitGroup
	for p := range parts {
		wg.Go(func() { work(n*p/parts, n*(p+1)/parts) })
	}
	wg.Wait()
}

// Len returns the number of leaves.
func (t *Tree) Len() int { return t.size }

// Root returns the tree's hash.
func (t *Tree) Root() Hash { return t.root }

// Level returns the roots of the complete subtrees of 2^l leaves, left to
// right, if the tree keeps them. The caller must not change them.
func (t *Tree) Level(l int) []Hash {
	if l >= len(t.levels) {
		return nil
	}
	return t.levels[l]
}

// Prove returns the proof of a leaf. It panics if the tree has no such leaf.
//
// It reads each sibling straight from its level. tlog.ProveRecord would hash the
// right edge again for each proof, and is several times slower.
func (t *Tree) Prove(index int) Proof {
	if index < 0 || index >= t.Len() {
		panic("merkle: no such leaf")
	}
	proof := make(Proof, 0, len(t.levels))
	for l := range t.levels {
		if hash := t.sibling(l, index); hash != nil {
			proof = append(proof, *hash)
		}
	}
	return proof
}

// sibling returns the hash beside a leaf's path at a level, or nil if the tree
// ends before it.
func (t *Tree) sibling(l, index int) *Hash {
	switch length, i := t.size>>l, index>>l^1; {
	case i < length:
		return t.node(l, i)
	case i == length:
		return t.edges[l]
	}
	return nil
}

// Check returns an error unless proof puts leaf at index in the tree with the
// given size and root.
func Check(proof Proof, size int, root Hash, index int, leaf Hash) error {
	return tlog.CheckRecord(proof, int64(size), root, int64(index), leaf)
}

// AppendProof appends a one-byte count and the proof's hashes.
func AppendProof(b []byte, proof Proof) []byte {
	b = wire.AppendU8(b, len(proof))
	for i := range proof {
		b = append(b, proof[i][:]...)
	}
	return b
}

// ReadProof reads what AppendProof wrote.
func ReadProof(r *wire.Reader) Proof {
	raw := r.Take(r.U8() * tlog.HashSize)
	proof := make(Proof, len(raw)/tlog.HashSize)
	for i := range proof {
		proof[i] = Hash(raw[i*tlog.HashSize:])
	}
	return proof
}
