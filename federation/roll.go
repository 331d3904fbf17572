package federation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"referendum/merkle"
	"referendum/sig"
)

// A Roll is the public keys of one office's credentials: first the electorate's, then the reserve's, and
// last any test codes'. The first two are divided alike, by class in a roll that is handed in, and by [Section] in one that is published.
// Each division is sorted, so a key's place says nothing else about whose it is. A Roll is immutable.
type Roll struct {
	label     Label
	keys      []sig.PublicKey
	size      Headcount
	divisions []Headcount // at least one
	testCodes int
	tree      *merkle.Tree
	towns     []uint8 // by key, or nil; see [Roll.WithTowns]
	// townsSecret is a hash of the keys and their towns, from which each key's blinding is derived.
	townsSecret sig.Digest
	// starts[b] is the rank of the first key in bucket b or later. A search of a
	// whole large roll would miss the processor's cache at most of its steps.
	starts []uint32
	// ranked has the places of all keys, in the keys' order. A roll of one division
	// needs none: only its electorate is in buckets, where each key's rank is its place.
	ranked []uint32
}

// A Division is the keys of one class or section.
type Division struct{ Electorate, Reserve []sig.PublicKey }

// bucketKeys is how many keys a bucket has on average.
const bucketKeys = 4

// bucket divides the range of keys evenly, and in their order.
func bucket(key sig.PublicKey, buckets int) int {
	return int(uint64(binary.BigEndian.Uint32(key[:])) * uint64(buckets) >> 32)
}

func bucketStarts(keys []sig.PublicKey) []uint32 {
	starts := make([]uint32, len(keys)/bucketKeys+2)
	for _, key := range keys {
		starts[bucket(key, len(starts)-1)+1]++
	}
	for b := 1; b < len(starts); b++ {
		starts[b] += starts[b-1]
	}
	return starts
}

// NewRoll returns the roll of an electorate's keys and those of its reserve,
// which must all differ.
func NewRoll(electorate []sig.PublicKey, reserve ...sig.PublicKey) (*Roll, error) {
	return NewDividedRoll(Label{}, Division{electorate, reserve})
}

// NewDividedRoll is [NewRoll] for one or more divisions. A label with classes has one for each.
func NewDividedRoll(label Label, divisions ...Division) (*Roll, error) {
	r := &Roll{label: label}
	var electorates, reserves [][]sig.PublicKey
	for _, d := range divisions {
		r.addDivision(len(d.Electorate), len(d.Reserve))
		electorates, reserves = append(electorates, d.Electorate), append(reserves, d.Reserve)
	}
	r.keys = slices.Concat(slices.Concat(electorates, reserves)...)
	for _, d := range r.split() {
		slices.SortFunc(d.Electorate, compareKeys)
		slices.SortFunc(d.Reserve, compareKeys)
	}
	return r.finish()
}

// WithTestCodes returns the roll that replicas hold in a vote with a test: this one, without its label, and then some more keys.
func (r *Roll) WithTestCodes(keys []sig.PublicKey) (*Roll, error) {
	with := &Roll{size: Headcount{Voters: r.size.Voters, Reserve: r.size.Reserve}, divisions: slices.Clone(r.divisions), testCodes: len(keys)}
	with.keys = slices.Concat(r.keys[:r.firstTestCode()], keys)
	slices.SortFunc(with.keys[with.firstTestCode():], compareKeys)
	if r.KnowsTowns() {
		with.setTowns(slices.Concat(r.towns[:r.firstTestCode()], make([]uint8, len(keys))))
	}
	return with.finish()
}

func (r *Roll) firstTestCode() int { return r.size.Voters + r.size.Reserve }

func (r *Roll) addDivision(voters, reserve int) {
	count := Headcount{Voters: voters, Reserve: reserve}
	r.divisions, r.size = append(r.divisions, count), r.size.plus(count)
}

// split returns the divisions, which share the roll's keys.
func (r *Roll) split() []Division {
	electorate, reserve := r.keys[:r.size.Voters], r.keys[r.size.Voters:]
	divisions := make([]Division, len(r.divisions))
	for i, count := range r.divisions {
		divisions[i] = Division{electorate[:count.Voters], reserve[:count.Reserve]}
		electorate, reserve = electorate[count.Voters:], reserve[count.Reserve:]
	}
	return divisions
}

// finish checks the keys, and works out all that follows from them.
func (r *Roll) finish() (*Roll, error) {
	if len(r.keys) > MaxRoll {
		return nil, fmt.Errorf("a roll of %d voters is over the limit of %d", len(r.keys), MaxRoll)
	}
	for i, d := range r.split() {
		if !rise(d.Electorate) || !rise(d.Reserve) {
			return nil, errors.New("a key of the roll is repeated or out of order")
		}
		r.divisions[i].Paper = countPaper(d.Electorate)
		r.size.Paper += r.divisions[i].Paper
	}
	if !rise(r.keys[r.firstTestCode():]) {
		return nil, errors.New("a test code of the roll is repeated or out of order")
	}
	// A key that stood twice would be owed two tokens.
	if !r.indexDistinct() {
		return nil, errors.New("a key of the roll is repeated in its reserve, in another class, or as a test code")
	}
	leaves := make([]merkle.Hash, len(r.keys))
	merkle.Spread(len(leaves), func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i] = merkle.LeafHash(r.keys[i][:])
		}
	})
	r.tree = merkle.New(leaves)
	return r, nil
}

