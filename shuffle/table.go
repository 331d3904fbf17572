package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A table is what the positions of a run have said. A transcript, a request to mix
// and the evidence of a jam are each a table with a different tail for each member.
type table struct {
	Header
	manifest *federation.Manifest
	run      RunID
	office   int
	members  Positions
	parts    []part // by position
}

// A part is what one position has said. Each format fills only what it needs.
type part struct {
	credential sig.PublicKey
	promise    Promise

	// From its answer, if it is a member.
	commitments
	lanes     federation.Lanes
	signature sig.Signature
	// Its signature covers all else by the hash said, so that each reader can be
	// shown only what it may see: the relay no vector, and the public no deposit.
	said                              sig.Digest
	vectorHash, contents, depositHash sig.Digest
	vector, deposit                   []byte

	opening opening // from the relay
}

func (p *part) take(a *Answer) {
	p.commitments, p.lanes, p.signature = a.commitments, a.Lanes, a.Signature
	p.vector, p.contents, p.deposit = a.Vector, a.Contents, a.Deposit
}

// hash works out said, and first the hashes of whichever of the vector and the deposit p has.
func (p *part) hash(run RunID) {
	if p.vector != nil {
		p.vectorHash = sig.Hash(run, "vector hash", p.vector)
	}
	if p.deposit != nil {
		p.depositHash = sig.Hash(run, "deposit hash", p.deposit)
	}
	p.said = sig.Hash(run, "said", p.vectorHash[:], p.contents[:], p.depositHash[:])
}

// request returns what a member signed with its answer.
func (p *part) request(run RunID, position int) federation.Request {
	rest := sig.Hash(run, "answer", wire.AppendU16(nil, position), p.promise[:], p.said[:])
	return federation.Request{Credential: p.credential, Lanes: p.lanes, Rest: rest, Signature: p.signature}
}

func newTable(m *federation.Manifest, r *Roster) table {
	return table{Header: r.Header, manifest: m, run: r.Run, office: r.Office(), members: Positions{size: r.Size}, parts: make([]part, r.Size)}
}

// appendParts appends the members, and for each position its promise or, if it is a
// member, what it promised, its signature and its tail.
func (t *table) appendParts(b []byte, tail func(b []byte, p *part) []byte) []byte {
	b = t.members.Append(b)
	for position := range t.parts {
		p := &t.parts[position]
		if !t.members.Has(position) {
			b = append(b, p.promise[:]...)
			continue
		}
		b = wire.AppendU32(p.append(append(b, p.credential[:]...)), int(p.lanes))
		b = tail(append(b, p.signature[:]...), p)
	}
	return b
}

// readParts reads what appendParts wrote, into a table that has a valid header. It
// refuses commitments other than those whose promises the header fixed.
func (t *table) readParts(r *wire.Reader, tail func(position int, p *part)) {
	if t.members = ReadPositions(r); t.members.size != t.Size {
		r.Fail("the members are of another ring")
	}
	t.parts = make([]part, t.Size)
	promises := make([]Promise, t.Size)
	for position := 0; position < t.Size && r.Err() == nil; position++ {
		p := &t.parts[position]
		if t.members.Has(position) {
			r.Fill(p.credential[:])
			p.commitments, p.lanes = readCommitments(r), federation.Lanes(r.U32())
			if !t.admits(p.promised, p.lanes) {
				r.Fail("the lanes of position %d are not among the run's and those that it promised", position)
				return
			}
			r.Fill(p.signature[:])
			p.promise = p.commitments.promise(t.manifest, p.credential)
			tail(position, p)
		} else {
			r.Fill(p.promise[:])
		}
		promises[position] = p.promise
	}
	if hashPromises(t.manifest, promises) != t.promises {
		r.Fail("the promises are not those of the roster")
	}
}

// admits reports whether a member who has promised some lanes may answer in others.
func (t *table) admits(promised, lanes federation.Lanes) bool {
	return lanes != 0 && lanes&^(t.Lanes&promised) == 0 && promised&^t.manifest.Offices[t.office].Lanes() == 0
}

// requests returns what each member signed, by ascending position.
func (t *table) requests() []federation.Request {
	requests := make([]federation.Request, 0, t.members.Len())
	for position := range t.members.All() {
		requests = append(requests, t.parts[position].request(t.run, position))
	}
	return requests
}

// addRequests queues the claims that some members signed their requests.
func addRequests(batch *sig.Batch, m *federation.Manifest, office int, requests []federation.Request) {
	for i := range requests {
		batch.Add(requests[i].Credential, requests[i].Digest(m, office), requests[i].Signature)
	}
}

// forged returns the members whose credential did not sign their answer.
func (t *table) forged() Positions {
	var batch sig.Batch
	addRequests(&batch, t.manifest, t.office, t.requests())
	bad, forged, checked := batch.Verify(), Positions{size: t.Size}, 0
	for position := range t.members.All() {
		if len(bad) > 0 && bad[0] == checked {
			bad = bad[1:]
			forged.add(position)
		}
		checked++
	}
	return forged
}

// committed returns the commitment of each member who has a token in a lane.
func (t *table) committed(lane int) (points []Commitment) {
	for position := range t.members.All() {
		if p := &t.parts[position]; p.lanes.Has(lane) {
			points = append(points, p.in(lane))
		}
	}
	return points
}

// issued returns the lanes that have a floor of members. Any other is left out of
// the run: nothing of it is shown, and it costs no entitlement.
func (t *table) issued() (lanes federation.Lanes) {
	var voters [federation.MaxLanes]int
	for position := range t.members.All() {
		for lane := range t.parts[position].lanes.All() {
			if voters[lane]++; voters[lane] == t.manifest.Mixing.Floor {
				lanes |= federation.Lane(lane)
			}
		}
	}
	return lanes
}

// checkCrowd returns ErrVoid unless the members hide each other, and a lane is issued.
func (t *table) checkCrowd() error {
	if err := t.members.CheckCrowd(t.manifest.Mixing.Floor); err != nil {
		return err
	}
	if t.issued() == 0 {
		return fmt.Errorf("%w: no lane has a floor of voters", ErrVoid)
	}
	return nil
}

// solve returns a lane's polynomial, if sum is that of its members' slips.
func (t *table) solve(lane int, sum slip) (Polynomial, error) {
	points := t.committed(lane)
	p, ok := sum.decode(len(points))
	if !ok {
		return p, fmt.Errorf("%w: lane %d is not a sum of %d tags' powers", ErrJammed, lane, len(points))
	}
	if !sum.opens(points...) {
		return p, fmt.Errorf("%w: the sum in lane %d is not what its members committed to", ErrJammed, lane)
	}
	return p, nil
}
