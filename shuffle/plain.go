package shuffle

import (
	"errors"
	"slices"

	"referendum/federation"
	"referendum/internal/merkle"
	"referendum/internal/wire"
	"referendum/sig"
)

// This file is the other way to deal with dropouts: abort, exclude them, and
// rerun with those who are left. It needs no mail key, share or relay. It saves
// what it can: a rerun keeps the joins and the ring's order, so a voter checks
// and agrees only with those who have become its neighbours, and a voter who
// never commits costs no rerun.

// errAborted means that a vector is missing, and the rest must rerun.
var errAborted = errors.New("the attempt is aborted")

// attemptHeader returns the header of an attempt by some of a roster's places.
// Each attempt has its own run id, and so its own pads and tags.
func attemptHeader(first Header, remaining Places) Header {
	first.Size, first.root = remaining.Len(), sig.Hash(first.root, "attempt", remaining.Append(nil))
	return first
}

// nearest returns the places in the first roster of the neighbours that place
// has in the ring of those remaining, and its own place in that ring.
func nearest(remaining Places, place int) (others []int, rank int) {
	ring := slices.Collect(remaining.All())
	rank = slices.Index(ring, place)
	for _, other := range neighbours(rank, len(ring)) {
		others = append(others, ring[other])
	}
	return others, rank
}

// A plainMember is the voter's side.
type plainMember struct {
	config MemberConfig
	pad    sig.Exchange
	join   Join
	agreed map[int][32]byte // by place in the first roster

	shape shape
	rank  int
	seeds []Seed
	tags  []Tag
	data  []byte
}

func newPlainMember(c MemberConfig, term uint64) *plainMember {
	m := &plainMember{config: c, pad: sig.NewExchange(sig.Random(c.Rand)), agreed: map[int][32]byte{}}
	m.join = Join{Credential: c.Credential.Public(), Pad: m.pad.Public, Mail: sig.Random(c.Rand), Term: term}
	m.join.Mail[31] &= 0x3f // unused, but a join has the field
	m.join.Signature = c.Credential.Sign(m.join.digest(c.Manifest, c.Office))
	return m
}

// commit answers an invitation to an attempt, with fresh tokens.
func (m *plainMember) commit(invitation []byte, newToken func(int) sig.PublicKey) ([]byte, error) {
	r := wire.NewReader(invitation)
	signed, place := federation.ReadStatement(r), r.U16()
	body := wire.NewReader(signed.Body)
	first, remaining := readHeader(body), ReadPlaces(body)
	if body.Done() != nil || !remaining.Has(place) || remaining.Len() < m.config.Manifest.Mixing.Floor {
		return nil, invalid("not an attempt for this voter")
	}
	if err := checkStatement(m.config.Manifest, m.config.Office, "attempt", signed, nil); err != nil {
		return nil, err
	}
	others, rank := nearest(remaining, place)
	if err := m.meet(r, first, place, others); err != nil {
		return nil, err
	}
	header := attemptHeader(first, remaining)
	m.shape, m.rank, m.seeds, m.tags = header.shape(m.config.Manifest, m.config.Office), rank, nil, nil
	vector := newSum(m.shape)
	for lane, referendum := range header.Lanes {
		m.tags = append(m.tags, TagOf(m.shape.run, referendum, newToken(referendum)))
		addPowers(vector.lane(lane), elementOf(m.tags[lane][:]))
	}
	for slot, other := range neighbours(rank, m.shape.size) {
		m.seeds = append(m.seeds, padSeed(m.shape.run, rank, other, m.agreed[others[slot]]))
		vector.addPad(m.seeds[slot], rank, other)
	}
	m.data = appendElements(nil, vector.elements)
	commit := Commit{Run: m.shape.run, Place: rank}
	commit.Bind(m.data)
	return commit.Sign(&m.config.Credential), nil
}

// meet checks the neighbours that are new to the member, and agrees with them.
func (m *plainMember) meet(r *wire.Reader, first Header, place int, others []int) error {
	strangers := slices.DeleteFunc(slices.Clone(others), func(other int) bool { _, ok := m.agreed[other]; return ok })
	if len(strangers) == 0 {
		return r.Done()
	}
	var joins []Join
	seated, enrolled := []leaf{{place, m.join.leaf()}}, []leaf{}
	for _, other := range strangers {
		j := readJoin(r)
		joins, seated = append(joins, j), append(seated, leaf{other, j.leaf()})
		enrolled = append(enrolled, leaf{r.U32(), merkle.LeafHash(j.Credential[:])})
	}
	slices.SortFunc(seated, byIndex)
	slices.SortFunc(enrolled, byIndex)
	office := &m.config.Manifest.Offices[m.config.Office]
	if readMultiproof(r, 0, first.Size, seated) != first.root ||
		readMultiproof(r, 0, int(office.Electorate), enrolled) != office.RollRoot ||
		r.Done() != nil || checkJoins(append(joins, m.join), first.Term) != nil || !allSigned(&m.config, joins) {
		return invalid("a neighbour is false")
	}
	for i, other := range strangers {
		m.agreed[other], _ = m.pad.Agree(joins[i].Pad)
	}
	return nil
}

