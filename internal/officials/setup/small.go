package setup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"referendum/federation"
)

// lowTurnoutPercent is the turnout at which a roll must still reach the floor.
const lowTurnoutPercent = 20

// smallRolls is what a plan says about rolls that may never fill a batch.
type smallRolls struct {
	CountWith map[string]string `toml:"count_with"` // from a place to the office that counts it
	// Accept lets small offices keep their own counts and local referenda. It is empty by default,
	// because such an office loses every vote if fewer than the floor come. Name one where a
	// separate count is required. See journal/manifest.md.
	Accept []string `toml:"accept"`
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
	host.RollSize, host.Reserve, host.RollRoot = joined.Electorate(), joined.Reserve(), joined.Root()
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

// check refuses every roll that is too small, unless the plan accepts it.
func (s smallRolls) check(m *federation.Manifest) error {
	accepted := make(map[int]bool)
	for _, id := range s.Accept {
		office, found := m.OfficeIndex(id)
		if !found || !m.Offices[office].Municipal() {
			return fmt.Errorf("the plan accepts the small roll of %q, but that is no office with a ballot box of its own", id)
		}
		accepted[office] = true
	}
	var faults []error
	var small []string
	for i := range m.Offices {
		if o := &m.Offices[i]; o.Municipal() && len(o.Referenda) > 0 && !accepted[i] {
			if risk := RollRisk(o.ID, int(o.Electorate), m.Mixing.Floor); risk != "" {
				faults, small = append(faults, errors.New(risk)), append(small, o.ID)
			}
		}
	}
	if len(small) == 0 {
		return nil
	}
	return errors.Join(append(faults, fmt.Errorf("under [small_rolls] in the plan, count each with a neighbour, as in count_with.%s = \"ID\", "+
		"or accept that its votes may be lost: accept = [%s]", small[0], quoted(small)))...)
}

// RollRisk says why a roll may never fill a batch. It is empty for a roll that
// reaches the floor at a low turnout.
func RollRisk(office string, voters, floor int) string {
	switch {
	case voters < floor:
		return fmt.Sprintf("%s has %d voters, but no batch runs with fewer than %d: NONE OF THEM CAN VOTE in a ballot box of their own", office, voters, floor)
	case voters*lowTurnoutPercent < floor*100:
		return fmt.Sprintf("%s has %d voters, and none can vote unless %d of them come, which takes a turnout of over %d%%",
			office, voters, floor, lowTurnoutPercent)
	}
	return ""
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
