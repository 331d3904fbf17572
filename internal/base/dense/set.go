// Package dense has a set for millions of small keys.
package dense

import (
	"hash/maphash"
	"runtime"
	"sync"
)

const (
	// The keys lie in chunks and the index in shards, so that no step of growing moves more than a little.
	chunkKeys = 1 << 12
	shards    = 64
	// Keys enter the index when one is next looked for, or when so many wait. Each costs a miss of the
	// processor's cache, and misses that come together overlap.
	mostWaiting = 1 << 15
)

// A Set numbers its keys from 0, in the order in which they came. Each takes 10 to 20 bytes beside its own,
// where a map to those numbers takes up to 2.3 times the size of both. The zero Set is empty.
// Only Len and Key are safe for concurrent use.
type Set[K comparable] struct {
	chunks  [][]K
	len     int
	index   []shard
	indexed int // how many of the keys it has
}

// seed is secret, so nobody can choose keys that crowd together.
var seed = maphash.MakeSeed()

// A shard is a table with linear probing, whose slots are about in the order of their hashes.
type shard struct {
	slots []slot
	used  int
}

// A slot is empty if its number is 0.
type slot struct {
	hash   uint32
	number uint32 // of the key, plus 1
}

// Len returns the number of keys.
func (s *Set[K]) Len() int { return s.len }

// Key returns the key with some number.
func (s *Set[K]) Key(number int) K { return s.chunks[number/chunkKeys][number%chunkKeys] }

// Find returns a key's number, if the set has it.
func (s *Set[K]) Find(key K) (number int, found bool) {
	if s.len == 0 {
		return 0, false
	}
	s.catchUp()
	shard, hash := locate(key)
	in := &s.index[shard]
	if in.used == 0 {
		return 0, false
	}
	for at := in.home(hash); in.slots[at].number != 0; at = in.next(at) {
		if number := int(in.slots[at].number - 1); in.slots[at].hash == hash && s.Key(number) == key {
			return number, true
		}
	}
	return 0, false
}

// Add gives the next number to a key that the set does not have.
func (s *Set[K]) Add(key K) {
	switch {
	case s.len == 0: // the first chunk grows with its keys
		s.chunks, s.index = make([][]K, 1), make([]shard, shards)
	case s.len%chunkKeys == 0:
		s.chunks = append(s.chunks, make([]K, 0, chunkKeys))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, key)
	if s.len++; s.len-s.indexed == mostWaiting {
		s.catchUpInBulk()
	}
}

func locate[K comparable](key K) (shard int, hash uint32) {
	wide := maphash.Comparable(seed, key)
	return int(wide % shards), uint32(wide >> 32)
}

// catchUp puts the keys that wait in the index.
func (s *Set[K]) catchUp() {
	for ; s.indexed < s.len; s.indexed++ {
		shard, hash := locate(s.Key(s.indexed))
		s.index[shard].add(slot{hash, uint32(s.indexed + 1)})
	}
}

// catchUpInBulk is catchUp shard by shard, on all processors.
func (s *Set[K]) catchUpInBulk() {
	const roomEach = mostWaiting / shards * 5 / 4
	var waiting [shards][]slot
	for shard := range waiting {
		waiting[shard] = make([]slot, 0, roomEach)
	}
	for ; s.indexed < s.len; s.indexed++ {
		shard, hash := locate(s.Key(s.indexed))
		waiting[shard] = append(waiting[shard], slot{hash, uint32(s.indexed + 1)})
	}
	var all sync.WaitGroup
	parts := min(runtime.GOMAXPROCS(0), shards/8)
	for part := range parts {
		all.Go(func() {
			for shard := part * shards / parts; shard < (part+1)*shards/parts; shard++ {
				s.index[shard].add(waiting[shard]...)
			}
		})
	}
	all.Wait()
}

func (in *shard) add(filled ...slot) {
	for in.used += len(filled); 5*in.used > 4*len(in.slots); {
		in.grow()
	}
	for _, each := range filled {
		in.put(each)
	}
}

func (in *shard) home(hash uint32) int { return int(uint64(hash) * uint64(len(in.slots)) >> 32) }

// next relies on a length that is a power of two.
func (in *shard) next(at int) int { return (at + 1) & (len(in.slots) - 1) }

func (in *shard) put(filled slot) {
	at := in.home(filled.hash)
	for in.slots[at].number != 0 {
		at = in.next(at)
	}
	in.slots[at] = filled
}

func (in *shard) grow() {
	old := in.slots
	in.slots = make([]slot, max(4, 2*len(old)))
	clear(in.slots) // A new page that is first read and then written faults twice.
	for _, each := range old {
		if each.number != 0 {
			in.put(each)
		}
	}
}
