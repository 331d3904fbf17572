package shuffle

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A tableV2 is what the positions of a run of two rounds said. A transcript and the
// evidence of a jam are each a table with a different tail for each position.
type tableV2 struct {
	headerV2
	run                RunID
	office             int
	committed, members Positions
	parts              []partV2 // by position
}

// A partV2 is what one position has said. Each format fills only what it needs.
type partV2 struct {
	credential sig.PublicKey

	// From its commit.
	hash            sig.Digest // of its vector's data
	escrow          escrowV2
	commitSignature sig.Signature

	// From its vector, if it is a member.
	lanes       federation.Lanes
	given       []Seed // for its neighbours who never committed
	data        []byte
	contents    sig.Digest
	depositHash sig.Digest
	signature   sig.Signature

	// From the relay.
	rebuilt []Seed // for its missing neighbours
	opening openingV2
}

// request returns what a member signed with its vector.
func (p *partV2) request(run RunID, position int, list sig.Digest) federation.Request {
	rest := sig.Hash(run, "vector", wire.AppendU16(nil, position), list[:], p.hash[:], p.contents[:], p.depositHash[:], appendBlocks(nil, p.given))
	return federation.Request{Credential: p.credential, Lanes: p.lanes, Rest: rest, Signature: p.signature}
}

// missing returns the positions that committed and are not members.
func (t *tableV2) missing() Positions { return t.committed.without(t.members) }

func (t *tableV2) list() list {
	return newList(t.run, t.committed, func(position int) sig.Digest { return t.parts[position].hash })
}

// readParts reads who took part, and for each position that committed its vector's hash,
// all that it signed if it is a member, and its tail. The table has its header.
func (t *tableV2) readParts(r *wire.Reader, tail func(position int, p *partV2)) {
	t.committed, t.members = ReadPositions(r), ReadPositions(r)
	if t.committed.size != t.Size || !t.members.within(t.committed) {
		r.Fail("the members are not among those who committed")
	}
	t.parts = make([]partV2, t.Size)
	absent := t.committed.others()
	for position := range t.committed.All() {
		if r.Err() != nil {
			return
		}
		p := &t.parts[position]
		r.Fill(p.hash[:])
		if t.members.Has(position) {
			r.Fill(p.credential[:])
			if p.lanes = federation.Lanes(r.U32()); p.lanes == 0 || p.lanes&^t.Lanes != 0 {
				r.Fail("the lanes of position %d are not among the run's", position)
			}
			r.Fill(p.contents[:])
			r.Fill(p.depositHash[:])
			p.given = readBlocks(r, len(absent.near(position)))
			r.Fill(p.signature[:])
		}
		tail(position, p)
	}
}

// requests returns what each member signed, by ascending position.
func (t *tableV2) requests() []federation.Request {
	list, requests := t.list().digest(), make([]federation.Request, 0, t.members.Len())
	for position := range t.members.All() {
		requests = append(requests, t.parts[position].request(t.run, position, list))
	}
	return requests
}

// add returns the sum of the members' vectors, less the pads that they shared with
// those who never committed. The pads of the missing are still in it.
func (t *tableV2) add() *sum {
	total, absent := newSum(t.shape(t.run)), t.committed.others()
	for position := range t.members.All() {
		addBytes(total.elements, t.parts[position].data)
		total.removePads(position, absent, t.parts[position].given)
	}
	return total
}

// voters returns the number of members who have a token in a lane.
func (t *tableV2) voters(lane int) (n int) {
	for position := range t.members.All() {
		if t.parts[position].lanes.Has(lane) {
			n++
		}
	}
	return n
}

// A solution is what a run's sum holds, in the lanes that have a floor of members.
type solution struct {
	lanes       federation.Lanes
	polynomials []Polynomial
	checksums   [][]element
}

// solve removes the pads of the missing from what add returned, and decodes every lane.
func (t *tableV2) solve(total *sum, floor int) (s solution, err error) {
	missing := t.missing()
	for position := range t.members.All() {
		total.removePads(position, missing, t.parts[position].rebuilt)
	}
	for i, lane := range slices.Collect(t.Lanes.All()) {
		voters := t.voters(lane)
		p, ok := solve(total.powers(i), voters)
		if !ok {
			return solution{}, fmt.Errorf("%w: lane %d is not a sum of %d tags' powers", ErrJammed, lane, voters)
		}
		if voters >= floor {
			s.lanes |= federation.Lane(lane)
			s.polynomials, s.checksums = append(s.polynomials, p), append(s.checksums, total.checksum(i))
		}
	}
	return s, nil
}

// hashChecksums stands for the checksums of a run's issued lanes.
func hashChecksums(run RunID, checksums [][]element) sig.Digest {
	return sig.Hash(run, "checksums", appendElements(nil, slices.Concat(checksums...)))
}

// holdsData reports whether each member's data is what it committed to.
func (t *tableV2) holdsData() bool {
	for position := range t.members.All() {
		if p := &t.parts[position]; vectorHash(t.run, position, p.data) != p.hash {
			return false
		}
	}
	return true
}

// A list closed the commit step. Every vector is signed over it.
type list struct {
	run         RunID
	committed   Positions
	commitments sig.Digest
}

// newList returns the list of the given positions, whose vector hashes hashOf knows.
func newList(run RunID, committed Positions, hashOf func(position int) sig.Digest) list {
	hashes := make([]sig.Digest, 0, committed.Len())
	for position := range committed.All() {
		hashes = append(hashes, hashOf(position))
	}
	return list{run, committed, sig.Hash(run, "commitments", appendBlocks(nil, hashes))}
}

func (l list) digest() sig.Digest {
	return sig.Hash(l.run, "list hash", l.committed.Append(nil), l.commitments[:])
}

// A headerV2 is the signed part of a roster of version 2.
type headerV2 struct {
	seating
	escrow, mix sig.ExchangeKey
	by          RelaySignature // of those two keys
	pads        sig.Digest
}

func (h *headerV2) append(b []byte) []byte {
	return append(h.by.Append(slices.Concat(h.seating.append(b), h.escrow[:], h.mix[:])), h.pads[:]...)
}

func readHeaderV2(r *wire.Reader) headerV2 {
	h := headerV2{seating: readSeating(r), escrow: ReadKey(r), mix: ReadKey(r), by: ReadRelaySignature(r)}
	r.Fill(h.pads[:])
	return h
}

func (h *headerV2) shape(run RunID) shape {
	return shape{run: run, size: h.Size, lanes: h.Lanes.Len(), checks: checksumWidth}
}
