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

// A Header is the part of a roster that the office signs. The run id is its
// hash, so nothing in it can differ between two members whose pads cancel.
type Header struct {
	Term  uint64
	Lanes federation.Lanes
	Size  int // places in the ring
	Keys  RunKeys
	pads  sig.Digest // the hash of the pad keys, by place
}

func (h *Header) append(b []byte) []byte {
	b = wire.AppendU16(wire.AppendU32(wire.AppendU64(b, h.Term), int(h.Lanes)), h.Size)
	return append(h.Keys.Append(b), h.pads[:]...)
}

func readHeader(r *wire.Reader) Header {
	h := Header{Term: r.U64(), Lanes: federation.Lanes(r.U32()), Size: r.U16(), Keys: ReadRunKeys(r)}
	r.Fill(h.pads[:])
	if h.Lanes == 0 || h.Size < federation.MinFloor || h.Size > federation.MaxBatch {
		r.Fail("a roster's lanes or size are out of range")
		return Header{}
	}
	return h
}

// check returns an error unless the office may hold such a run.
func (h *Header) check(m *federation.Manifest, office int) error {
	if err := checkMunicipal(m, office); err != nil {
		return err
	}
	if h.Size < m.Mixing.Floor || h.Size > m.Mixing.Largest {
		return invalid("a roster of %d is not between %d and %d", h.Size, m.Mixing.Floor, m.Mixing.Largest)
	}
	if h.Lanes == 0 || h.Lanes&^m.Offices[office].Lanes() != 0 {
		return invalid("a roster has no lane, or one that is not the office's")
	}
	return nil
}

// VectorSize returns the size in bytes of the data of a vector.
func (h *Header) VectorSize() int { return h.shape(RunID{}).vectorSize() }

func (h *Header) shape(run RunID) shape {
	return shape{run: run, size: h.Size, lanes: h.Lanes.Len(), checks: checksumWidth}
}

func runID(m *federation.Manifest, office int, term uint64, header []byte) (run RunID) {
	digest := m.StatementDigest(purposeRoster, office, header)
	binary.BigEndian.PutUint64(run[:], term)
	copy(run[8:], digest[:])
	return run
}

// A Roster seats a batch in a ring. Every member gets the whole of it. It names
// no voter: a member shows its credential with its vector, and only members count
// toward the crowd that hides the others. It must not be changed.
type Roster struct {
	Header
	Run  RunID
	Pads []sig.ExchangeKey // by place

	signed federation.Statement
}

// NewRoster signs a roster. The caller puts the pad keys in an order that voters
// cannot choose, so that they cannot pick their neighbours.
func NewRoster(signer *federation.Signer, term uint64, lanes federation.Lanes, keys RunKeys, pads []sig.ExchangeKey) *Roster {
	m := signer.Manifest()
	r := &Roster{Header: Header{Term: term, Lanes: lanes, Size: len(pads), Keys: keys, pads: hashPads(m, pads)}, Pads: pads}
	r.signed = signer.Statement(purposeRoster, r.append(nil))
	r.Run = runID(m, r.Office(), term, r.signed.Body)
	return r
}

func hashPads(m *federation.Manifest, pads []sig.ExchangeKey) sig.Digest {
	return sig.Hash(m.Hash, "pad keys", appendBlocks(nil, pads))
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
	r.signed, r.Header = readSignedHeader(in)
	r.Pads = make([]sig.ExchangeKey, r.Size)
	for place := range r.Pads {
		r.Pads[place] = ReadKey(in)
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("reading a roster: %w", err)
	}
	if err := r.check(m, r.Office()); err != nil {
		return nil, err
	}
	if hashPads(m, r.Pads) != r.pads {
		return nil, invalid("the pad keys are not those of the signed roster")
	}
	if err := cmp.Or(m.CheckSigned(purposeRoster, r.signed, memo), r.Keys.Check(m, r.Office(), memo)); err != nil {
		return nil, err
	}
	r.Run = runID(m, r.Office(), r.Term, r.signed.Body)
	return r, nil
}

// InvitationHeader reads the header of an encoded roster, and checks no signature.
func InvitationHeader(body []byte) (Header, error) {
	r := wire.NewReader(body)
	_, h := readSignedHeader(r)
	return h, r.Err()
}

func readSignedHeader(r *wire.Reader) (federation.Statement, Header) {
	statement := federation.ReadStatement(r)
	body := wire.NewReader(statement.Body)
	h := readHeader(body)
	if err := body.Done(); err != nil {
		r.Fail("%v", err)
	}
	return statement, h
}
