package setup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"referendum/federation"
)

// smallRolls is what a plan says about rolls that may never reach the floor.
type smallRolls struct {
	CountWith map[string]string `toml:"count_with"` // from a place to the office that counts it
	// Accept lets small offices keep their own counts and local referenda. It is empty by default,
	// because such an office loses every vote if fewer than the floor come. Name one where a
	// separate count is required. See journal/manifest.md.
	Accept []string `toml:"accept"`
	// OnlinePercent is the share of a roll that is expected to vote online.
	OnlinePercent *float64 `toml:"online_percent"`

	lenient bool // the plan is from before that setting, so only the smallest rolls are refused
}

// share turns each office that is counted with a neighbour into a place of that
// neighbour, whose roll becomes the union of theirs.
func (s smallRolls) share(offices []federation.DraftOffice, referenda []plannedReferendum, rolls []*federation.Roll) ([]federation.DraftOffice, error) {
	entries := make(map[string]*federation.DraftOffice, len(offices))
	for i := range offices {
		if id := offices[i].ID; entries[id] != nil {
			return nil, fmt.Errorf("the office %s has two entries", id)
		}
		entries[offices[i].ID] = &offices[i]
	}
	boxes := make(map[string][]federation.DraftOffice) // by host, which comes first
	for _, id := range slices.Sorted(maps.Keys(s.CountWith)) {
		hostID := s.CountWith[id]
		if err := s.checkPair(referenda, entries[id], entries[hostID]); err != nil {
			return nil, fmt.Errorf("%s cannot be counted with %s: %w", id, hostID, err)
		}
		if boxes[hostID] == nil {
			boxes[hostID] = append(boxes[hostID], *entries[hostID])
		}
		boxes[hostID] = append(boxes[hostID], *entries[id])
	}
	for _, id := range slices.Sorted(maps.Keys(boxes)) {
		if err := joinBox(entries[id], boxes[id], rolls); err != nil {
			return nil, err
		}
	}
	offices = slices.DeleteFunc(offices, func(o federation.DraftOffice) bool { return s.CountWith[o.ID] != "" })
	for _, o := range offices {
		if len(o.Replicas) == 0 {
			return nil, fmt.Errorf("%s has no replicas, so the plan must count it with a neighbour: under [small_rolls], count_with.%s = \"ID\"", o.ID, o.ID)
		}
	}
	return offices, nil
}

// checkPair makes sure that sharing a box changes neither who may vote on a
// question nor how it is decided.
func (s smallRolls) checkPair(referenda []plannedReferendum, place, host *federation.DraftOffice) error {
	switch {
	case place == nil || host == nil:
		return errors.New("both must have sent an entry, under just these ids")
	case !hasRoll(*place) || !hasRoll(*host):
		return errors.New("both must have a roll")
	case s.CountWith[host.ID] != "":
		return fmt.Errorf("%s is itself counted with %s", host.ID, s.CountWith[host.ID])
	case place.Parent != host.Parent:
		return errors.New("they must be under the same office")
	}
	for _, ref := range referenda {
		switch {
		case ref.District == place.ID || ref.District == host.ID:
			return fmt.Errorf("only %s votes on %s, and all who share a box must vote on the same questions", ref.District, ref.ID)
		case ref.isArea(place) || ref.isArea(host):
			return fmt.Errorf("the double majority of %s needs a result from each of them", ref.ID)
		}
	}
	return nil
}

func joinBox(host *federation.DraftOffice, entries []federation.DraftOffice, rolls []*federation.Roll) error {
	var parts []*federation.Roll
	for i, sent := range entries {
		roll, err := rollOf(sent, rolls)
		if err != nil {
			return err
		}
		parts, host.JoinedRoots = append(parts, roll), append(host.JoinedRoots, roll.Root())
		if i > 0 {
			host.Places = append(host.Places, federation.Place{ID: sent.ID, Name: sent.Name, Voters: sent.RollSize})
		}
	}
	joined, err := federation.JoinRolls(parts...)
	if err != nil {
		return fmt.Errorf("joining the rolls that %s counts: %w", host.ID, err)
	}
	for _, place := range entries[1:] {
		host.Register ^= place.Register
	}
	host.RollSize, host.Reserve, host.Paper, host.RollRoot = joined.Electorate(), joined.Reserve(), joined.Paper(), joined.Root()
	return nil
}

// rollOf picks the roll that an entry describes.
func rollOf(sent federation.DraftOffice, rolls []*federation.Roll) (*federation.Roll, error) {
	for _, roll := range rolls {
		if roll.Root() == sent.RollRoot && roll.Electorate() == sent.RollSize {
			return roll, nil
		}
	}
	return nil, fmt.Errorf("%s shares a ballot box, so its roll is needed: give --roll for each roll in that box", sent.ID)
}

// sharers lists all whose votes go into an office's box, itself first, each with
// its own voters. An office without a box has none.
func sharers(o *federation.Office) []federation.Place {
	if !o.Municipal() {
		return nil
	}
	own := federation.Place{ID: o.ID, Name: o.Name, Voters: int(o.Electorate)}
	for _, place := range o.Places {
		own.Voters -= place.Voters
	}
	return append([]federation.Place{own}, o.Places...)
}