// vector answers the list.
func (m *plainMember) vector(body []byte) ([]byte, error) {
	signed := federation.ReadStatement(wire.NewReader(body))
	l, err := parseList(signed.Body)
	if err != nil || l.run != m.shape.run || !l.committed.Has(m.rank) {
		return nil, invalid("the list is not for this member")
	}
	if err := errors.Join(l.committed.checkCrowd(m.config.Manifest.Mixing.Floor),
		checkStatement(m.config.Manifest, m.config.Office, purposeList, signed, nil)); err != nil {
		return nil, err
	}
	v := Vector{Run: l.run, Place: m.rank, List: l.digest(), Data: m.data}
	for slot, other := range neighbours(m.rank, m.shape.size) {
		if !l.committed.Has(other) {
			v.Seeds = append(v.Seeds, m.seeds[slot])
		}
	}
	return v.Sign(&m.config.Credential), nil
}

// A plainRun is the office's side of all the attempts of one batch.
type plainRun struct {
	*Run      // the attempt under way
	first     *Invitations
	remaining Places
	met       []Places // by place: whom it has been told of
}

func newPlainRun(signer *federation.Signer, first *Invitations) *plainRun {
	return &plainRun{&Run{signer: signer}, first, AllPlaces(first.roster.Size), make([]Places, first.roster.Size)}
}

// attempt starts an attempt, and returns an invitation for each place of its ring.
func (p *plainRun) attempt() (invitations [][]byte) {
	first, signer := p.first.roster, p.signer
	roster := &Roster{Header: attemptHeader(first.Header, p.remaining)}
	roster.Run = roster.Header.shape(signer.Manifest(), first.Office()).run
	signed := signer.Statement("attempt", p.remaining.Append(first.append(nil)))
	for place := range p.remaining.All() {
		roster.Joins = append(roster.Joins, first.Joins[place])
		invitations = append(invitations, p.introduce(wire.AppendU16(signed.Append(nil), place), place))
	}
	p.Run = NewRun(signer, roster)
	return invitations
}

func (p *plainRun) introduce(b []byte, place int) []byte {
	first, met := p.first.roster, &p.met[place]
	met.size = first.Size
	others, _ := nearest(p.remaining, place)
	var indexes []int
	if others = slices.DeleteFunc(others, met.Has); len(others) == 0 {
		return b
	}
	for _, other := range others {
		met.add(other)
		b, indexes = wire.AppendU32(first.Joins[other].append(b), p.first.indexes[other]), append(indexes, p.first.indexes[other])
	}
	others = append(others, place)
	slices.Sort(others)
	slices.Sort(indexes)
	return appendMultiproof(appendMultiproof(b, first.tree, 0, first.Size, others), p.first.roll.Tree(), 0, p.first.roll.Len(), indexes)
}

func (p *plainRun) addCommit(rank int, body []byte) error {
	c, err := ParseCommit(body)
	if err != nil || c.Run != p.roster.Run || c.Place != rank {
		return invalid("the commit is not for place %d of this attempt", rank)
	}
	p.commits[rank] = c
	p.present.add(rank)
	return nil
}

// closeCommits returns the list, which is the same for all.
func (p *plainRun) closeCommits() ([]byte, error) {
	for _, rank := range p.forgers(p.present, p.commitClaim) {
		p.present.remove(rank)
	}
	if err := p.checkCrowd(); err != nil {
		return nil, err
	}
	p.list, p.step, p.present = p.listOf(p.present), takingVectors, Places{size: p.roster.Size}
	return p.signer.Statement(purposeList, p.list.encode()).Append(nil), nil
}

// closeVectors excludes the dropouts. If it returns nil, Decode can follow.
func (p *plainRun) closeVectors() error {
	// An attempt that is going to abort need not check its signatures.
	if p.missing().Len() == 0 {
		for _, rank := range p.forgers(p.present, p.vectorClaim) {
			p.present.remove(rank)
		}
	}
	for rank, place := range slices.Collect(p.remaining.All()) {
		if !p.present.Has(rank) {
			p.remaining.remove(place)
		}
	}
	switch p.step = takingKeys; {
	case p.remaining.Len() < p.signer.Manifest().Mixing.Floor:
		return ErrVoid
	case p.missing().Len() > 0:
		return errAborted
	}
	return nil
}
