package shuffle

import (
	"crypto/aes"
	"crypto/cipher"

	"referendum/sig"
	"referendum/wire"
)

// A Seed is the secret from which two neighbours draw their pad.
type Seed = [32]byte

// A shape is what fixes the layout of a run's vectors.
type shape struct {
	run   RunID
	size  int // places in the ring
	lanes int
}

// width is the elements in one lane: one more than any number of members, so
// that solve always has a coefficient left to check.
func (s shape) width() int      { return s.size + 1 }
func (s shape) vectorSize() int { return s.lanes * s.width() * elementSize }

// pair encodes two places.
func pair(a, b int) []byte { return []byte{byte(a >> 8), byte(a), byte(b >> 8), byte(b)} }

// padKey returns the pad key that comes from a secret. The secret is one
// element, so that a share of it is too. Hashing in the credential makes a guess
// at a secret a guess at one voter's only.
func padKey(credential sig.PublicKey, secret element) sig.Exchange {
	return sig.NewExchange(sig.Hash(credential, "pad key", secret.append(nil)))
}

// padSeed returns the seed of places a and b from what their pad keys agree on.
// It is good in this run only, and gives away nothing about the agreement.
func padSeed(run RunID, a, b int, agreed [32]byte) Seed {
	return sig.Hash(run, "pad seed", pair(min(a, b), max(a, b)), agreed[:])
}

// A sum is a vector, or several added up, with a lane after each other.
type sum struct {
	shape
	elements []element
	stream   []byte // room for one pad
}

func newSum(s shape) *sum {
	return &sum{s, make([]element, s.lanes*s.width()), make([]byte, s.vectorSize())}
}

func (s *sum) lane(i int) []element { return s.elements[i*s.width():][:s.width()] }

// addPad applies a seed's pad as the member at place does: the lower of two
// neighbours adds it and the higher subtracts it. Each lane gets its own part
// of the stream.
func (s *sum) addPad(seed Seed, place, other int) {
	block, _ := aes.NewCipher(seed[:]) // any 32 bytes are a key
	clear(s.stream)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(s.stream, s.stream)
	if place < other {
		addBytes(s.elements, s.stream)
	} else {
		subBytes(s.elements, s.stream)
	}
}

// removePad undoes addPad, by doing what the other neighbour would have done.
func (s *sum) removePad(seed Seed, place, other int) { s.addPad(seed, other, place) }

// addPowers adds x, x², x³, … to a lane.
func addPowers(lane []element, x element) {
	power := x
	for i := range lane {
		lane[i] = lane[i].add(power)
		power = power.mul(x)
	}
}

// vectorHash is a member's commitment to its vector.
func vectorHash(run RunID, place int, data []byte) sig.Digest {
	return sig.Hash(run, "vector hash", wire.AppendU16(nil, place), data)
}

func appendSeeds(b []byte, seeds []Seed) []byte {
	for i := range seeds {
		b = append(b, seeds[i][:]...)
	}
	return b
}

func readSeeds(r *wire.Reader, count int) []Seed {
	seeds := make([]Seed, count)
	for i := range seeds {
		r.Fill(seeds[i][:])
	}
	return seeds
}
