package shuffle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const purposeSpare sig.Purpose = "spare"

// Mixed is a relay's signed word on whose envelopes it mixed. For a voter or a lane
// that it leaves out, it proves that no ballot will come of the run.
type Mixed struct {
	Run     RunID
	Members Places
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
	x.Members, x.Lanes = ReadPlaces(r), federation.Lanes(r.U32())
	r.Fill(x.rest[:])
	x.By = ReadRelaySignature(r)
	return x
}

// CheckBy returns an error unless that relay of the office signed x. The memo may be nil.
func (x *Mixed) CheckBy(m *federation.Manifest, office, relay int, memo *sig.Memo) error {
	if x.By.Relay != relay {
		return invalid("the spare is not from the run's own relay")
	}
	return x.By.Check(m, office, purposeSpare, x.body(), memo)
}

// Name returns the run's id and a hash of its whole spare. It stands for the spare
// in what replicas and other relays sign.
func (x *Mixed) Name() []byte {
	hash := sig.Hash(x.Run, "spare hash", x.body())
	return slices.Concat(x.Run[:], hash[:])
}

// A wrap is a spare's key, sealed for one relay.
type wrap [len(sig.Cipher{}) + sig.SealOverhead]byte

// A Cover is a spare without its envelopes: all that a relay needs to give its key.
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

// wrapContext ties a key to the envelopes that it opens, so that a copy of its wrap
// is of no use in another run's cover, or to another office that has the same relay.
func (c *Cover) wrapContext(office int) sig.Digest {
	return sig.Hash(c.Run, "wrap", wire.AppendU32(nil, office), c.lockedHash[:])
}

// Unwrap returns the spare's key, as the office's relay at that position. It
// reports false if the relay that made the spare left it none.
func (c *Cover) Unwrap(office, relay int, own *sig.Exchange) (sig.Cipher, bool) {
	if relay >= len(c.wraps) {
		return sig.Cipher{}, false
	}
	key, ok := own.Open(c.wrapContext(office), c.wraps[relay][:])
	if !ok {
		return sig.Cipher{}, false
	}
	return sig.Cipher(key), c.Fits(sig.Cipher(key))
}

// A Spare is a run's envelopes, lane by lane and in an order that tells nothing,
// locked with a key that each of the office's relays can give. The office logs it
// before it can read it. So no crash can make it read a batch that is then run again.
type Spare struct {
	Cover
	locked []byte
}

// NewSpare locks the envelopes of each of the mixed lanes, as a relay of the office.
func NewSpare(signer *federation.Signer, office int, mixed Mixed, checksums sig.Digest, lanes [][]Envelope, rand io.Reader) *Spare {
	m, key := signer.Manifest(), sig.Cipher(sig.Random(rand))
	s := &Spare{Cover: Cover{Mixed: mixed, checksums: checksums, keyHash: keyHash(mixed.Run, key)}}
	var plain []byte
	for _, envelopes := range lanes {
		s.counts, plain = append(s.counts, len(envelopes)), appendEnvelopes(plain, envelopes)
	}
	s.locked = key.Lock(nil, s.Run, plain)
	s.lockedHash = sha256.Sum256(s.locked)
	for _, relay := range m.Offices[office].Relays {
		var w wrap // stays empty for a key that is no point of the curve, with which no replica can run
		if to, ok := m.Replica(relay).Key.Exchange(); ok {
			w = wrap(sig.NewSealer(rand, to).Seal(s.wrapContext(office), key[:]))
		}
		s.wraps = append(s.wraps, w)
	}
	s.rest = s.hashRest()
	s.By = SignAsRelay(signer, office, purposeSpare, s.body())
	return s
}

// Append appends the spare.
func (s *Spare) Append(b []byte) []byte {
	return append(s.Cover.Append(wire.AppendU8(b, version)), s.locked...)
}

// ParseSpare decodes what Append wrote, and goes on using b. It checks no signature.
func ParseSpare(b []byte) (*Spare, error) {
	r := wire.NewReader(b)
	r.Version(version)
	s := &Spare{Cover: ReadCover(r)}
	if s.locked = r.Rest(); sha256.Sum256(s.locked) != s.lockedHash {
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
	if s.Run != result.Run || s.Members != result.Members || s.Lanes != m.Offices[office].LanesOf(result.Lanes...) ||
		s.checksums != result.checksums || !slices.EqualFunc(s.counts, result.Polynomials, sameCount) {
		return invalid("the spare is not that of the transcript")
	}
	return s.CheckBy(m, office, result.relay, nil)
}

// ErrFalseSpare means that a spare does not hold its members' envelopes.
var ErrFalseSpare = errors.New("the relay signed a spare that does not hold the members' envelopes")

// Open returns the envelopes of each lane, given the key that [Cover.Fits].
func (s *Spare) Open(m *federation.Manifest, office int, key sig.Cipher) ([][]Envelope, error) {
	plain, ok := key.Unlock(s.Run, s.locked)
	if !ok {
		return nil, ErrFalseSpare
	}
	r, lanes := wire.NewReader(plain), make([][]Envelope, len(s.counts))
	for i, size := range envelopeSizes(m, office, s.Lanes) {
		lanes[i] = slices.Collect(slices.Chunk(r.Take(size*s.counts[i]), size))
	}
	if r.Done() != nil || hashEnvelopes(s.Run, s.Lanes, lanes) != s.checksums {
		return nil, ErrFalseSpare
	}
	return lanes, nil
}
