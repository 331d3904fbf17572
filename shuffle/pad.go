package shuffle

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"referendum/sig"
	"referendum/wire"
)

// A Seed is the secret from which two neighbours draw their pad.
type Seed = [32]byte

// checksumWidth is the number of elements in a lane's checksum. To swap envelopes
// for others with the same sum is easy with one element, and within the reach of
// lattice reduction with eight.
const checksumWidth = 24

// A shape is what fixes the layout of a run's vectors. Each lane has its powers,
// and then its checksum.
type shape struct {
	run    RunID
	size   int // places in the ring
	lanes  int
	checks int // elements in a lane's checksum
}

// width is the number of powers in a lane: one more than any number of members,
// so that solve always has a coefficient left to check.
func (s shape) width() int      { return s.size + 1 }
func (s shape) laneLength() int { return s.width() + s.checks }
func (s shape) vectorSize() int { return s.lanes * s.laneLength() * elementSize }

// pair encodes two places.
func pair(a, b int) []byte { return []byte{byte(a >> 8), byte(a), byte(b >> 8), byte(b)} }

// padSeed returns the seed of places a and b from what their pad keys agree on.
// It is good in this run only, and gives away nothing about the agreement.
func padSeed(run RunID, a, b int, agreed [32]byte) Seed {
	return sig.Hash(run, "pad seed", pair(min(a, b), max(a, b)), agreed[:])
}

// A sum is a vector, or several added up.
type sum struct {
	shape
	elements []element
	stream   []byte // room for one pad
}

func newSum(s shape) *sum {
	return &sum{s, make([]element, s.lanes*s.laneLength()), make([]byte, s.vectorSize())}
}

// lane returns the i-th lane of the run, and the next two its parts.
func (s *sum) lane(i int) []element     { return s.elements[i*s.laneLength():][:s.laneLength()] }
func (s *sum) powers(i int) []element   { return s.lane(i)[:s.width()] }
func (s *sum) checksum(i int) []element { return s.lane(i)[s.width():] }

func (s *sum) encode() []byte { return appendElements(make([]byte, 0, s.vectorSize()), s.elements) }

// expand fills stream with the key stream of a seed, and returns it.
func expand(stream []byte, seed Seed) []byte {
	block, _ := aes.NewCipher(seed[:]) // any 32 bytes are a key
	clear(stream)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	return stream
}

// addPad applies a seed's pad as the member at place does: the lower of two
// neighbours adds it and the higher subtracts it.
func (s *sum) addPad(seed Seed, place, other int) {
	if place < other {
		addBytes(s.elements, expand(s.stream, seed))
	} else {
		subBytes(s.elements, expand(s.stream, seed))
	}
}

// removePad undoes addPad, by doing what the other neighbour would have done.
func (s *sum) removePad(seed Seed, place, other int) { s.addPad(seed, other, place) }

// removePads removes the pads that a place shares with its neighbours in a set,
// given their seeds in ascending order of place.
func (s *sum) removePads(place int, others Places, seeds []Seed) {
	for i, other := range others.near(place) {
		s.removePad(seeds[i], place, other)
	}
}

// addPowers adds x, x², x³, … to a lane's powers.
func addPowers(powers []element, x element) {
	power := x
	for i := range powers {
		powers[i] = powers[i].add(power)
		power = power.mul(x)
	}
}

// checksumOf returns the sum of what the hashes of some envelopes expand to.
func checksumOf(envelopes ...sig.Digest) []element {
	checksum, stream := make([]element, checksumWidth), make([]byte, checksumWidth*elementSize)
	for _, hash := range envelopes {
		addBytes(checksum, expand(stream, hash))
	}
	return checksum
}

// isPowers reports whether a lane holds x, x², x³, … for some x.
func isPowers(lane []element) bool {
	powers := make([]element, len(lane))
	addPowers(powers, lane[0])
	return slices.Equal(lane, powers)
}

// vectorHash is a member's commitment to its vector.
func vectorHash(run RunID, place int, data []byte) sig.Digest {
	return sig.Hash(run, "vector hash", wire.AppendU16(nil, place), data)
}

// appendBlocks appends seeds, hashes or keys.
func appendBlocks(b []byte, blocks [][32]byte) []byte {
	b = slices.Grow(b, len(blocks)*32)
	for i := range blocks {
		b = append(b, blocks[i][:]...)
	}
	return b
}

func readBlocks(r *wire.Reader, count int) [][32]byte {
	blocks := make([][32]byte, count)
	for i := range blocks {
		r.Fill(blocks[i][:])
	}
	return blocks
}
