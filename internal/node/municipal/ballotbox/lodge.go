package ballotbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// MaxLodgements is the most lodgements in one entry.
const MaxLodgements = 1024

// A Lodgement is a voter's for one lane.
type Lodgement struct {
	Lane int
	lodging.Lodgement
}

// LodgeEntry returns the entry that puts some lodgements in their pools. Each is judged by
// itself, so one that is false or comes too late costs the others nothing.
func LodgeEntry(lodgements []Lodgement) []byte {
	return wire.AppendList(head(kindLodge, shuffle.RunID{}, 0), lodgements, func(b []byte, g Lodgement) []byte {
		return g.Append(wire.AppendU8(b, g.Lane))
	})
}

func (b *Box) readLodgements(r *wire.Reader) []Lodgement {
	return wire.ReadList(r, MaxLodgements, func(r *wire.Reader) Lodgement {
		lane := r.U8()
		if lane >= len(b.lanes) {
			r.Fail("the office has no lane %d", lane)
		}
		return Lodgement{lane, lodging.ReadLodgement(r)}
	})
}

// CheckLodgements reports of each lodgement whether it is true: of the right size, and made and
// signed by its credential for its lane. The office must have its keys. It is costly, and may run outside any turn.
func (b *Box) CheckLodgements(lodgements []Lodgement) []bool {
	isTrue := slices.Repeat([]bool{true}, len(lodgements))
	for lane := range b.lanes {
		var ofLane []lodging.Lodgement
		var indexes []int
		for i, g := range lodgements {
			if g.Lane == lane {
				ofLane, indexes = append(ofLane, g.Lodgement), append(indexes, i)
			}
		}
		for _, bad := range b.lodgingLane(lane).CheckAll(ofLane) {
			isTrue[indexes[bad]] = false
		}
	}
	return isTrue
}

// TrustLodgements spares the leader from checking again an entry whose lodgements it has just found true.
func (b *Box) TrustLodgements(entry []byte) { b.trustedLodgements = entry }

// A lodged is an entry of LodgeEntry, taken apart.
type lodged struct {
	lodgements []Lodgement
	isTrue     []bool // of each
}

// questionLodged returns nil for an entry that does not parse.
func (b *Box) questionLodged(entry []byte, r *wire.Reader) (*lodged, []func()) {
	all := b.readLodgements(r)
	if r.Done() != nil {
		return nil, nil
	}
	if bytes.Equal(entry, b.trustedLodgements) {
		return &lodged{all, slices.Repeat([]bool{true}, len(all))}, nil
	}
	x := &lodged{lodgements: all}
	return x, []func(){func() { x.isTrue = b.CheckLodgements(all) }}
}

// judgeLodged takes the first lodgement of each entitled voter in each open lane. The effect is
// there even if none is taken, since the leader waits for it.
func (b *Box) judgeLodged(x *lodged) []byte {
	if x == nil {
		return nil
	}
	var taken []lodger
	inEntry := map[int]federation.Lanes{}
	for nth, g := range x.lodgements {
		voter, onRoll := b.roll.Index(g.Credential)
		if x.isTrue[nth] && onRoll && b.EntitledIn(voter).Has(g.Lane) && !(b.Settled(voter) | inEntry[voter]).Has(g.Lane) && !b.isRefused(voter, g) {
			inEntry[voter] |= federation.Lane(g.Lane)
			stub := g.Deposit.Stub()
			taken = append(taken, lodger{voter: voter, lane: uint8(g.Lane), nth: uint16(nth), signed: (*signed)(slices.Concat(stub[:], g.Signature[:]))})
		}
	}
	effect := head(kindLodge, shuffle.RunID{}, len(taken)*(8+len(signed{})))
	if len(taken) == 0 {
		return effect
	}
	slices.SortStableFunc(taken, func(g, h lodger) int { return cmp.Compare(g.lane, h.lane) })
	// The effect has the docket's hash, so that a restart need not work out the docket.
	hash := sha256.Sum256(record.NewDocket(b.standingsAfter(taken)).Body())
	return append(wire.AppendList(effect, taken, appendLodger), hash[:]...)
}

func appendLodger(b []byte, g lodger) []byte {
	return append(wire.AppendU16(append(wire.AppendU32(b, g.voter), g.lane), int(g.nth)), g.signed[:]...)
}

func readLodger(r *wire.Reader) lodger {
	g := lodger{voter: r.U32(), lane: uint8(r.U8()), nth: uint16(r.U16())}
	if rest := r.Take(len(signed{})); r.Err() == nil {
		g.signed = (*signed)(rest)
	}
	return g
}

// byLane yields each lane's part of some lodgers that are in the order of their lanes.
func byLane(lodgers []lodger) iter.Seq2[int, []lodger] {
	return func(yield func(int, []lodger) bool) {
		for first, end := 0, 0; first < len(lodgers); first = end {
			for end < len(lodgers) && lodgers[end].lane == lodgers[first].lane {
				end++
			}
			if !yield(int(lodgers[first].lane), lodgers[first:end]) {
				return
			}
		}
	}
}

// told returns the lodgers of whom a docket tells as it adds some to a pool, and the first one's position,
// which is record.Held below the floor. Those who bring the pool to its floor save all who were held.
func (b *Box) told(lane int, added []lodger) (_ []lodger, first int) {
	switch p := &b.pools[lane]; {
	case len(p.uncut)+len(added) < b.manifest.Mixing.Floor:
		return added, record.Held
	case p.isBelowFloor():
		return slices.Concat(p.uncut, added), p.saved
	default:
		return added, p.saved
	}
}

// standingsAfter returns what the docket of the next entry says, if that takes some lodgers.
func (b *Box) standingsAfter(taken []lodger) (standings []record.Standing) {
	for lane, added := range byLane(taken) {
		told, position := b.told(lane, added)
		for _, g := range told {
			standings = append(standings, record.NewStanding(b.lodgingLane(lane), g.member(b.roll), position))
			if position != record.Held {
				position++
			}
		}
	}
	return standings
}

func (b *Box) applyLodged(e replica.Entry, r *wire.Reader) Event {
	b.trustedLodgements = nil
	if r.Len() == 0 {
		return Event{Lodged: true}
	}
	var hash sig.Digest
	taken := wire.ReadList(r, MaxLodgements, readLodger)
	r.Fill(hash[:])
	event := Event{Lodged: true, Docket: b.addDocket(e, hash, taken)}
	for lane, added := range byLane(taken) {
		for i := range added {
			added[i].lodgedBy = event.Docket
		}
		b.addToPool(lane, added)
		event.Cut |= b.cut(lane)
	}
	return event
}

// addToPool holds some lodgers of the last docket, or saves them if the pool has its floor with them.
func (b *Box) addToPool(lane int, added []lodger) {
	p := &b.pools[lane]
	if p.standings == nil {
		p.standings = make([]uint32, len(b.spent))
	}
	told, first := b.told(lane, added)
	for _, g := range told {
		b.dockets.standings++
		p.standings[g.voter] = uint32(b.dockets.standings)
		if first == record.Held {
			b.held[g.voter] |= federation.Lane(lane)
			continue
		}
		p.saved++
		b.spent[g.voter] |= federation.Lane(lane)
		if len(told) > len(added) {
			b.release(g.voter, lane)
		}
	}
	p.uncut, p.isShort = append(p.uncut, added...), p.isShort && first == record.Held
}
