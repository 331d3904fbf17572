package monitor

import (
	"fmt"
	"strings"

	"referendum/internal/base/figure"
	"referendum/record"
)

// Returns is how far the paper ballots of one referendum have come, in a part of the federation.
type Returns struct {
	Towns       uint64   `json:"towns"`
	Returned    uint64   `json:"returned"`    // as the top of that part has them
	Awaited     []string `json:"awaited"`     // the municipal offices that owe a return
	Undelivered []string `json:"undelivered"` // the offices with one that is not known to have reached the district
	Certified   bool     `json:"certified"`
}

// returns is nil while there is nothing to say of paper, or the top of the part is silent.
func (s *Snapshot) returns(referendum, office int) *Returns {
	m, q := s.Manifest, &s.Manifest.Referenda[referendum]
	top := s.offices[office].Says(q.ID)
	if top == nil || s.At.Before(q.PaperCloses) {
		return nil
	}
	r := &Returns{Awaited: []string{}, Undelivered: []string{}}
	if top.Returns != nil {
		r.Returned, r.Certified = uint64(max(top.Returns.Towns, 0)), top.Returns.Certified
	}
	for _, o := range s.under(office) {
		said, returned := o.Says(q.ID), 0
		if said == nil {
			continue
		}
		if said.Returns != nil {
			if returned = said.Returns.Towns; said.Returns.Undelivered > 0 {
				r.Undelivered = append(r.Undelivered, o.ID)
			}
		}
		owes := said.OnPaper != nil && (*said.OnPaper > 0 || record.HasPaperPolls(m, referendum))
		if owes && returned < len(record.TownsUnder(m, o.Index, referendum)) {
			r.Awaited = append(r.Awaited, o.ID)
		}
	}
	if top.Returns == nil && len(r.Awaited)+len(r.Undelivered) == 0 {
		return nil
	}
	if r.Towns = uint64(len(record.TownsUnder(m, office, referendum))); r.Returned == r.Towns {
		r.Awaited = []string{} // their returns have passed them by
	}
	return r
}

func (r *Returns) lines(id string) []figure.Sentence {
	if r == nil {
		return nil
	}
	lines := []figure.Sentence{figure.Say("Towns whose paper ballots in %s are counted: %s of %s", id, figure.Count(r.Returned), figure.Count(r.Towns))}
	if len(r.Awaited) > 0 {
		lines = append(lines, figure.Say("These have yet to run “referendum return”: %s", firstIDs(r.Awaited)))
	}
	if len(r.Undelivered) > 0 {
		lines = append(lines, figure.Say("These are still sending returns to the district: %s", firstIDs(r.Undelivered)))
	}
	if r.Certified {
		lines = append(lines, figure.Say("The result of %s is certified", id))
	}
	return lines
}

func firstIDs(ids []string) string {
	list := figure.FirstOf(ids)
	if list.More > 0 {
		return fmt.Sprintf("%s, and %d more", strings.Join(list.Items, ", "), list.More)
	}
	return strings.Join(ids, ", ")
}
