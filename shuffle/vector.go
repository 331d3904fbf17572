package shuffle

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"referendum/federation"
	"referendum/sig"
)

const (
	// blindWidth is the number of random entries that hide a commitment. Two would do
	// against logarithms; three hide it from whoever can take them, too.
	blindWidth = 3
	// checksumWidth is the number of entries in a lane's checksum. To swap envelopes
	// for others with the same sum is easy with one entry, and within the reach of
	// lattice reduction with eight.
	checksumWidth = 24
)

// A slip is what a vector holds in one lane: random entries, the checksum of an
// envelope, and x, x², x³, … for a tag x. A sum of slips has the same three parts.
type slip wholes

// slipLength has one power more than any batch has members, so that solve always has
// a coefficient left to check.
func slipLength(m *federation.Manifest) int { return blindWidth + checksumWidth + m.Mixing.Largest + 1 }

func (s slip) blind() wholes    { return wholes(s[:blindWidth]) }
func (s slip) checksum() wholes { return wholes(s[blindWidth:][:checksumWidth]) }
func (s slip) powers() wholes   { return wholes(s[blindWidth+checksumWidth:]) }

// fill writes the powers of a tag, and the checksum of an envelope.
func (s slip) fill(x element, envelope sig.Digest) {
	power, powers := x, s.powers()
	for i := range powers {
		powers[i], power = power.whole(), power.mul(x)
	}
	copy(s.checksum(), exactChecksum(envelope))
}

// wellFormed reports whether s is what an honest member makes for some tag and that envelope.
func (s slip) wellFormed(envelope sig.Digest) bool {
	honest := make(slip, len(s))
	for i, a := range s.blind() {
		honest[i] = a.element().whole()
	}
	honest.fill(s.powers()[0].element(), envelope)
	return slices.Equal(s, honest)
}

// decode returns the polynomial of a sum of so many members' slips.
func (s slip) decode(members int) (Polynomial, bool) {
	sums := make([]element, len(s.powers()))
	for i, a := range s.powers() {
		sums[i] = a.element()
	}
	return solve(sums, members)
}

// exactChecksum returns the sum of what the hashes of some envelopes expand to.
func exactChecksum(envelopes ...sig.Digest) wholes {
	checksum, stream := make(wholes, checksumWidth), make([]byte, checksumWidth*elementSize)
	for _, hash := range envelopes {
		expand(stream, hash)
		for i := range checksum {
			checksum[i] = checksum[i].add(elementOf(stream[i*elementSize:]).whole())
		}
	}
	return checksum
}

// A vector has a slip for each lane of its run, one after another.
type vector struct {
	wholes
	length int    // of a slip
	stream []byte // room for one pad
}

func newVector(m *federation.Manifest, lanes federation.Lanes) *vector {
	size := lanes.Len() * slipLength(m)
	return &vector{make(wholes, size), slipLength(m), make([]byte, size*wholeSize)}
}

// VectorSize returns the size in bytes of the vectors of a run with those lanes.
func VectorSize(m *federation.Manifest, lanes federation.Lanes) int {
	return lanes.Len() * slipLength(m) * wholeSize
}

// slip returns that of the run's i-th lane.
func (v *vector) slip(i int) slip { return slip(v.wholes[i*v.length:][:v.length]) }

func (v *vector) encode() []byte { return v.append(make([]byte, 0, len(v.stream))) }

// addPad applies the pad that two neighbours agreed on, as the one at position does:
// the lower of them adds it and the higher subtracts it.
func (v *vector) addPad(run RunID, position, other int, agreed [32]byte) {
	v.applyPad(expand(v.stream, padSeed(run, position, other, agreed)), position, other)
}

func (v *vector) applyPad(pad []byte, position, other int) {
	if position < other {
		v.addBytes(pad)
	} else {
		v.subBytes(pad)
	}
}

// removePad undoes addPad, by doing what the other neighbour would have done.
func (v *vector) removePad(run RunID, position, other int, agreed [32]byte) {
	v.addPad(run, other, position, agreed)
}

// A Seed is the secret from which two neighbours draw their pad.
type Seed = [32]byte

// pair encodes two positions.
func pair(a, b int) []byte { return []byte{byte(a >> 8), byte(a), byte(b >> 8), byte(b)} }

// padSeed returns the seed of positions a and b from what their pad keys agree on.
// It is good in this run only, and gives away nothing about the agreement.
func padSeed(run RunID, a, b int, agreed [32]byte) Seed {
	return sig.Hash(run, "pad seed", pair(min(a, b), max(a, b)), agreed[:])
}

// expand fills stream with the key stream of a seed, and returns it.
func expand(stream []byte, seed Seed) []byte {
	block, _ := aes.NewCipher(seed[:]) // any 32 bytes are a key
	clear(stream)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	return stream
}
