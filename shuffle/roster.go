package shuffle

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const purposeRoster sig.Purpose = "roster"

// A seating is how a header begins.
type seating struct {
	Term  uint64
	Lanes federation.Lanes
	Size  int // positions in the ring
}

func (s *seating) append(b []byte) []byte {
	return wire.AppendU16(wire.AppendU32(wire.AppendU64(b, s.Term), int(s.Lanes)), s.Size)
}

func readSeating(r *wire.Reader) seating {
	s := seating{r.U64(), federation.Lanes(r.U32()), r.U16()}
	if s.Lanes == 0 || s.Size < federation.MinFloor || s.Size > federation.MaxBatch {
		r.Fail("a roster's lanes or size are out of range")
		return seating{}
	}
	return s
}

// check returns an error unless the office may hold such a run.
func (s *seating) check(m *federation.Manifest, office int) error {
	if err := checkMunicipal(m, office); err != nil {
		return err
	}
	if s.Size < m.Mixing.Floor || s.Size > m.Mixing.Largest {
		return invalid("a roster of %d is not between %d and %d", s.Size, m.Mixing.Floor, m.Mixing.Largest)
	}
	if s.Lanes&^m.Offices[office].Lanes() != 0 {
		return invalid("a roster has a lane that is not the office's")
	}
	return nil
}

// checkSigned is check for a header that a replica must have signed, with the hash of some pad keys.
func (s *seating) checkSigned(m *federation.Manifest, signed federation.Statement, pads []sig.ExchangeKey, hash sig.Digest, memo *sig.Memo) error {
	if err := s.check(m, signed.Office); err != nil {
		return err
	}
	if hashPads(m, pads) != hash {
		return invalid("the pad keys are not those of the signed roster")
	}
	return m.CheckSigned(purposeRoster, signed, memo)
}

// A Header is the part of a roster that the office signs. The run id is its
// hash, so nothing in it can differ between two members whose pads cancel.
type Header struct {
	seating
	Key    RunKey
	KeySet sig.Digest // the hash of the keys to which the ballots are encrypted

	pads, promises sig.Digest // the hashes of those, by position
}

func (h *Header) append(b []byte) []byte {
	return appendBlocks(h.Key.Append(h.seating.append(b)), []sig.Digest{h.KeySet, h.pads, h.promises})
}

func readHeader(r *wire.Reader) Header {
	h := Header{seating: readSeating(r), Key: ReadRunKey(r)}
	r.Fill(h.KeySet[:])
	r.Fill(h.pads[:])
	r.Fill(h.promises[:])
	return h
}

func runID(m *federation.Manifest, office int, term uint64, header []byte) (run RunID) {
	digest := m.StatementDigest(purposeRoster, office, header)
	binary.BigEndian.PutUint64(run[:], term)
	copy(run[8:], digest[:])
	return run
}

// A Roster seats a batch in a ring. Every member gets the whole of it. It names
// no voter: a member shows its credential with its answer, and only members count
// toward the crowd that hides the others. It must not be changed.
type Roster struct {
	Header
	Run  RunID
	Pads []sig.ExchangeKey // by position

	signed federation.Statement
}

// An Offer is what a voter needs for a position in one run.
type Offer struct {
	Pad     sig.ExchangeKey
	Promise Promise
}

// Append appends the pad key and the promise.
func (o *Offer) Append(b []byte) []byte { return append(append(b, o.Pad[:]...), o.Promise[:]...) }

// ReadOffer reads what Append wrote.
func ReadOffer(r *wire.Reader) Offer {
	o := Offer{Pad: ReadKey(r)}
	r.Fill(o.Promise[:])
	return o
}

// A Draft is what an office decides about a run.
type Draft struct {
	Term   uint64
	Lanes  federation.Lanes
	Key    RunKey
	KeySet sig.Digest
	// Offers are in an order that voters cannot choose, so that they cannot pick their neighbours.
	Offers []Offer
	// Credentials are those of the offers, and are on the roll.
	Credentials []sig.PublicKey
	// Replacements has each of those that is of the reserve.
	Replacements map[sig.PublicKey]federation.Replacement
}

func newRoster(signer *federation.Signer, d *Draft) *Roster {
	m, pads, promises := signer.Manifest(), make([]sig.ExchangeKey, len(d.Offers)), make([]Promise, len(d.Offers))
	for position, offer := range d.Offers {
		pads[position], promises[position] = offer.Pad, offer.Promise
	}
	r := &Roster{Pads: pads, Header: Header{seating{d.Term, d.Lanes, len(pads)}, d.Key, d.KeySet, hashPads(m, pads), hashPromises(m, promises)}}
	r.signed = signer.Statement(purposeRoster, r.append(nil))
	r.Run = runID(m, r.Office(), d.Term, r.signed.Body)
	return r
}

func hashPads(m *federation.Manifest, pads []sig.ExchangeKey) sig.Digest {
	return sig.Hash(m.Hash, "pad keys", appendBlocks(nil, pads))
}

func hashPromises(m *federation.Manifest, promises []Promise) sig.Digest {
	return sig.Hash(m.Hash, "promises", appendBlocks(nil, promises))
}

// Office returns the office that signed the roster.
func (r *Roster) Office() int { return r.signed.Office }

// Encode returns the roster, which is every member's invitation.
func (r *Roster) Encode() []byte { return appendBlocks(r.signed.Append(nil), r.Pads) }

// ParseRoster decodes what Encode made, and checks the office's and the relay's
// signatures. The memo may be nil.
func ParseRoster(m *federation.Manifest, b []byte, memo *sig.Memo) (*Roster, error) {
	in := wire.NewReader(b)
	r := new(Roster)
	r.signed, r.Header = readSigned(in, readHeader)
	r.Pads = readKeys(in, r.Size)
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("reading a roster: %w", err)
	}
	if err := r.checkSigned(m, r.signed, r.Pads, r.pads, memo); err != nil {
		return nil, err
	}
	if err := r.Key.Check(m, r.Office(), memo); err != nil {
		return nil, err
	}
	r.Run = runID(m, r.Office(), r.Term, r.signed.Body)
	return r, nil
}

// readRoster reads a roster behind its length.
func readRoster(m *federation.Manifest, r *wire.Reader) (*Roster, error) {
	roster, err := ParseRoster(m, r.Bytes(r.Len()), nil)
	return roster, cmp.Or(r.Err(), err)
}

// InvitationHeader reads the header of an encoded roster, and checks no signature.
func InvitationHeader(body []byte) (Header, error) {
	r := wire.NewReader(body)
	_, h := readSigned(r, readHeader)
	return h, r.Err()
}

func readSigned[H any](r *wire.Reader, read func(*wire.Reader) H) (federation.Statement, H) {
	statement := federation.ReadStatement(r)
	body := wire.NewReader(statement.Body)
	h := read(body)
	if err := body.Done(); err != nil {
		r.Fail("%v", err)
	}
	return statement, h
}

func readKeys(r *wire.Reader, count int) []sig.ExchangeKey {
	keys := make([]sig.ExchangeKey, count)
	for i := range keys {
		keys[i] = ReadKey(r)
	}
	return keys
}
