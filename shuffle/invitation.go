package shuffle

import (
	"fmt"
	"math/bits"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// Invitations cuts each member's part out of a roster: the signed header, its
// neighbours' joins, and proofs that they are in the roster and on the roll.
// It is safe for concurrent use.
type Invitations struct {
	roster  *Roster
	roll    *federation.Roll
	indexes []int // on the roll, by place
}

// Invitations returns the invitations of a roster whose voters are all on roll.
func (r *Roster) Invitations(roll *federation.Roll) (*Invitations, error) {
	indexes := make([]int, r.Size)
	for place := range r.Joins {
		var ok bool
		if indexes[place], ok = roll.Index(r.Joins[place].Credential); !ok {
			return nil, fmt.Errorf("place %d of the roster is %w", place, federation.ErrNotOnRoll)
		}
	}
	return &Invitations{r, roll, indexes}, nil
}

// For returns the invitation of the member at a place.
func (v *Invitations) For(place int) []byte { return v.Append(nil, place) }

// Append appends what For returns.
func (v *Invitations) Append(b []byte, place int) []byte {
	r := v.roster
	// Each neighbour takes a join, and a path up the roll until it meets another's.
	path := max(bits.Len(uint(v.roll.Len()))-4, 1) * len(merkle.Hash{})
	b = wire.AppendU16(r.signed.Append(slices.Grow(b, 768+2*reach*(JoinSize+path))), place)
	places, indexes := append(make([]int, 0, 2*reach+1), place), make([]int, 0, 2*reach)
	for _, other := range neighbours(place, r.Size) {
		b = wire.AppendU32(r.Joins[other].append(b), v.indexes[other])
		places, indexes = append(places, other), append(indexes, v.indexes[other])
	}
	b = r.tree.AppendMultiproof(b, places)
	return v.roll.Tree().AppendMultiproof(b, indexes)
}

// InvitationHeader reads the header of an invitation, and checks no signature.
func InvitationHeader(body []byte) (Header, error) {
	r := wire.NewReader(body)
	_, h := readSignedHeader(r)
	return h, r.Err()
}

// An invitation is a member's view of the roster.
type invitation struct {
	Header
	place      int
	neighbours []Join // by slot
}

// checkInvitation returns the invitation in body if it seats own among distinct
// voters on the roll, each of whom signed its keys for this office and term.
func checkInvitation(c *MemberConfig, own *Join, body []byte) (*invitation, error) {
	r := wire.NewReader(body)
	signed, header := readSignedHeader(r)
	v := &invitation{Header: header, place: r.U16(), neighbours: make([]Join, 0, 2*reach+1)}
	if r.Err() == nil && v.place >= v.Size {
		r.Fail("place %d is outside the ring", v.place)
	}
	if err := r.Err(); err != nil {
		return nil, fmt.Errorf("reading an invitation: %w", err)
	}
	if err := v.check(c.Manifest, c.Office); err != nil {
		return nil, err
	}
	seated := append(make([]merkle.Leaf, 0, 2*reach+1), merkle.Leaf{Index: v.place, Hash: own.leaf()})
	enrolled := make([]merkle.Leaf, 0, 2*reach)
	for _, other := range neighbours(v.place, v.Size) {
		j := readJoin(r)
		v.neighbours = append(v.neighbours, j)
		seated = append(seated, merkle.Leaf{Index: other, Hash: j.leaf()})
		enrolled = append(enrolled, merkle.Leaf{Index: r.U32(), Hash: merkle.LeafHash(j.Credential[:])})
	}
	office := &c.Manifest.Offices[c.Office]
	rosterRoot := merkle.ReadMultiproof(r, v.Size, seated)
	rollRoot := merkle.ReadMultiproof(r, int(office.RollSize()), enrolled)
	switch err := r.Done(); {
	case err != nil:
		return nil, fmt.Errorf("reading an invitation: %w", err)
	case rosterRoot != v.root:
		return nil, invalid("the roster does not hold this voter and these neighbours")
	case rollRoot != office.RollRoot:
		return nil, invalid("a neighbour is not on the roll")
	}
	if err := checkJoins(append(v.neighbours, *own), v.Term); err != nil {
		return nil, err
	}
	if err := checkStatement(c.Manifest, c.Office, purposeRoster, signed, c.Memo); err != nil {
		return nil, err
	}
	if !allSigned(c, v.neighbours) {
		return nil, invalid("a neighbour's join has a false signature")
	}
	return v, nil
}

// allSigned checks joins in one batch, or one by one if others share the work.
func allSigned(c *MemberConfig, joins []Join) bool {
	var batch sig.Batch
	for i := range joins {
		j := &joins[i]
		if c.Memo == nil {
			j.AddTo(&batch, c.Manifest, c.Office)
		} else if !c.Memo.Verify(j.Credential, j.digest(c.Manifest, c.Office), j.Signature) {
			return false
		}
	}
	return batch.Len() == 0 || batch.Verify() == nil
}

// checkStatement returns an error unless a replica of that office signed s.
func checkStatement(m *federation.Manifest, office int, purpose sig.Purpose, s federation.Statement, memo *sig.Memo) error {
	if s.Office != office {
		return invalid("the %s is from another office", purpose)
	}
	return m.CheckSigned(purpose, s, memo)
}
