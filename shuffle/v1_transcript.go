package shuffle

import (
	"fmt"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A headerV1 is the signed part of a roster of version 1. All its members have a
// token in every lane, and a lane has no checksum.
type headerV1 struct {
	term      uint64
	referenda []int
	pace      int // in milliseconds
	size      int
	root      merkle.Hash // of the joins
}

func readHeaderV1(r *wire.Reader) (h headerV1) {
	h.term = r.U64()
	h.referenda = make([]int, r.U8())
	for i := range h.referenda {
		h.referenda[i] = r.U32()
	}
	h.pace, h.size = r.U16(), r.U16()
	r.Fill(h.root[:])
	if len(h.referenda) == 0 || len(h.referenda) > federation.MaxLanes || int64(h.pace) > time.Minute.Milliseconds() ||
		h.size < federation.MinFloor || h.size > federation.MaxBatch {
		r.Fail("a roster's lanes, pace or size are out of range")
		return headerV1{}
	}
	return h
}

// shape returns an error unless the office may hold such a run.
func (h *headerV1) shape(m *federation.Manifest, office int) (shape, error) {
	if err := checkMunicipal(m, office); err != nil {
		return shape{}, err
	}
	if h.size < m.Mixing.Floor {
		return shape{}, invalid("a roster of %d is below the floor of %d", h.size, m.Mixing.Floor)
	}
	b := wire.AppendU8(wire.AppendU64(nil, h.term), len(h.referenda))
	for i, referendum := range h.referenda {
		if !m.Offices[office].Holds(referendum) || i > 0 && referendum <= h.referenda[i-1] {
			return shape{}, invalid("lane %d is out of order or not the office's", i)
		}
		b = wire.AppendU32(b, referendum)
	}
	b = append(wire.AppendU16(wire.AppendU16(b, h.pace), h.size), h.root[:]...)
	return shape{run: runID(m, office, h.term, b), size: h.size, lanes: len(h.referenda)}, nil
}

// vectorDigestV1 returns what a member signed with its vector.
func vectorDigestV1(run RunID, position int, list sig.Digest, p *partV2) sig.Digest {
	return sig.Hash(run, "vector", wire.AppendU16(nil, position), list[:], p.hash[:], appendBlocks(nil, p.given))
}

func checkTranscriptV1(batch *sig.Batch, m *federation.Manifest, office int, roll *federation.Roll, r *wire.Reader) (Result, error) {
	h := readHeaderV1(r)
	t := &tableV2{committed: ReadPositions(r), members: ReadPositions(r), parts: make([]partV2, h.size)}
	if t.committed.size != h.size || !t.members.within(t.committed) {
		r.Fail("the members are not among those who committed")
	}
	if err := r.Err(); err != nil {
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	}
	s, err := h.shape(m, office)
	if err != nil {
		return Result{}, err
	}
	t.run = s.run
	total := t.readPartsV1(r, s)
	if err := r.Done(); err != nil {
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	}
	if err := t.members.CheckCrowd(m.Mixing.Floor); err != nil {
		return Result{}, err
	}
	var credentials []sig.PublicKey
	for position := range t.members.All() {
		credentials = append(credentials, t.parts[position].credential)
	}
	voters, err := enrolled(roll, credentials)
	if err != nil {
		return Result{}, err
	}
	result := Result{Run: s.run, Members: t.members, Lanes: h.referenda}
	for lane := range s.lanes {
		p, ok := solve(total.powers(lane), len(voters))
		if !ok {
			return Result{}, fmt.Errorf("%w: lane %d is not a sum of %d tags' powers", ErrJammed, lane, len(voters))
		}
		result.Polynomials, result.Voters = append(result.Polynomials, p), append(result.Voters, voters)
	}
	list := t.list().digest()
	for position := range t.members.All() {
		p := &t.parts[position]
		batch.Add(p.credential, vectorDigestV1(s.run, position, list, p), p.signature)
	}
	return result, nil
}

// readPartsV1 returns the sum of the members' vectors, less the pads that no other member cancels.
func (t *tableV2) readPartsV1(r *wire.Reader, s shape) *sum {
	total, absent, missing := newSum(s), t.committed.others(), t.missing()
	for position := range t.committed.All() {
		p := &t.parts[position]
		if missing.Has(position) {
			r.Fill(p.hash[:])
			continue
		}
		r.Fill(p.credential[:])
		r.Fill(p.signature[:])
		if p.data = r.Take(s.vectorSize()); r.Err() != nil {
			break
		}
		p.hash, p.given = vectorHash(s.run, position, p.data), readBlocks(r, len(absent.near(position)))
		addBytes(total.elements, p.data)
		total.removePads(position, absent, p.given)
		total.removePads(position, missing, readBlocks(r, len(missing.near(position))))
	}
	return total
}
