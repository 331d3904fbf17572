package shuffle

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A Transcript proves that a run's polynomials are those of its members, each of
// whom signed. It takes one signature a member and no key agreement to check.
//
// The seeds that members shared with the missing stand in it unsigned. They
// need no proof: a wrong one adds a pseudorandom vector to the sum, which then
// passes solve with a chance of 2⁻¹²⁷ at most.
type Transcript struct {
	header             Header
	committed, members Places
	parts              []part // by place
}

// A part is a member's vector, or only the hash of a missing one.
type part struct {
	hash       sig.Digest
	credential sig.PublicKey
	signature  sig.Signature
	data       []byte
	given      []Seed // by the member, for its neighbours who never committed
	rebuilt    []Seed // for its missing neighbours
}

// A Result is what a run issues.
type Result struct {
	Run         RunID
	Lanes       []int // referenda, ascending
	Members     Places
	Voters      []int        // the members' indexes on the roll, by ascending place
	Polynomials []Polynomial // by lane
}

// Encode encodes t.
func (t *Transcript) Encode() []byte {
	size := 256
	for i := range t.parts {
		p := &t.parts[i]
		size += 96 + len(p.data) + (len(p.given)+len(p.rebuilt))*len(Seed{})
	}
	b := t.header.append(wire.AppendU8(make([]byte, 0, size), version))
	b = t.members.Append(t.committed.Append(b))
	for place := range t.committed.All() {
		if p := &t.parts[place]; t.members.Has(place) {
			b = append(append(append(b, p.credential[:]...), p.signature[:]...), p.data...)
			b = appendSeeds(appendSeeds(b, p.given), p.rebuilt)
		} else {
			b = append(b, p.hash[:]...)
		}
	}
	return b
}

// ParseTranscript decodes a transcript, which goes on using b.
func ParseTranscript(b []byte) (*Transcript, error) {
	r := wire.NewReader(b)
	r.Version(version)
	t := &Transcript{header: readHeader(r), committed: ReadPlaces(r), members: ReadPlaces(r)}
	if t.committed.size != t.header.Size || !t.members.within(t.committed) {
		r.Fail("the members are not among those who committed")
	}
	t.parts = make([]part, t.committed.size)
	s, missing := shape{size: t.header.Size, lanes: len(t.header.Lanes)}, t.committed.without(t.members)
	for place := range t.committed.All() {
		p := &t.parts[place]
		if r.Err() != nil || missing.Has(place) {
			r.Fill(p.hash[:])
			continue
		}
		r.Fill(p.credential[:])
		r.Fill(p.signature[:])
		p.data = r.Take(s.vectorSize())
		p.given = readSeeds(r, degree(s.size)-t.committed.around(place))
		p.rebuilt = readSeeds(r, missing.around(place))
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a transcript: %w", err)
	}
	return t, nil
}

// Check recomputes the run's result, and checks that enough distinct voters on
// the office's roll signed it. Whether they still had their entitlements is the
// caller's to know.
func (t *Transcript) Check(m *federation.Manifest, office int, roll *federation.Roll) (Result, error) {
	var batch sig.Batch
	result, err := t.CheckWith(&batch, m, office, roll)
	if err != nil {
		return Result{}, err
	}
	if bad := batch.Verify(); bad != nil {
		return Result{}, invalid("%d of the transcript's signatures are false", len(bad))
	}
	return result, nil
}

// CheckWith is Check, but leaves one claim for each member in a batch. The
// result stands only if they are all true. After an error it has left none.
func (t *Transcript) CheckWith(batch *sig.Batch, m *federation.Manifest, office int, roll *federation.Roll) (Result, error) {
	if err := t.header.check(m, office); err != nil {
		return Result{}, err
	}
	if err := t.members.CheckCrowd(m.Mixing.Floor); err != nil {
		return Result{}, err
	}
	s := t.header.shape(m, office)
	result, err := t.decode(s, roll)
	if err != nil {
		return Result{}, err
	}
	hashes := make([]sig.Digest, s.size)
	for place := range t.committed.All() {
		if hashes[place] = t.parts[place].hash; t.members.Has(place) {
			hashes[place] = vectorHash(s.run, place, t.parts[place].data)
		}
	}
	list := newList(s.run, t.committed, func(place int) sig.Digest { return hashes[place] }).digest()
	for place := range t.members.All() {
		p := &t.parts[place]
		v := Vector{Run: s.run, Place: place, List: list, Seeds: p.given}
		batch.Add(p.credential, v.digest(hashes[place]), p.signature)
	}
	return result, nil
}

// decode finds the members on the roll and solves each lane of their sum.
func (t *Transcript) decode(s shape, roll *federation.Roll) (Result, error) {
	result := Result{Run: s.run, Lanes: t.header.Lanes, Members: t.members, Voters: make([]int, 0, s.size)}
	total := newSum(s)
	for place := range t.members.All() {
		index, ok := roll.Index(t.parts[place].credential)
		if !ok || slices.Contains(result.Voters, index) {
			return Result{}, invalid("the member at place %d is not on the roll, or is a member twice", place)
		}
		result.Voters = append(result.Voters, index)
		t.addPart(total, place)
	}
	for lane := range s.lanes {
		p, ok := solve(total.lane(lane), len(result.Voters))
		if !ok {
			return Result{}, fmt.Errorf("%w: lane %d is not a sum of %d tags' powers", ErrJammed, lane, len(result.Voters))
		}
		result.Polynomials = append(result.Polynomials, p)
	}
	return result, nil
}

// addPart adds a member's vector, less the pads that no other member cancels.
func (t *Transcript) addPart(total *sum, place int) {
	p := t.parts[place]
	addBytes(total.elements, p.data)
	for _, other := range neighbours(place, total.size) {
		switch {
		case !t.committed.Has(other):
			total.removePad(p.given[0], place, other)
			p.given = p.given[1:]
		case !t.members.Has(other):
			total.removePad(p.rebuilt[0], place, other)
			p.rebuilt = p.rebuilt[1:]
		}
	}
}
