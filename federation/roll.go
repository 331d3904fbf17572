package federation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

const rollHeader = "referendum roll\n"

// MaxRollBytes bounds an encoded roll.
const MaxRollBytes = len(rollHeader) + 5 + MaxRoll*len(sig.PublicKey{})

// ErrNotOnRoll means that a key is not on an office's roll.
var ErrNotOnRoll = errors.New("not on the roll")

// A Roll is the public keys of one office's credentials. They are sorted, so a
// key's place says nothing about whose it is. A Roll is immutable.
type Roll struct {
	keys []sig.PublicKey
	tree *merkle.Tree
	// starts[s] is the place of the first key in section s or later. A search of a
	// whole large roll would miss the processor's cache at most of its steps.
	starts []uint32
}

// sectionKeys is how many keys a section of the roll has on average.
const sectionKeys = 4

// section divides the range of keys evenly, and in their order.
func section(key sig.PublicKey, sections int) int {
	return int(uint64(binary.BigEndian.Uint32(key[:])) * uint64(sections) >> 32)
}

func sectionStarts(keys []sig.PublicKey) []uint32 {
	starts := make([]uint32, len(keys)/sectionKeys+2)
	for _, key := range keys {
		starts[section(key, len(starts)-1)+1]++
	}
	for s := 1; s < len(starts); s++ {
		starts[s] += starts[s-1]
	}
	return starts
}

// NewRoll returns the roll of the given keys, which must all differ.
func NewRoll(keys []sig.PublicKey) (*Roll, error) {
	sorted := slices.Clone(keys)
	slices.SortFunc(sorted, compareKeys)
	return sortedRoll(sorted)
}

// ParseRoll reads what [Roll.Encode] wrote. [Manifest.CheckRoll] tells whether
// it is the roll that the manifest froze.
func ParseRoll(data []byte) (*Roll, error) {
	const keySize = len(sig.PublicKey{})
	r, _ := readHeader(data, rollHeader, formatVersion)
	raw := r.Take(r.Count(MaxRoll) * keySize)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a roll: %w", err)
	}
	keys := make([]sig.PublicKey, len(raw)/keySize)
	for i := range keys {
		keys[i] = sig.PublicKey(raw[i*keySize:])
	}
	return sortedRoll(keys)
}

func sortedRoll(keys []sig.PublicKey) (*Roll, error) {
	if len(keys) > MaxRoll {
		return nil, fmt.Errorf("a roll of %d voters is over the limit of %d", len(keys), MaxRoll)
	}
	// A key that stood twice would be owed two tokens.
	for i := 1; i < len(keys); i++ {
		if compareKeys(keys[i-1], keys[i]) >= 0 {
			return nil, fmt.Errorf("key %d of the roll is repeated or out of order", i)
		}
	}
	leaves := make([]merkle.Hash, len(keys))
	merkle.Spread(len(keys), func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i] = merkle.LeafHash(keys[i][:])
		}
	})
	return &Roll{keys: keys, tree: merkle.New(leaves), starts: sectionStarts(keys)}, nil
}

func compareKeys(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Encode returns the roll as it is stored and published.
func (r *Roll) Encode() []byte {
	b := slices.Grow(RollStart(r.Len()), r.Len()*len(sig.PublicKey{}))
	for _, key := range r.keys {
		b = appendKey(b, key)
	}
	return b
}

// RollStart returns what stands before the sorted keys in an encoded roll, for
// a writer that cannot hold them all in memory.
func RollStart(voters int) []byte { return wire.AppendU32(header(rollHeader, formatVersion), voters) }

// Len returns the number of voters.
func (r *Roll) Len() int { return len(r.keys) }

// Root returns the hash that the manifest holds.
func (r *Roll) Root() merkle.Hash { return r.tree.Root() }

// Tree returns the tree whose leaves are the keys.
func (r *Roll) Tree() *merkle.Tree { return r.tree }

// Index finds a key's place.
func (r *Roll) Index(key sig.PublicKey) (int, bool) {
	s := section(key, len(r.starts)-1)
	place, found := slices.BinarySearchFunc(r.keys[r.starts[s]:r.starts[s+1]], key, compareKeys)
	return int(r.starts[s]) + place, found
}

// Key returns the key at a place below Len.
func (r *Roll) Key(index int) sig.PublicKey { return r.keys[index] }

// CheckRoll returns an error unless roll is the one frozen for an office.
func (m *Manifest) CheckRoll(office int, roll *Roll) error {
	o := &m.Offices[office]
	if !o.Municipal() || uint64(roll.Len()) != o.Electorate || roll.Root() != o.RollRoot {
		return fmt.Errorf("this is not the roll that the manifest holds for %s", o.ID)
	}
	return nil
}
