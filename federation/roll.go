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

const (
	rollHeader = "referendum roll\n"
	// A published roll has the second version only if it has a reserve. The third has a label,
	// and the fourth one that names the rolls which it follows.
	plainRollVersion, reserveRollVersion, labelledRollVersion, correctedRollVersion = 1, 2, 3, 4

	// MaxFollowed bounds [Label].Follows.
	MaxFollowed = 32
)

// MaxRollBytes bounds an encoded roll.
const MaxRollBytes = len(rollHeader) + 25 + MaxIDBytes + MaxFollowed*len(merkle.Hash{}) + MaxRoll*len(sig.PublicKey{})

// A Label says whose a roll is. It stands in the file that an office makes and hands in, and
// not in the one that replicas publish.
type Label struct {
	Office string // folded id; empty if the roll has no label
	// Register is the start of the fingerprint of the residents for whom the roll was drawn.
	Register uint64
	// Follows has the roots of the rolls, in a withdrawn vote, whose cancellations this one keeps.
	Follows []merkle.Hash
}

// A Roll is the public keys of one office's credentials: first the electorate's,
// then the reserve's. Each part is sorted, so a key's place says nothing about
// whose it is. A Roll is immutable.
type Roll struct {
	label      Label
	keys       []sig.PublicKey
	electorate int // the place at which the reserve starts
	paper      int
	tree       *merkle.Tree
	// starts[s] is the place of the electorate's first key in section s or later. A search of a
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

// NewRoll returns the roll of an electorate's keys and those of its reserve,
// which must all differ.
func NewRoll(electorate []sig.PublicKey, reserve ...sig.PublicKey) (*Roll, error) {
	keys := slices.Concat(electorate, reserve)
	slices.SortFunc(keys[:len(electorate)], compareKeys)
	slices.SortFunc(keys[len(electorate):], compareKeys)
	return sortedRoll(keys, len(electorate))
}

// JoinRolls returns the roll of a ballot box that several places share.
func JoinRolls(rolls ...*Roll) (*Roll, error) {
	if len(rolls) == 1 {
		return rolls[0], nil
	}
	var electorate, reserve []sig.PublicKey
	for _, r := range rolls {
		electorate, reserve = append(electorate, r.keys[:r.electorate]...), append(reserve, r.keys[r.electorate:]...)
	}
	return NewRoll(electorate, reserve...)
}

// ParseRoll reads a roll with or without a label. [Manifest.CheckRoll] tells whether
// it is the roll that the manifest froze.
func ParseRoll(data []byte) (*Roll, error) {
	const keySize = len(sig.PublicKey{})
	r, version := readHeader(data, rollHeader, correctedRollVersion)
	var label Label
	if version >= labelledRollVersion {
		if label = (Label{Office: string(r.Bytes(MaxIDBytes)), Register: r.U64()}); CheckID(label.Office) != nil || FoldID(label.Office) != label.Office {
			r.Fail("its label names no office")
		}
	}
	if version >= correctedRollVersion {
		if label.Follows = readRoots(r, MaxFollowed); len(label.Follows) == 0 {
			r.Fail("its version follows other rolls, but it names none")
		}
	}
	electorate, reserve := r.Count(MaxRoll), 0
	if version >= reserveRollVersion {
		if reserve = r.Count(MaxRoll - electorate); reserve == 0 && version == reserveRollVersion {
			r.Fail("its version has a reserve, but the reserve is empty")
		}
	}
	raw := r.Take((electorate + reserve) * keySize)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a roll: %w", err)
	}
	keys := make([]sig.PublicKey, len(raw)/keySize)
	for i := range keys {
		keys[i] = sig.PublicKey(raw[i*keySize:])
	}
	roll, err := sortedRoll(keys, electorate)
	if err == nil {
		roll.label = label
	}
	return roll, err
}

