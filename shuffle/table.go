package shuffle

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A table is what the places of a run have said. A transcript, a request to mix
// and the evidence of a jam are each a table with a different tail for each place.
type table struct {
	Header
	run                RunID
	office             int
	committed, members Places
	parts              []part // by place
}

// A part is what one place has said. Each format fills only what it needs.
type part struct {
	credential sig.PublicKey

	// From its commit.
	hash            sig.Digest // of its vector's data
	escrow          Escrow
	commitSignature sig.Signature

	// From its vector, if it is a member.
	lanes       federation.Lanes
	given       []Seed // for its neighbours who never committed
	data        []byte
	contents    sig.Digest
	deposit     []byte
	depositHash sig.Digest
	signature   sig.Signature

	// From the relay.
	rebuilt []Seed // for its missing neighbours
	opening opening
}

func (p *part) take(v *Vector) {
	p.lanes, p.given, p.data, p.signature = v.Lanes, v.Seeds, v.Data, v.Signature
	p.contents, p.deposit, p.depositHash = v.Contents, v.Deposit, depositHash(v.Run, v.Deposit)
}

// request returns what a member signed with its vector.
func (p *part) request(run RunID, place int, list sig.Digest) federation.Request {
	rest := sig.Hash(run, "vector", wire.AppendU16(nil, place), list[:], p.hash[:], p.contents[:], p.depositHash[:], appendBlocks(nil, p.given))
	return federation.Request{Credential: p.credential, Lanes: p.lanes, Rest: rest, Signature: p.signature}
}

func (p *part) commit(run RunID, place int) *Commit {
	return &Commit{Run: run, Place: place, VectorHash: p.hash, Escrow: p.escrow, Signature: p.commitSignature}
}

func newTable(r *Roster) table {
	none := Places{size: r.Size}
	return table{Header: r.Header, run: r.Run, office: r.Office(), committed: none, members: none, parts: make([]part, r.Size)}
}

// missing returns the places that committed and are not members.
func (t *table) missing() Places { return t.committed.without(t.members) }

func (t *table) list() list {
	return newList(t.run, t.committed, func(place int) sig.Digest { return t.parts[place].hash })
}

// appendParts appends who took part, and for each place that committed its vector's
// hash, all that it signed if it is a member, and its tail.
func (t *table) appendParts(b []byte, tail func(b []byte, place int, p *part) []byte) []byte {
	b = t.members.Append(t.committed.Append(b))
	for place := range t.committed.All() {
		p := &t.parts[place]
		if b = append(b, p.hash[:]...); t.members.Has(place) {
			b = wire.AppendU32(append(b, p.credential[:]...), int(p.lanes))
			b = appendBlocks(append(append(b, p.contents[:]...), p.depositHash[:]...), p.given)
			b = append(b, p.signature[:]...)
		}
		b = tail(b, place, p)
	}
	return b
}

// readParts reads what appendParts wrote, into a table that has its header.
func (t *table) readParts(r *wire.Reader, tail func(place int, p *part)) {
	t.committed, t.members = ReadPlaces(r), ReadPlaces(r)
	if t.committed.size != t.Size || !t.members.within(t.committed) {
		r.Fail("the members are not among those who committed")
	}
	t.parts = make([]part, t.Size)
	absent := t.committed.others()
	for place := range t.committed.All() {
		if r.Err() != nil {
			return
		}
		p := &t.parts[place]
		r.Fill(p.hash[:])
		if t.members.Has(place) {
			r.Fill(p.credential[:])
			if p.lanes = federation.Lanes(r.U32()); p.lanes == 0 || p.lanes&^t.Lanes != 0 {
				r.Fail("the lanes of place %d are not among the run's", place)
			}
			r.Fill(p.contents[:])
			r.Fill(p.depositHash[:])
			p.given = readBlocks(r, len(absent.near(place)))
			r.Fill(p.signature[:])
		}
		tail(place, p)
	}
}

// requests returns what each member signed, by ascending place.
func (t *table) requests() []federation.Request {
	list, requests := t.list().digest(), make([]federation.Request, 0, t.members.Len())
	for place := range t.members.All() {
		requests = append(requests, t.parts[place].request(t.run, place, list))
	}
	return requests
}

// addRequests queues the claims that the members signed their requests.
func (t *table) addRequests(batch *sig.Batch, m *federation.Manifest, requests []federation.Request) {
	for i := range requests {
		batch.Add(requests[i].Credential, requests[i].Digest(m, t.office), requests[i].Signature)
	}
}

// falseVectors returns the members whose credential did not sign their vector.
func (t *table) falseVectors(m *federation.Manifest) []int {
	var batch sig.Batch
	t.addRequests(&batch, m, t.requests())
	return pick(t.members, batch.Verify())
}

// falseCommits returns the places whose credential did not sign their commit.
func (t *table) falseCommits() []int {
	var batch sig.Batch
	for place := range t.committed.All() {
		p := &t.parts[place]
		batch.Add(p.credential, p.commit(t.run, place).digest(), p.commitSignature)
	}
	return pick(t.committed, batch.Verify())
}

// pick returns the places that stand at some positions in a set.
func pick(s Places, positions []int) (places []int) {
	for _, position := range positions {
		places = append(places, slices.Collect(s.All())[position])
	}
	return places
}

// falseData returns the members whose data is not what they committed to.
func (t *table) falseData() (places []int) {
	for place := range t.members.All() {
		if p := &t.parts[place]; vectorHash(t.run, place, p.data) != p.hash {
			places = append(places, place)
		}
	}
	return places
}

// add returns the sum of the members' vectors, less the pads that they shared with
// those who never committed. The pads of the missing are still in it.
func (t *table) add() *sum {
	total, absent := newSum(t.shape(t.run)), t.committed.others()
	for place := range t.members.All() {
		addBytes(total.elements, t.parts[place].data)
		total.removePads(place, absent, t.parts[place].given)
	}
	return total
}

// voters returns the number of members who have a token in a lane.
func (t *table) voters(lane int) (n int) {
	for place := range t.members.All() {
		if t.parts[place].lanes.Has(lane) {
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
func (t *table) solve(total *sum, floor int) (s solution, err error) {
	missing := t.missing()
	for place := range t.members.All() {
		total.removePads(place, missing, t.parts[place].rebuilt)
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
