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
	// Accept lets small offices keep their own counts, and put questions to few of their voters. It is empty by default,
	// because such a question loses every vote there if fewer than the floor come. Name one where a
	// separate count is required. See journal/manifest.md.
	Accept []string `toml:"accept"`
	// OnlinePercent is the share of a roll that is expected to vote online.
	OnlinePercent *float64 `toml:"online_percent"`

	lenient bool // the plan is from before that setting, so only the smallest rolls are refused
}

// share turns each office that is counted with a neighbour into a place of that
// neighbour, whose roll becomes the union of theirs.
func (s smallRolls) share(offices []federation.DraftOffice, referenda []plannedReferendum, rolls handedRolls) ([]federation.DraftOffice, error) {
	entries := make(map[string]*federation.DraftOffice, len(offices))
	for i := range offices {
		if id := offices[i].ID; entries[id] != nil {
			return nil, fmt.Errorf("the office %s has two entries", id)
		}
		entries[offices[i].ID] = &offices[i]
	}
	boxes := make(map[string][]federation.DraftOffice) // the places, by host
	for _, id := range slices.Sorted(maps.Keys(s.CountWith)) {
		hostID := s.CountWith[id]
		if err := s.checkPair(referenda, entries[id], entries[hostID]); err != nil {
			return nil, fmt.Errorf("%s cannot be counted with %s: %w", id, hostID, err)
		}
		boxes[hostID] = append(boxes[hostID], *entries[id])
	}
	for _, id := range slices.Sorted(maps.Keys(boxes)) {
		addPlaces(entries[id], boxes[id])
		for _, sharer := range sharerIDs(entries[id]) {
			if rolls[sharer].file == "" {
				return nil, rollNeeded(sharer)
			}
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

// checkPair makes sure that sharing a box does not change how any question is decided.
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
		if ref.isArea(place) || ref.isArea(host) {
			return fmt.Errorf("the double majority of %s needs a result from each of them", ref.ID)
		}
	}
	return nil
}

// addPlaces gives a host the places that it counts. Its roll's root is left for joinRolls.
func addPlaces(host *federation.DraftOffice, places []federation.DraftOffice) {
	host.JoinedRoots = append(host.JoinedRoots, host.RollRoot)
	for _, sent := range places {
		host.Places = append(host.Places, federation.Place{ID: sent.ID, Name: sent.Name, Voters: sent.RollSize, Number: sent.Number})
		host.JoinedRoots, host.Register = append(host.JoinedRoots, sent.RollRoot), host.Register^sent.Register
		host.RollSize, host.Reserve, host.Paper = host.RollSize+sent.RollSize, host.Reserve+sent.Reserve, host.Paper+sent.Paper
	}
}

// sharerIDs lists an office, and then the places that it counts.
func sharerIDs(o *federation.DraftOffice) []string {
	ids := []string{o.ID}
	for _, place := range o.Places {
		ids = append(ids, place.ID)
	}
	return ids
}

func rollNeeded(id string) error {
	return fmt.Errorf("%s shares a ballot box, so its roll is needed: give --roll for each roll in that box", id)
}
