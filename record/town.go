package record

import (
	"slices"

	"referendum/federation"
)

// A Town is one municipality of a manifest, which counts its own paper ballots.
type Town struct {
	Office int
	Place  int // 0 for the office's own, and from 1 on the places that share its box
}

// FindTown finds a municipal office or a place by its id, whatever its case and punctuation.
func FindTown(m *federation.Manifest, id string) (Town, bool) {
	office, found := m.OfficeOfPlace(id)
	if !found || !m.Offices[office].Municipal() {
		return Town{}, false
	}
	for i, place := range m.Offices[office].Places {
		if federation.FoldID(place.ID) == federation.FoldID(id) {
			return Town{office, i + 1}, true
		}
	}
	return Town{Office: office}, true
}

// ID returns the town's id.
func (t Town) ID(m *federation.Manifest) string {
	if t.Place == 0 {
		return m.Offices[t.Office].ID
	}
	return m.Offices[t.Office].Places[t.Place-1].ID
}

// Name returns the town's name, without those of the others in its box.
func (t Town) Name(m *federation.Manifest) string {
	if t.Place == 0 {
		return m.Offices[t.Office].Name
	}
	return m.Offices[t.Office].Places[t.Place-1].Name
}

// Electorate returns the town's residents who have a vote in a referendum.
func (t Town) Electorate(m *federation.Manifest, referendum int) uint64 {
	return m.PlaceElectorate(t.Office, t.Place, referendum)
}

// Compare orders towns as the manifest does.
func (t Town) Compare(u Town) int {
	if t.Office != u.Office {
		return t.Office - u.Office
	}
	return t.Place - u.Place
}

// mayVote reports whether the town has voters in a referendum, or spares that can give it some.
func (t Town) mayVote(m *federation.Manifest, referendum int) bool {
	return t.Electorate(m, referendum) > 0 || m.PlaceReserve(t.Office, t.Place, referendum) > 0
}

// TownsUnder returns the towns at or beneath an office that had voters in one of its referenda at the freeze.
func TownsUnder(m *federation.Manifest, office, referendum int) []Town {
	return NewBook(m, office, referendum).Towns(office)
}

// Towns is [TownsUnder] with the other towns that have made a return.
func (b *Book) Towns(office int) []Town {
	return slices.DeleteFunc(PossibleTowns(b.m, office, b.Referendum), func(t Town) bool { return t.Electorate(b.m, b.Referendum) == 0 && b.Revision(t) == 0 })
}

// PossibleTowns is [TownsUnder] with the towns whose only voters can have come since.
func PossibleTowns(m *federation.Manifest, office, referendum int) (towns []Town) {
	o := &m.Offices[office]
	for _, child := range o.Children {
		towns = append(towns, PossibleTowns(m, child, referendum)...)
	}
	if !o.Municipal() {
		return towns
	}
	for place := range 1 + len(o.Places) {
		if town := (Town{office, place}); town.mayVote(m, referendum) {
			towns = append(towns, town)
		}
	}
	return towns
}

// Area returns the smallest office around a town whose own count the rule needs: one of its areas, or else the district.
func (t Town) Area(m *federation.Manifest, referendum int) int {
	q, office := &m.Referenda[referendum], t.Office
	for office != q.District && !q.Rule.IsArea(office) {
		office = m.Offices[office].Parent
	}
	return office
}

// SplitAtStart divides [federation.Manifest.PaperAtStart] among the towns of a shared box. It is nil unless the roll knows them.
func SplitAtStart(m *federation.Manifest, office, referendum int, roll *federation.Roll) *federation.Split {
	if !roll.KnowsTowns() {
		return nil
	}
	o := &m.Offices[office]
	paper := federation.NewSplit(o)
	for place := range roll.Electorate() {
		if roll.OnPaper(place) && o.LanesAt(place)&o.LanesOf(referendum) != 0 {
			paper.Add(roll, place)
		}
	}
	return paper
}

func (t Town) checkVotes(m *federation.Manifest, referendum int) error {
	if err := checkHolds(m, t.Office, referendum); err != nil {
		return err
	}
	if o := &m.Offices[t.Office]; !o.Municipal() || t.Place < 0 || t.Place > len(o.Places) {
		return malformed("%s has no town number %d", o.ID, t.Place)
	}
	if !t.mayVote(m, referendum) {
		return malformed("nobody in %s has a vote in %s", t.ID(m), m.Referenda[referendum].ID)
	}
	return nil
}

func (p *textParser) town() Town {
	town, found := FindTown(p.m, p.word())
	if !found {
		p.fail("unknown town")
	}
	return town
}
