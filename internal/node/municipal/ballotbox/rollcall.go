package ballotbox

import (
	"math/bits"
	"slices"
	"time"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/wire"
)

// A RollCall is what a leader knows of the voters at a close, and the next must know too.
type RollCall struct {
	// HeardTo is the last call by which the office has heard everyone who began, or zero.
	HeardTo time.Time
	// Silent is since when no other office has been heard, or zero. HeardTo stands only if that was their fault.
	Silent time.Time
	// Blackout says that the way from the voters has been down, and that they may not all be back.
	Blackout bool
	// Awaited is how many voters must come back to a new leader to show that the way is up.
	Awaited int
	// Farthest is the longest round trip that a voter has had.
	Farthest time.Duration
	// Claims add to those of earlier entries.
	Claims []Claim
}

// A Claim is the request of a voter who asked in time for some lanes, and had no token in them.
type Claim struct {
	Lanes   federation.Lanes
	Request federation.Request
}

// Entry returns the entry that notes c. It holds at most MaxRequests claims.
func (c *RollCall) Entry() []byte {
	b := head(kindRollCall, shuffle.RunID{}, len(c.Claims)*(4+federation.RequestSize))
	b = wire.AppendU32(wire.AppendBool(appendMoment(appendMoment(b, c.HeardTo), c.Silent), c.Blackout), c.Awaited)
	return wire.AppendList(wire.AppendDuration(b, c.Farthest), c.Claims, func(b []byte, c Claim) []byte { return c.Request.Append(wire.AppendU32(b, int(c.Lanes))) })
}

func appendMoment(b []byte, t time.Time) []byte {
	return wire.AppendU64(b, uint64(max(t.UnixMilli(), 0)))
}

func readMoment(r *wire.Reader) (t time.Time) {
	if at := int64(r.U64()); at > 0 {
		t = time.UnixMilli(at)
	}
	return t
}

func readRollCall(r *wire.Reader) (c RollCall) {
	c.HeardTo, c.Silent, c.Blackout, c.Awaited, c.Farthest = readMoment(r), readMoment(r), r.Bool(), r.U32(), r.Duration()
	c.Claims = wire.ReadList(r, MaxRequests, func(r *wire.Reader) Claim { return Claim{federation.Lanes(r.U32()), federation.ReadRequest(r)} })
	return c
}

// judgeRollCall takes the leader's word, since a close checks each request that it lists. The entry is its own effect.
func judgeRollCall(entry []byte) []byte {
	_, _, r := split(entry)
	if readRollCall(r); r.Done() != nil {
		return nil
	}
	return entry
}

func (b *Box) applyRollCall(r *wire.Reader) Event {
	c := readRollCall(r)
	before := len(b.rollCall.Claims)
	c.Claims = append(b.rollCall.Claims, c.Claims...)
	if b.rollCall = c; bits.Len(uint(len(c.Claims))) > bits.Len(uint(before)) { // each time that they have doubled
		b.settleClaims()
	}
	return Event{}
}

// settleClaims forgets those that tokens, lodgements and closes have dealt with.
func (b *Box) settleClaims() {
	b.rollCall.Claims = slices.DeleteFunc(b.rollCall.Claims, func(c Claim) bool {
		voter, onRoll := b.roll.Index(c.Request.Credential)
		return !onRoll || c.Lanes&^b.Settled(voter) == 0
	})
}

// RollCall returns the last that the log has, with all claims that are still due, and some that are not. They hold until the next entry.
func (b *Box) RollCall() RollCall { return b.rollCall }
