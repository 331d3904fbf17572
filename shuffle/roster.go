package shuffle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

const purposeRoster sig.Purpose = "roster"

// maxHint is the longest time that a roster or a status can state.
const maxHint = time.Minute

// hint returns the nearest time that can be stated: whole milliseconds, rounded up.
func hint(d time.Duration) time.Duration {
	return (min(max(d, 0), maxHint) + time.Millisecond - 1).Truncate(time.Millisecond)
}

func appendHint(b []byte, d time.Duration) []byte {
	return wire.AppendU16(b, int(hint(d).Milliseconds()))
}

func readHint(r *wire.Reader) time.Duration {
	d := time.Duration(r.U16()) * time.Millisecond
	if d > maxHint {
		r.Fail("a time of %v is over the limit of %v", d, maxHint)
	}
	return d
}

// A Header is the part of a roster that the office signs. The run id is its
// hash, so nothing in it can differ between two members whose pads cancel.
type Header struct {
	Term  uint64
	Lanes []int         // referenda, ascending
	Pace  time.Duration // the slowest member's round trip, as a hint for timers
	Size  int           // places in the ring
	root  merkle.Hash   // of the joins, by place
}

func (h *Header) append(b []byte) []byte {
	b = wire.AppendU8(wire.AppendU64(b, h.Term), len(h.Lanes))
	for _, referendum := range h.Lanes {
		b = wire.AppendU32(b, referendum)
	}
	b = wire.AppendU16(appendHint(b, h.Pace), h.Size)
	return append(b, h.root[:]...)
}

func readHeader(r *wire.Reader) (h Header) {
	h.Term = r.U64()
	h.Lanes = make([]int, r.U8())
	for i := range h.Lanes {
		h.Lanes[i] = r.U32()
	}
	h.Pace, h.Size = readHint(r), r.U16()
	r.Fill(h.root[:])
	if len(h.Lanes) == 0 || len(h.Lanes) > federation.MaxLanes || h.Size < federation.MinFloor || h.Size > federation.MaxBatch {
		r.Fail("a roster's lanes or size are out of range")
		return Header{}
	}
	return h
}

// check returns an error unless the office may hold such a run.
func (h *Header) check(m *federation.Manifest, office int) error {
	if !m.HasOffice(office) || !m.Offices[office].Municipal() {
		return invalid("office %d takes no votes", office)
	}
	if h.Size < m.Mixing.Floor || h.Size > federation.MaxBatch {
		return invalid("a roster of %d is not between %d and %d", h.Size, m.Mixing.Floor, federation.MaxBatch)
	}
	if len(h.Lanes) == 0 {
		return invalid("a roster has no lane")
	}
	for i, referendum := range h.Lanes {
		if !m.Offices[office].Holds(referendum) || i > 0 && referendum <= h.Lanes[i-1] {
			return invalid("lane %d is out of order or not the office's", i)
		}
	}
	return nil
}

func (h *Header) shape(m *federation.Manifest, office int) shape {
	s := shape{size: h.Size, lanes: len(h.Lanes)}
	digest := m.StatementDigest(purposeRoster, office, h.append(nil))
	binary.BigEndian.PutUint64(s.run[:], h.Term)
	copy(s.run[8:], digest[:])
	return s
}

// readSignedHeader reads a header as a statement, whose signature it leaves unchecked.
func readSignedHeader(r *wire.Reader) (federation.Statement, Header) {
	statement := federation.ReadStatement(r)
	body := wire.NewReader(statement.Body)
	h := readHeader(body)
	if err := body.Done(); err != nil {
		r.Fail("%v", err)
	}
	return statement, h
}

// A Roster seats a batch in a ring. It must not be changed.
type Roster struct {
	Header
	Run   RunID
	Joins []Join // by place

	signed federation.Statement
	tree   *merkle.Tree
}

// NewRoster signs a roster of joins whose signatures and credentials the caller
// has checked. A hash of all the joins fixes their order, so that voters cannot
// choose their neighbours, and those who fail together are spread round the ring.
func NewRoster(signer *federation.Signer, term uint64, lanes []int, pace time.Duration, joins []Join) (*Roster, error) {
	r := &Roster{Header: Header{Term: term, Lanes: slices.Clone(lanes), Pace: hint(pace), Size: len(joins)}}
	r.seat(ringOrder(joins))
	r.root = r.tree.Root()
	r.signed = signer.Statement(purposeRoster, r.append(nil))
	if err := r.finish(signer.Manifest()); err != nil {
		return nil, err
	}
	return r, nil
}

// Through returns a roster like r whose run has the given relay first. Its pace
// is longer by the few milliseconds that it takes for the run id to pick that
// relay. Should none do, it returns r.
func (r *Roster) Through(signer *federation.Signer, relay federation.ReplicaID) *Roster {
	const mostAdded = 250 * time.Millisecond
	m, steered := signer.Manifest(), *r
	for ; steered.Pace <= min(r.Pace+mostAdded, maxHint); steered.Pace += time.Millisecond {
		if steered.Run = steered.Header.shape(m, r.Office()).run; m.RelayOrder(r.Office(), steered.Run)[0] == relay {
			steered.signed = signer.Statement(purposeRoster, steered.append(nil))
			return &steered
		}
	}
	return r
}

func ringOrder(joins []Join) []Join {
	all := joinTree(joins).Root()
	lots := make([]merkle.Leaf, len(joins))
	for i := range joins {
		lots[i] = merkle.Leaf{Index: i, Hash: sig.Hash(all, "ring order", joins[i].Credential[:])}
	}
	slices.SortFunc(lots, func(a, b merkle.Leaf) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	ordered := make([]Join, len(joins))
	for place, lot := range lots {
		ordered[place] = joins[lot.Index]
	}
	return ordered
}

func joinTree(joins []Join) *merkle.Tree {
	leaves := make([]merkle.Hash, len(joins))
	for i := range joins {
		leaves[i] = joins[i].leaf()
	}
	return merkle.New(leaves)
}

func (r *Roster) seat(joins []Join) { r.Joins, r.tree = joins, joinTree(joins) }

// finish checks the rules that a roster keeps, and works out its run id.
func (r *Roster) finish(m *federation.Manifest) error {
	if err := r.check(m, r.Office()); err != nil {
		return err
	}
	if r.tree.Root() != r.root {
		return invalid("the joins are not those of the signed roster")
	}
	r.Run = r.Header.shape(m, r.Office()).run
	return checkJoins(r.Joins, r.Term)
}

// Office returns the office that signed the roster.
func (r *Roster) Office() int { return r.signed.Office }

func (r *Roster) shape() shape { return shape{r.Run, r.Size, len(r.Lanes)} }

// Encode encodes the roster, for another replica.
func (r *Roster) Encode() []byte {
	b := r.signed.Append(wire.AppendU8(make([]byte, 0, 256+r.Size*JoinSize), version))
	for i := range r.Joins {
		b = r.Joins[i].append(b)
	}
	return b
}

// ParseRoster decodes what Encode made, and checks the office's signature.
func ParseRoster(m *federation.Manifest, b []byte) (*Roster, error) {
	in := wire.NewReader(b)
	in.Version(version)
	r := new(Roster)
	r.signed, r.Header = readSignedHeader(in)
	joins := make([]Join, r.Size)
	for i := range joins {
		joins[i] = readJoin(in)
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("reading a roster: %w", err)
	}
	if err := m.CheckSigned(purposeRoster, r.signed, nil); err != nil {
		return nil, err
	}
	r.seat(joins)
	if err := r.finish(m); err != nil {
		return nil, err
	}
	return r, nil
}
