package ballotbox

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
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

// A lodged is an entry of LodgeEntry, less its false lodgements.
type lodged struct{ lodgements []Lodgement }

// questionLodged returns nil for an entry that does not parse.
func (b *Box) questionLodged(entry []byte, r *wire.Reader) (*lodged, []func()) {
	all := b.readLodgements(r)
	if r.Done() != nil {
		return nil, nil
	}
	if bytes.Equal(entry, b.trustedLodgements) {
		return &lodged{all}, nil
	}
	x := new(lodged)
	return x, []func(){func() {
		for i, isTrue := range b.CheckLodgements(all) {
			if isTrue {
				x.lodgements = append(x.lodgements, all[i])
			}
		}
	}}
}

// judgeLodged takes the first lodgement of each entitled voter in each open lane. The effect is
// there even if none is taken, since the leader waits for it.
func (b *Box) judgeLodged(x *lodged) []byte {
	if x == nil {
		return nil
	}
	var taken []Lodgement
	inEntry := map[int]federation.Lanes{}
	for _, g := range x.lodgements {
		voter, onRoll := b.roll.Index(g.Credential)
		if onRoll && b.EntitledIn(voter).Has(g.Lane) && !(b.Settled(voter) | inEntry[voter]).Has(g.Lane) {
			inEntry[voter] |= federation.Lane(g.Lane)
			taken = append(taken, g)
		}
	}
	return LodgeEntry(taken)
}

func (b *Box) applyLodged(r *wire.Reader) Event {
	b.trustedLodgements = nil
	var added [federation.MaxLanes]int
	for _, g := range b.readLodgements(r) {
		voter, _ := b.roll.Index(g.Credential)
		g.Deposit = slices.Clone(g.Deposit) // or it keeps its whole effect
		b.pools[g.Lane].uncut = append(b.pools[g.Lane].uncut, lodger{voter, g.Lodgement})
		b.held[voter] |= federation.Lane(g.Lane)
		added[g.Lane]++
	}
	event := Event{Lodged: true}
	var standings []record.Standing
	for lane := range b.pools {
		standings = b.appendStandings(standings, lane, added[lane])
		event.Cut |= b.cut(lane)
	}
	if len(standings) > 0 {
		event.Docket = record.NewDocket(standings)
		b.dockets, b.docketBodies[string(event.Docket.Body())] = append(b.dockets, event.Docket), true
	}
	return event
}

// appendStandings adds to the next docket the last few lodgements of a pool, and saves them if it has its
// floor. Those that bring it to the floor save all that were held, so that docket has these too.
func (b *Box) appendStandings(standings []record.Standing, lane, added int) []record.Standing {
	p := &b.pools[lane]
	hasFloor := len(p.uncut) >= b.manifest.Mixing.Floor
	if hasFloor && p.saved == 0 {
		added = len(p.uncut)
	}
	for _, g := range p.uncut[len(p.uncut)-added:] {
		position := record.Held
		if hasFloor {
			position = p.saved
			p.saved++
			b.spent[g.voter] |= federation.Lane(lane)
			b.release(g.voter, lane)
		}
		p.places[g.voter] = place{docket: len(b.dockets), index: len(standings)}
		standings = append(standings, record.NewStanding(b.lodgingLane(lane), g.Member(), position))
	}
	return standings
}

// A place says where the log's latest word on a lodgement is.
type place struct{ docket, index int }

// Docket returns the docket with the log's latest word on a voter's lodgement in a lane, and
// its index there. The docket is nil unless such a lodgement is held or saved.
func (b *Box) Docket(voter, lane int) (docket *record.Docket, index int) {
	at, stands := b.pools[lane].places[voter]
	if !stands {
		return nil, 0
	}
	return b.dockets[at.docket], at.index
}
