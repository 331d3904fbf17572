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
	levels [][]Hash // levels[l][i] is the root of the i-th complete subtree of 2^l leaves
	edges  []*Hash  // edges[l] is the root of the leaves right of those, or nil if there are none
	root   Hash
}

// New returns the tree with the given leaf hashes, and keeps the slice.
func New(leaves []Hash) *Tree {
	t := &Tree{levels: [][]Hash{leaves}, root: sha256.Sum256(nil)}
	for below := leaves; len(below) > 1; {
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
	for _, level := range t.levels {
		t.edges = append(t.edges, edge)
		switch last := len(level) - 1; {
		case len(level)%2 == 0:
		case edge == nil:
			edge = &level[last]
		default:
			edge = new(tlog.NodeHash(level[last], *edge))
		}
	}
	if edge != nil {
		t.root = *edge
	}
	return t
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
func (t *Tree) Len() int { return len(t.levels[0]) }

// Root returns the tree's hash.
func (t *Tree) Root() Hash { return t.root }

// Level returns the roots of the complete subtrees of 2^l leaves, left to
// right. The caller must not change them.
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
	switch level, i := t.levels[l], index>>l^1; {
	case i < len(level):
		return &level[i]
	case i == len(level):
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
