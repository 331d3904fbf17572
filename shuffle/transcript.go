package shuffle

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A transcript proves that a run's polynomials are those of its members, each of
// whom signed. It takes one signature a member and no key agreement to check. It
// holds no escrow and no deposit.
//
// The seeds that members shared with the missing stand in it unsigned. They
// need no proof: a wrong one adds a pseudorandom vector to the sum, which then
// passes solve with a chance of 2⁻¹²⁷ at most.

// A Result is what a run issues.
type Result struct {
	Run     RunID
	Members Places
	// Lanes are the referenda that have a floor of members, ascending. The next two
	// fields are in that order.
	Lanes       []int
	Polynomials []Polynomial
	Voters      [][]int // the indexes on the roll of those who get a token

	// Requests are what the members signed, by ascending place.
	Requests []federation.Request

	relay     int
	checksums sig.Digest
}

func (t *table) transcript() []byte {
	size := 256 + t.Size*(t.VectorSize()+384)
	b := t.append(wire.AppendU8(make([]byte, 0, size), version))
	return t.appendParts(b, func(b []byte, place int, p *part) []byte {
		if !t.members.Has(place) {
			return b
		}
		return appendBlocks(append(b, p.data...), p.rebuilt)
	})
}

// CheckTranscript recomputes a run's result, and checks that enough distinct
// voters on the office's roll signed it. Whether they still had their entitlements
// is the caller's to know.
func CheckTranscript(m *federation.Manifest, office int, roll *federation.Roll, encoded []byte) (Result, error) {
	var batch sig.Batch
	result, err := CheckTranscriptWith(&batch, m, office, roll, encoded)
	if err != nil {
		return Result{}, err
	}
	if bad := batch.Verify(); bad != nil {
		return Result{}, invalid("%d of the transcript's signatures are false", len(bad))
	}
	return result, nil
}

// CheckTranscriptWith is CheckTranscript, but leaves one claim for each member in
// a batch. The result stands only if they are all true. After an error it has left none.
func CheckTranscriptWith(batch *sig.Batch, m *federation.Manifest, office int, roll *federation.Roll, encoded []byte) (Result, error) {
	r := wire.NewReader(encoded)
	if r.VersionUpTo(version) == 1 {
		return checkTranscriptV1(batch, m, office, roll, r)
	}
	t := &table{Header: readHeader(r), office: office}
	t.readParts(r, func(place int, p *part) {
		if t.members.Has(place) {
			p.data, p.rebuilt = r.Take(t.VectorSize()), readBlocks(r, len(t.missing().near(place)))
		}
	})
	if err := r.Done(); err != nil {
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	}
	if err := t.check(m, office); err != nil {
		return Result{}, err
	}
	if err := t.members.CheckCrowd(m.Mixing.Floor); err != nil {
		return Result{}, err
	}
	t.run = runID(m, office, t.Term, t.append(nil))
	result, err := t.result(m, roll, t.add())
	if err != nil {
		return Result{}, err
	}
	if t.falseData() != nil {
		return Result{}, invalid("a vector is not the one that its member committed to")
	}
	t.addRequests(batch, m, result.Requests)
	return result, nil
}

// result finds the members on the roll and solves each lane of what add returned.
func (t *table) result(m *federation.Manifest, roll *federation.Roll, total *sum) (Result, error) {
	result := Result{Run: t.run, Members: t.members, Requests: t.requests(), relay: t.Keys.By.Relay}
	indexes, err := enrolled(roll, t.members, func(place int) sig.PublicKey { return t.parts[place].credential })
	if err != nil {
		return Result{}, err
	}
	s, err := t.solve(total, m.Mixing.Floor)
	if err != nil {
		return Result{}, err
	}
	result.Lanes, result.Polynomials, result.checksums = m.Offices[t.office].ReferendaOf(s.lanes), s.polynomials, hashChecksums(t.run, s.checksums)
	for lane := range s.lanes.All() {
		var voters []int
		for i, request := range result.Requests {
			if request.Lanes.Has(lane) {
				voters = append(voters, indexes[i])
			}
		}
		result.Voters = append(result.Voters, voters)
	}
	return result, nil
}

// enrolled returns the members' indexes on the roll, by ascending place.
func enrolled(roll *federation.Roll, members Places, credential func(place int) sig.PublicKey) ([]int, error) {
	indexes := make([]int, 0, members.Len())
	for place := range members.All() {
		index, ok := roll.Index(credential(place))
		if !ok || slices.Contains(indexes, index) {
			return nil, invalid("the member at place %d is not on the roll, or is a member twice", place)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}