func sortedRoll(keys []sig.PublicKey, electorate int) (*Roll, error) {
	if len(keys) > MaxRoll {
		return nil, fmt.Errorf("a roll of %d voters is over the limit of %d", len(keys), MaxRoll)
	}
	// A key that stood twice would be owed two tokens.
	for i := 1; i < len(keys); i++ {
		if i != electorate && compareKeys(keys[i-1], keys[i]) >= 0 {
			return nil, fmt.Errorf("key %d of the roll is repeated or out of order", i)
		}
	}
	for _, key := range keys[electorate:] {
		if _, found := slices.BinarySearchFunc(keys[:electorate], key, compareKeys); found {
			return nil, errors.New("a key of the roll is repeated in its reserve")
		}
	}
	leaves := make([]merkle.Hash, len(keys))
	merkle.Spread(len(keys), func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i] = merkle.LeafHash(keys[i][:])
		}
	})
	voters := keys[:electorate]
	return &Roll{keys: keys, electorate: electorate, paper: countPaper(voters), tree: merkle.New(leaves), starts: sectionStarts(voters)}, nil
}

func compareKeys(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Encode returns the roll as replicas store and publish it, without its label.
func (r *Roll) Encode() []byte {
	b := slices.Grow(RollStart(Label{}, r.Electorate(), r.Reserve()), r.Len()*len(sig.PublicKey{}))
	for _, key := range r.keys {
		b = appendKey(b, key)
	}
	return b
}

// RollStart returns what stands before the sorted keys in an encoded roll, for
// a writer that cannot hold them all in memory.
func RollStart(label Label, electorate, reserve int) []byte {
	if label.Office != "" {
		return wire.AppendU32(wire.AppendU32(label.encode(), electorate), reserve)
	}
	if reserve == 0 {
		return wire.AppendU32(header(rollHeader, plainRollVersion), electorate)
	}
	return wire.AppendU32(wire.AppendU32(header(rollHeader, reserveRollVersion), electorate), reserve)
}

// encode starts a labelled roll, with the first version that can hold the label.
func (l Label) encode() []byte {
	owner := wire.AppendU64(appendText(nil, l.Office), l.Register)
	if len(l.Follows) == 0 {
		return append(header(rollHeader, labelledRollVersion), owner...)
	}
	return appendRoots(append(header(rollHeader, correctedRollVersion), owner...), l.Follows)
}

// Label returns the label of the file that the roll was read from.
func (r *Roll) Label() Label { return r.label }

// Electorate returns the number of residents. The places from there on are the reserve's.
func (r *Roll) Electorate() int { return r.electorate }

// Reserve returns the number of credentials that can replace cancelled ones.
func (r *Roll) Reserve() int { return len(r.keys) - r.electorate }

// Len returns the number of keys, the reserve's included.
func (r *Roll) Len() int { return len(r.keys) }

// Root returns the hash that the manifest holds.
func (r *Roll) Root() merkle.Hash { return r.tree.Root() }

// Tree returns the tree whose leaves are the keys.
func (r *Roll) Tree() *merkle.Tree { return r.tree }

// Index finds a key's place.
func (r *Roll) Index(key sig.PublicKey) (int, bool) {
	s := section(key, len(r.starts)-1)
	if place, found := slices.BinarySearchFunc(r.keys[r.starts[s]:r.starts[s+1]], key, compareKeys); found {
		return int(r.starts[s]) + place, true
	}
	place, found := slices.BinarySearchFunc(r.keys[r.electorate:], key, compareKeys)
	return r.electorate + place, found
}

// Key returns the key at a place below Len.
func (r *Roll) Key(index int) sig.PublicKey { return r.keys[index] }

// CheckRoll returns an error unless roll is the one frozen for an office.
func (m *Manifest) CheckRoll(office int, roll *Roll) error {
	o := &m.Offices[office]
	if !o.Municipal() || uint64(roll.Electorate()) != o.Electorate || uint64(roll.Reserve()) != o.Reserve ||
		uint64(roll.Paper()) != o.Paper || roll.Root() != o.RollRoot {
		return fmt.Errorf("this is not the roll that the manifest holds for %s", o.ID)
	}
	return nil
}
