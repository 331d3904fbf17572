package results

import (
	"strings"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// Roll is what orders have done to the frozen rolls beneath an office, before its seal and since.
type Roll struct {
	record.RollChanges
	LatePaper uint64 `json:"paper_after_close"` // registered after the online close
	Unasked   uint64 `json:"offices_not_asked"` // whose orders since their seal are not known
	Words     string `json:"words"`             // empty if there is nothing to say
}

// Late is what one municipal office's orders have done in a referendum since its close.
type Late struct {
	record.Amended
	Known bool
	// Extension is the last order that kept only its paper polls open, also from before the close. It is zero if there is none.
	Extension record.Extension
}

// findRoll adds the changes to a sealed result, and to each area that its seal counts.
func (r *Reader) findRoll(result *Result, towns []int) {
	roll, late, unasked := &Roll{}, map[string]record.RollChanges{}, map[string]bool{}
	if !record.MayHaveLateOrders(r.m, result.referendum) {
		towns = nil
	}
	extensions := map[string]record.Extension{}
	for i, said := range r.notices.late(result.referendum, towns) {
		extensions[r.m.Offices[towns[i]].ID] = said.Extension
		roll.LatePaper += said.Paper
		if !said.Known {
			roll.Unasked++
		}
		for office := towns[i]; office >= 0; office = r.m.Offices[office].Parent {
			id := r.m.Offices[office].ID
			late[id], unasked[id] = late[id].Plus(said.RollChanges), unasked[id] || !said.Known
		}
	}
	roll.RollChanges, result.Roll = result.Seal.Roll.Plus(late[result.Office.ID]), roll
	for _, a := range append(pointers(result.Beneath), &result.Office) {
		a.notePaperHours(extensions[a.ID])
		if a.municipal && unasked[a.ID] && r.m.Version >= federation.LineageVersion { // which can extend the paper polls alone
			a.ExtensionsUnknown = true
		}
		if sum, counted := late[a.ID]; a.Count != nil && (counted || towns == nil) && !unasked[a.ID] {
			a.Roll = new(a.Count.roll.Plus(sum))
		}
	}
}

// late returns what is known of some offices, once [noticeBoard.of] has asked them.
func (b *noticeBoard) late(referendum int, towns []int) []Late {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := make([]Late, len(towns))
	for i, town := range towns {
		all[i] = b.towns[town].notices[referendum].Late
	}
	return all
}

// archivedLate checks who has signed the late orders and their record, and leaves the rest to an audit.
func archivedLate(r api.Reader, referendum int) Late {
	shown, err := r.LateOrders(referendum)
	if err != nil || !shown.HasMajority() {
		return Late{}
	}
	extension, err := sealedPaperExtension(r, referendum)
	if err != nil {
		return Late{}
	}
	var tally record.Tally
	for _, late := range shown.Orders {
		if order, err := record.OpenOrder(r.Manifest, late.Text); err == nil {
			tally.CountOrder(order)
			tally.Paper += uint64(late.Cards)
			if order.Extend != nil {
				extension = *order.Extend
			}
		}
	}
	return Late{Amended: record.Amended{Paper: tally.Paper, RollChanges: tally.Roll}, Known: true, Extension: extension}
}

// onPaper returns how many residents are known to be registered for paper, by the seal of the result's office and since.
func (r *Result) onPaper() *uint64 {
	if sealed := r.Office.Count.Paper; sealed == nil || r.Roll == nil {
		return sealed
	}
	return new(*r.Office.Count.Paper + r.Roll.LatePaper)
}

func (r *Result) rollWords() string {
	var sentences []string
	if c := r.Roll.RollChanges; !c.IsZero() {
		sentences = append(sentences, r.l.Say("roll.changes", "newcomers", c.Newcomers, "in", c.MovedIn, "out", c.MovedOut, "reinstated", c.Reinstated))
	}
	if r.Roll.LatePaper > 0 {
		sentences = append(sentences, r.l.Say("roll.latePaper", "count", r.Roll.LatePaper))
	}
	if r.Roll.Unasked > 0 {
		sentences = append(sentences, r.l.Say("roll.unasked", "count", r.Roll.Unasked))
	}
	return strings.Join(sentences, " ")
}
