package federation_test

import (
	"slices"
	"testing"

	"referendum/federation/federationtest"
)

// A keeper that was never told of a replacement would stamp a late return that is handed to the office above the town.
func TestABoardsAudienceHasTheKeepersOfTheOfficesAboveIt(t *testing.T) {
	t.Parallel()
	m := federationtest.New(federationtest.Flat(slices.Repeat([]int{3}, 16)...)).Manifest
	for town := range 16 {
		for _, keeper := range m.Offices[m.Top].Keepers {
			if !slices.Contains(m.FirstBoard(town).Audience(), keeper) {
				t.Errorf("%s is not told of the replacements of %s", m.Offices[keeper].ID, m.Offices[town].ID)
			}
		}
	}
}
