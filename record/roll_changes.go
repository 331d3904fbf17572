package record

import (
	"fmt"
	"strings"
)

// RollChanges count what orders have done to frozen rolls, apart from ending or replacing a right to vote.
type RollChanges struct {
	Reinstated uint64 `json:"reinstated"` // cancellations that were undone
	Newcomers  uint64 `json:"newcomers"`  // residents who were added, and had no letter of any office
	MovedIn    uint64 `json:"moved_in"`   // residents who were added on another office's departure
	MovedOut   uint64 `json:"moved_out"`
}

const (
	rollChangesKey = "amended"
	// maxRollChanges is above what all offices together can count, and keeps every sum with it from overflowing.
	maxRollChanges = 1 << 40
)

// Added is how many have had the right to vote beside the frozen electorate.
func (c RollChanges) Added() uint64 { return c.Newcomers + c.MovedIn }

// IsZero reports whether nothing was changed.
func (c RollChanges) IsZero() bool { return c == RollChanges{} }

// Plus adds two counts that are within their limit.
func (c RollChanges) Plus(d RollChanges) RollChanges {
	return RollChanges{c.Reinstated + d.Reinstated, c.Newcomers + d.Newcomers, c.MovedIn + d.MovedIn, c.MovedOut + d.MovedOut}
}

// rollChangeOf returns what an order adds, once it is carried out.
func rollChangeOf(o *Order) (c RollChanges) {
	switch {
	case o.Reinstate != nil:
		c.Reinstated++
	case o.Admit != nil && o.Admit.Departure == nil:
		c.Newcomers++
	case o.Admit != nil:
		c.MovedIn++
	case o.Cancel != nil && o.Cancel.Cause == Moved:
		c.MovedOut++
	}
	return c
}

func (c RollChanges) appendText(text []byte) []byte {
	return appendNumbers(append(text, rollChangesKey...), c.Reinstated, c.Newcomers, c.MovedIn, c.MovedOut)
}

// rollChanges reads what appendText wrote, if that comes next.
func (p *textParser) rollChanges() RollChanges {
	if !p.m.HasPools() || !p.has(rollChangesKey) {
		return RollChanges{}
	}
	c := RollChanges{p.key(rollChangesKey).number(), p.number(), p.number(), p.number()}
	if max(c.Reinstated, c.Newcomers, c.MovedIn, c.MovedOut) > maxRollChanges {
		p.fail("more changes than the rolls allow")
	}
	return c
}

// Amended counts what some orders have done in one referendum.
type Amended struct {
	Paper uint64 `json:"paper"` // residents who were registered for paper
	RollChanges
}

// IsZero reports whether nothing was done.
func (a Amended) IsZero() bool { return a == Amended{} }

// Plus adds two counts.
func (a Amended) Plus(b Amended) Amended {
	return Amended{a.Paper + b.Paper, a.RollChanges.Plus(b.RollChanges)}
}

// String lists the counts that are not zero.
func (a Amended) String() string {
	var parts []string
	words := []string{"registered for paper", "reinstated", "added as newcomers", "moved in", "moved away"}
	for i, n := range []uint64{a.Paper, a.Reinstated, a.Newcomers, a.MovedIn, a.MovedOut} {
		if n > 0 {
			parts = append(parts, fmt.Sprint(n, " ", words[i]))
		}
	}
	return strings.Join(parts, ", ")
}
