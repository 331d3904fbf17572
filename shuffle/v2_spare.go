package shuffle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const (
	purposeSpare   sig.Purpose = "spare"
	envelopeSizeV2             = 32 + 1 + 64 + 32 + sig.SealOverhead
)

// Mixed is a relay's signed word on whose envelopes it mixed, in a run of version 2.
type Mixed struct {
	Run     RunID
	Members Positions
	Lanes   federation.Lanes // those with a floor of members
	By      RelaySignature

	rest sig.Digest // of all else in the spare's cover
}

func (x *Mixed) body() []byte {
	return append(wire.AppendU32(x.Members.Append(slices.Clone(x.Run[:])), int(x.Lanes)), x.rest[:]...)
}

// Append appends x with its signature.
func (x *Mixed) Append(b []byte) []byte { return x.By.Append(append(b, x.body()...)) }

// ReadMixed reads what Append wrote. It checks no signature.
func ReadMixed(r *wire.Reader) (x Mixed) {
	r.Fill(x.Run[:])
	x.Members, x.Lanes = ReadPositions(r), federation.Lanes(r.U32())
	r.Fill(x.rest[:])
	x.By = ReadRelaySignature(r)
	return x
}

// Name returns what stood for the whole spare in what replicas and other relays signed.
func (x *Mixed) Name() []byte {
	hash := sig.Hash(x.Run, "spare hash", x.body())
	return slices.Concat(x.Run[:], hash[:])
}

// A wrap is a spare's key, sealed for one relay.
type wrap [len(sig.Cipher{}) + sig.SealOverhead]byte

// A Cover is a spare without its envelopes.
type Cover struct {
	Mixed
	counts     []int // of the envelopes in each lane
	checksums  sig.Digest
	keyHash    sig.Digest
	lockedHash sig.Digest
	wraps      []wrap // one for each of the office's relays
}

func (c *Cover) appendRest(b []byte) []byte {
	for _, count := range c.counts {
		b = wire.AppendU16(b, count)
	}
	b = appendBlocks(b, []sig.Digest{c.checksums, c.keyHash, c.lockedHash})
	return wire.AppendList(b, c.wraps, func(b []byte, w wrap) []byte { return append(b, w[:]...) })
}

func (c *Cover) hashRest() sig.Digest { return sig.Hash(c.Run, "cover", c.appendRest(nil)) }

// Append appends the cover.
func (c *Cover) Append(b []byte) []byte { return c.appendRest(c.Mixed.Append(b)) }

// ReadCover reads what Append wrote. It checks no signature.
func ReadCover(r *wire.Reader) Cover {
	c := Cover{Mixed: ReadMixed(r)}
	for range c.Lanes.Len() {
		c.counts = append(c.counts, r.U16())
	}
	r.Fill(c.checksums[:])
	r.Fill(c.keyHash[:])
	r.Fill(c.lockedHash[:])
	c.wraps = wire.ReadList(r, federation.MaxRelays, func(r *wire.Reader) (w wrap) {
		r.Fill(w[:])
		return w
	})
	if c.hashRest() != c.rest {
		r.Fail("the spare's cover is not the one that was signed")
	}
	return c
}

// Fits reports whether key is the spare's.
func (c *Cover) Fits(key sig.Cipher) bool { return keyHash(c.Run, key) == c.keyHash }

func keyHash(run RunID, key sig.Cipher) sig.Digest { return sig.Hash(run, "spare key", key[:]) }

// A Spare is a run's envelopes, lane by lane and in an order that tells nothing,
// locked with a key that a later entry gave. Spares stand in the logs of votes under
// a manifest of version 3.
type Spare struct {
	Cover
	locked []byte
}

// Append appends the spare.
func (s *Spare) Append(b []byte) []byte {
	return append(s.Cover.Append(wire.AppendU8(b, 2)), s.locked...)
}

// ParseSpare decodes what Append wrote, and goes on using b. It checks no signature.
func ParseSpare(b []byte) (*Spare, error) {
	r := wire.NewReader(b)
	r.Version(2)
	s := &Spare{Cover: ReadCover(r)}
	size := sig.LockOverhead
	for _, count := range s.counts {
		size += count * envelopeSizeV2
	}
	if s.locked = r.Take(size); sha256.Sum256(s.locked) != s.lockedHash {
		r.Fail("the envelopes are not those of the cover")
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a spare: %w", err)
	}
	return s, nil
}

// Check returns an error unless the run's own relay made the spare for just that
// result. Whatever [Spare.Open] then finds wrong is the relay's doing.
func (s *Spare) Check(m *federation.Manifest, office int, result *Result) error {
	sameCount := func(count int, p Polynomial) bool { return count == p.Degree() }
	if s.Run != result.Run || s.By.Relay != result.relay || s.Members != result.Members || s.Lanes != m.Offices[office].LanesOf(result.Lanes...) ||
		s.checksums != result.checksumsV2 || !slices.EqualFunc(s.counts, result.Polynomials, sameCount) {
		return invalid("the spare is not that of the transcript")
	}
	return s.By.Check(m, office, purposeSpare, s.body(), nil)
}

// ErrFalseSpare means that a spare does not hold its members' envelopes.
var ErrFalseSpare = errors.New("the relay signed a spare that does not hold the members' envelopes")

// Open returns the envelopes of each lane, given the key that [Cover.Fits].
func (s *Spare) Open(key sig.Cipher) ([][]Envelope, error) {
	plain, ok := key.Unlock(s.Run, s.locked)
	if !ok {
		return nil, ErrFalseSpare
	}
	all, lanes := slices.Collect(slices.Chunk(plain, envelopeSizeV2)), make([][]Envelope, len(s.counts))
	for i, count := range s.counts {
		lanes[i], all = all[:count], all[count:]
	}
	if hashEnvelopes(s.Run, s.Lanes, lanes) != s.checksums {
		return nil, ErrFalseSpare
	}
	return lanes, nil
}

// hashEnvelopes returns what hashChecksums gives for the vectors of their senders.
func hashEnvelopes(run RunID, lanes federation.Lanes, envelopes [][]Envelope) sig.Digest {
	var checksums [][]element
	for i, lane := range slices.Collect(lanes.All()) {
		hashes := make([]sig.Digest, len(envelopes[i]))
		for j := range hashes {
			hashes[j] = envelopeHashV2(run, lane, envelopes[i][j])
		}
		checksums = append(checksums, checksumOf(hashes...))
	}
	return hashChecksums(run, checksums)
}

func envelopeHashV2(run RunID, lane int, e Envelope) sig.Digest {
	return sig.Hash(run, "envelope", wire.AppendU8(nil, lane), e)
}
