package results

import (
	"context"
	"maps"
	"slices"
	"strings"

	"referendum/federation"
)

// Officials names the offices, at, above or beneath a result's, that have replaced an official since the manifest was frozen.
type Officials struct {
	Offices []Replaced `json:"offices"`
	Words   string     `json:"words"`
}

// Replaced counts the officials whom one office has replaced.
type Replaced struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	Count int    `json:"count"`
}

// A boardSource is a [Source] that can say which officials have been replaced.
type boardSource interface {
	Boards(ctx context.Context, office int) (map[int]federation.LoggedBoard, error)
}

// fetchBoards keeps the last answer while the office is silent.
func fetchBoards(source Source) func(context.Context, key, map[int]federation.LoggedBoard) (map[int]federation.LoggedBoard, bool, error) {
	return func(ctx context.Context, k key, last map[int]federation.LoggedBoard) (_ map[int]federation.LoggedBoard, final bool, _ error) {
		offices, canSay := source.(boardSource)
		if !canSay || source.Manifest().Version < federation.LodgingVersion {
			return nil, true, nil
		}
		boards, err := offices.Boards(ctx, k.office)
		if err != nil {
			return last, false, err
		}
		return boards, false, nil
	}
}

// findOfficials asks the district, which goes by every board above and beneath it.
func (r *Reader) findOfficials(ctx context.Context, here key, result *Result) {
	boards, _ := r.boards.get(ctx, key{office: result.question().District}) // no count depends on them
	var replaced []Replaced
	for _, office := range slices.Sorted(maps.Keys(boards)) {
		if o := &r.m.Offices[office]; r.m.Covers(office, here.office) || r.m.Covers(here.office, office) {
			replaced = append(replaced, Replaced{o.ID, o.Name, len(boards[office].Successions)})
		}
	}
	if replaced != nil {
		result.Officials = &Officials{Offices: replaced}
	}
}

func (r *Result) officialsWords() string {
	var names []string
	for _, office := range r.Officials.Offices {
		names = append(names, office.Name)
	}
	return r.l.Say("officials.replaced", "offices", strings.Join(names, ", "))
}
