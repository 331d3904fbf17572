package merkle

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/wire"
)

// rootByDefinition follows RFC 6962, section 2.1.
func rootByDefinition(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	k := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return tlog.NodeHash(rootByDefinition(leaves[:k]), rootByDefinition(leaves[k:]))
}

func TestTreesMatchTheDefinitionAndProveTheirLeaves(t *testing.T) {
	sizes := []int{20001}
	for size := range 130 {
		sizes = append(sizes, size+1)
	}
	for _, size := range sizes {
		leaves := make([]Hash, size)
		for i := range leaves {
			leaves[i] = LeafHash(wire.AppendU32(nil, i))
		}
		tree := New(leaves)
		if tree.Root() != rootByDefinition(leaves) {
			t.Fatalf("size %d: wrong root", size)
		}
		for i := size - 1; i >= 0; i -= 1 + size/200 {
			proof := ReadProof(wire.NewReader(AppendProof(nil, tree.Prove(i))))
			if err := Check(proof, size, tree.Root(), i, leaves[i]); err != nil {
				t.Fatalf("size %d, leaf %d: %v", size, i, err)
			}
			if Check(proof, size, tree.Root(), i, Hash{}) == nil {
				t.Fatalf("size %d: proved a leaf that is not at %d", size, i)
			}
		}
	}
}

func TestMultiproofGivesTheRootOfAnyTree(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	var hashes []Hash
	for size := 1; size <= 130; size++ {
		hashes = append(hashes, LeafHash([]byte{byte(size)}))
		tree := New(hashes)
		indexes := random.Perm(size)[:1+random.IntN(min(size, 24))]
		slices.Sort(indexes)
		var leaves []Leaf
		for _, index := range indexes {
			leaves = append(leaves, Leaf{index, hashes[index]})
		}
		proves := func(leaves ...Leaf) bool {
			r := wire.NewReader(tree.AppendMultiproof(nil, indexes))
			return ReadMultiproof(r, size, leaves) == tree.Root() && r.Done() == nil
		}
		if !proves(leaves...) {
			t.Fatalf("%v of %d are not proved", indexes, size)
		}
		for _, index := range []int{indexes[len(indexes)-1], size} {
			if proves(append(leaves, Leaf{Index: index})...) {
				t.Fatalf("a false leaf at %d of %d rode along", index, size)
			}
		}
	}
}

func TestATreeOverLeavesIsTheSameTree(t *testing.T) {
	var leaves []Hash
	for size := range 100 {
		whole, lean := New(leaves), Over(size, func(first int, into []Hash) { copy(into, leaves[first:first+len(into)]) })
		if lean.Root() != whole.Root() || lean.Len() != size {
			t.Fatalf("%d leaves give another root", size)
		}
		for first := range size {
			end := min(size, first+1+size%40)
			if !slices.Equal(lean.Prove(first), whole.Prove(first)) || !slices.Equal(lean.AppendRangeProof(nil, first, end), whole.AppendRangeProof(nil, first, end)) {
				t.Fatalf("among %d leaves, those from %d to %d have another proof", size, first, end)
			}
		}
		leaves = append(leaves, LeafHash([]byte{byte(size)}))
	}
}
