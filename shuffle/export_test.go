package shuffle

import (
	"math/rand/v2"
	"slices"

	"referendum/federation"
	"referendum/sig"
)

// What follows gives the tests the powers of a voter who has altered its own
// client, and of an office that has altered its own server.

// Neighbours returns a place's neighbours, by slot.
func Neighbours(place, size int) (places []int) {
	for _, other := range neighbours(place, size) {
		places = append(places, other)
	}
	return places
}

// Data returns the vector that the member has committed to and not yet sent.
func (m *Member) Data() []byte { return slices.Clone(m.data) }

// Alter returns a vector's data with the powers of some tags added to its first
// lane, and those of others taken from it.
func (m *Member) Alter(data []byte, add, remove []Tag) []byte {
	v, less := newSum(m.shape), newSum(m.shape)
	addBytes(v.elements, data)
	for _, tag := range add {
		addPowers(v.lane(0), elementOf(tag[:]))
	}
	for _, tag := range remove {
		addPowers(less.lane(0), elementOf(tag[:]))
	}
	subBytes(v.elements, appendElements(nil, less.elements))
	return appendElements(nil, v.elements)
}

// WithPad returns a vector's data with one more pad, as if agreed with other.
func (m *Member) WithPad(data []byte, seed Seed, other int) []byte {
	v := newSum(m.shape)
	addBytes(v.elements, data)
	v.addPad(seed, m.place, other)
	return appendElements(nil, v.elements)
}

// DealJunk returns a share for a slot that matches its hash, and is no share of
// the member's key.
func (m *Member) DealJunk(slot int) DealtShare {
	s, l := share{slot, element{lo: rand.New(rand.NewPCG(1, uint64(slot))).Uint64()}}, m.links[slot]
	return DealtShare{maskShare(shareBlock(s.value.append(nil)), m.Run(), m.place, l.place, l.mail), s.hash(m.Run(), m.place)}
}

// ForgeList returns a signed list for a member, on which some places are absent.
func ForgeList(signer *federation.Signer, r *Roster, place int, absent ...int) []byte {
	l := list{run: r.Run, committed: Without(AllPlaces(r.Size), absent...)}
	return append(signer.Statement(purposeList, l.encode()).Append(nil), make([]byte, l.committed.around(place)*elementSize)...)
}

// ForgeStatus returns a signed status of the run that names any places missing.
func (r *Run) ForgeStatus(missing ...int) []byte {
	forged := *r
	forged.present = Without(r.list.committed, missing...)
	return forged.signStatus()
}

// ForgeRoster signs a roster of joins in the given order, whatever rules they break.
func ForgeRoster(signer *federation.Signer, h Header, joins []Join) *Roster {
	r := &Roster{Header: h}
	r.seat(joins)
	r.Size, r.root = len(joins), r.tree.Root()
	r.signed = signer.Statement(purposeRoster, r.append(nil))
	r.Run = r.Header.shape(signer.Manifest(), r.Office()).run
	return r
}

// Without returns s less some places.
func Without(s Places, places ...int) Places {
	for _, place := range places {
		s.remove(place)
	}
	return s
}

// A Coalition is an office that pools all it saw of a run with some members.
type Coalition struct {
	*court
	// OneKey pretends that a voter's pad key is its mail key too.
	OneKey  bool
	members []*Member
}

// NewCoalition returns what the office knows. It reads the others' secrets only for OneKey.
func NewCoalition(r *Run, members []*Member, colluders []int) *Coalition {
	known, _ := newCourt(&r.evidence)
	for place, key := range r.keys {
		known.pads.opened[place] = &key
	}
	for _, place := range colluders {
		known.pads.opened[place], known.mails.opened[place] = &members[place].pad, &members[place].mail
	}
	return &Coalition{court: known, members: members}
}

// Learn adds the keys that a member of another run has opened, for the place at
// which its join sits in this one.
func (c *Coalition) Learn(place int, opener *Member) {
	c.pads.opened[place], c.mails.opened[place] = &opener.pad, &opener.mail
}

// Exposed returns the places of those whose tags the coalition can tell from
// the rest's. It rebuilds every key that it can, strips every pad that it then
// knows, and looks for a proper group of honest members whose sum decodes.
func (c *Coalition) Exposed(colluders []int) (exposed []int) {
	c.rebuildAll()
	honest := Without(placesOf(c.vectors), colluders...)
	for left := honest; left.Len() > 0; {
		group, total := c.strip(slices.Collect(left.All())[0])
		if _, ok := solve(total.lane(0), group.Len()); !ok {
			panic("a group with no unknown pad does not decode")
		}
		if left = left.without(group); group.Len() <= honest.Len()/2 {
			exposed = slices.AppendSeq(exposed, group.All())
		}
	}
	return exposed
}

func (c *Coalition) rebuildAll() {
	for range 3 {
		c.useKeys()
		for place, key := range c.pads.opened {
			if c.OneKey && key != nil {
				c.mails.opened[place] = &c.members[place].mail
			}
		}
	}
}

// strip returns the members tied to start by unknown pads, and their sum without the known ones.
func (c *Coalition) strip(start int) (Places, *sum) {
	group, total := Places{size: c.roster.Size}, newSum(c.roster.shape())
	group.add(start)
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		place := queue[0]
		given := c.vectors[place].Seeds
		addBytes(total.elements, c.vectors[place].Data)
		for _, other := range neighbours(place, c.roster.Size) {
			if c.commits[other] == nil {
				total.removePad(given[0], place, other)
				given = given[1:]
			} else if agreed, ok := c.pads.agreement(place, other); ok {
				total.removePad(padSeed(c.roster.Run, place, other, agreed), place, other)
			} else if !group.Has(other) {
				group.add(other)
				queue = append(queue, other)
			}
		}
	}
	return group, total
}

// Unmask returns the first tag in the late vector of a member whose key was rebuilt.
func (r *Run) Unmask(late *Vector) (tag Tag) {
	key, v := r.keys[late.Place], newSum(r.roster.shape())
	addBytes(v.elements, late.Data)
	for _, other := range neighbours(late.Place, r.roster.Size) {
		agreed, _ := key.Agree(r.roster.Joins[other].Pad)
		v.removePad(padSeed(late.Run, late.Place, other, agreed), late.Place, other)
	}
	v.elements[0].append(tag[:0])
	return tag
}

// Solves reports whether vectors' data add up to that many tags, and to which.
func (m *Member) Solves(members int, data ...[]byte) (Polynomial, bool) {
	total := newSum(m.shape)
	for _, d := range data {
		addBytes(total.elements, d)
	}
	return solve(total.lane(0), members)
}

// Resign makes j a join of another credential.
func (j *Join) Resign(m *federation.Manifest, office int, credential sig.PrivateKey) {
	j.Credential = credential.Public()
	j.Signature = credential.Sign(j.digest(m, office))
}