// indexDistinct prepares [Roll.Index], and reports whether all keys differ, given that those of each sorted stretch do.
func (r *Roll) indexDistinct() bool {
	if len(r.divisions) == 1 {
		r.starts = bucketStarts(r.keys[:r.size.Voters])
		for place := r.size.Voters; place < len(r.keys); place++ {
			if first, _ := r.Index(r.keys[place]); first != place {
				return false
			}
		}
		return true
	}
	r.starts, r.ranked = bucketStarts(r.keys), make([]uint32, len(r.keys))
	next := slices.Clone(r.starts)
	for place, key := range r.keys {
		b := bucket(key, len(r.starts)-1)
		r.ranked[next[b]] = uint32(place)
		next[b]++
	}
	for b := range len(r.starts) - 1 {
		places := r.ranked[r.starts[b]:r.starts[b+1]]
		slices.SortFunc(places, func(x, y uint32) int { return compareKeys(r.keys[x], r.keys[y]) })
		for i := 1; i < len(places); i++ {
			if r.keys[places[i-1]] == r.keys[places[i]] {
				return false
			}
		}
	}
	return true
}

func rise(keys []sig.PublicKey) bool {
	for i := 1; i < len(keys); i++ {
		if compareKeys(keys[i-1], keys[i]) >= 0 {
			return false
		}
	}
	return true
}

func compareKeys(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Label returns the label of the file that the roll was read from.
func (r *Roll) Label() Label { return r.label }

// Divisions returns the size of each class or section, or else that of the whole roll.
func (r *Roll) Divisions() []Headcount { return r.divisions }

// Electorate returns the number of residents, who have the first places.
func (r *Roll) Electorate() int { return r.size.Voters }

// Reserve returns the number of credentials that can replace cancelled ones.
func (r *Roll) Reserve() int { return r.size.Reserve }

// TestCodes returns the number of keys, at the last places, that can vote only in the test.
func (r *Roll) TestCodes() int { return r.testCodes }

// Len returns the number of keys, the reserve's and the test codes' included.
func (r *Roll) Len() int { return len(r.keys) }

// Root returns the hash that the manifest holds.
func (r *Roll) Root() merkle.Hash { return r.tree.Root() }

// Tree returns the tree whose leaves are the keys.
func (r *Roll) Tree() *merkle.Tree { return r.tree }

// Index finds a key's place.
func (r *Roll) Index(key sig.PublicKey) (int, bool) {
	b := bucket(key, len(r.starts)-1)
	from, to := r.starts[b], r.starts[b+1]
	if r.ranked != nil {
		return r.indexAmong(r.ranked[from:to], key)
	}
	if place, found := slices.BinarySearchFunc(r.keys[from:to], key, compareKeys); found {
		return int(from) + place, true
	}
	if place, found := slices.BinarySearchFunc(r.keys[r.size.Voters:r.firstTestCode()], key, compareKeys); found {
		return r.size.Voters + place, true
	}
	place, found := slices.BinarySearchFunc(r.keys[r.firstTestCode():], key, compareKeys)
	return r.firstTestCode() + place, found
}

func (r *Roll) indexAmong(places []uint32, key sig.PublicKey) (int, bool) {
	at, found := slices.BinarySearchFunc(places, key, func(place uint32, key sig.PublicKey) int { return compareKeys(r.keys[place], key) })
	if !found {
		return 0, false
	}
	return int(places[at]), true
}

// Key returns the key at a place below Len.
func (r *Roll) Key(index int) sig.PublicKey { return r.keys[index] }

// CheckRoll returns an error unless roll is the one frozen for an office.
func (m *Manifest) CheckRoll(office int, roll *Roll) error {
	o := &m.Offices[office]
	sameSizes := slices.Equal(o.divisions(), roll.divisions) && uint64(roll.testCodes) == o.TestCodes
	if !o.Municipal() || !sameSizes || roll.Root() != o.RollRoot {
		return fmt.Errorf("this is not the roll that the manifest holds for %s", o.ID)
	}
	return nil
}

// divisions returns the sizes of those in the office's roll.
func (o *Office) divisions() (sizes []Headcount) {
	if len(o.sections) == 0 {
		return []Headcount{o.headcount()}
	}
	for _, s := range o.sections {
		sizes = append(sizes, s.Headcount)
	}
	return sizes
}

// RollOf returns the roll that is frozen for an office, given its keys in their order. It keeps the slice.
func (m *Manifest) RollOf(office int, keys []sig.PublicKey) (*Roll, error) {
	o := &m.Offices[office]
	if uint64(len(keys)) != o.RollSize() {
		return nil, fmt.Errorf("the roll of %s has %d keys, and not %d", o.ID, o.RollSize(), len(keys))
	}
	roll := &Roll{keys: keys, testCodes: int(o.TestCodes)}
	for _, d := range o.divisions() {
		roll.addDivision(d.Voters, d.Reserve)
	}
	if _, err := roll.finish(); err != nil {
		return nil, err
	}
	return roll, m.CheckRoll(office, roll)
}
