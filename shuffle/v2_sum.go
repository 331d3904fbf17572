package shuffle

import (
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A shape is what fixed the layout of vectors in versions 1 and 2, which were added
// modulo p. Each lane has its powers,
// and then its checksum.
type shape struct {
	run    RunID
	size   int // positions in the ring
	lanes  int
	checks int // elements in a lane's checksum
}

// width is the number of powers in a lane: one more than any number of members,
// so that solve always has a coefficient left to check.
func (s shape) width() int      { return s.size + 1 }
func (s shape) laneLength() int { return s.width() + s.checks }
func (s shape) vectorSize() int { return s.lanes * s.laneLength() * elementSize }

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

// addPad applies a seed's pad as the member at position does: the lower of two
// neighbours adds it and the higher subtracts it.
func (s *sum) addPad(seed Seed, position, other int) {
	if position < other {
		addBytes(s.elements, expand(s.stream, seed))
	} else {
		subBytes(s.elements, expand(s.stream, seed))
	}
}

// removePad undoes addPad, by doing what the other neighbour would have done.
func (s *sum) removePad(seed Seed, position, other int) { s.addPad(seed, other, position) }

// removePads removes the pads that a position shares with its neighbours in a set,
// given their seeds in ascending order of position.
func (s *sum) removePads(position int, others Positions, seeds []Seed) {
	for i, other := range others.near(position) {
		s.removePad(seeds[i], position, other)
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
func vectorHash(run RunID, position int, data []byte) sig.Digest {
	return sig.Hash(run, "vector hash", wire.AppendU16(nil, position), data)
}

// strip returns the vector of a position whose pad key is open, without its pads. It
// reports false if a seed that the position gave is not the one that it agreed on.
func (k *keyring) strip(s shape, committed Positions, position int, data []byte, given []Seed) (*sum, bool) {
	vector := newSum(s)
	addBytes(vector.elements, data)
	for _, other := range neighbours(position, s.size) {
		agreed, _ := k.agreement(position, other)
		seed := padSeed(s.run, position, other, agreed)
		if !committed.Has(other) {
			if given[0] != seed {
				return nil, false
			}
			given = given[1:]
		}
		vector.removePad(seed, position, other)
	}
	return vector, true
}

const maxVectorSize = federation.MaxLanes * (federation.MaxBatch + 1 + checksumWidth) * elementSize
