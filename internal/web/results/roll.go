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
	// LatePaper counts those who were registered for paper after the online close. It is nil
	// for an archive, where only an audit can tell which cards were taken.
	LatePaper *uint64 `json:"paper_after_close"`
	Unasked   uint64  `json:"offices_not_asked"` // whose orders since their seal are not known
	Words     string  `json:"words"`             // empty if there is nothing to say
}

// Late is what one municipal office's orders have done in a referendum since its close.
type Late struct {
	record.Amended
	Known, PaperKnown bool
}

func takesLateOrders(q *federation.Referendum) bool { return q.PaperCloses.After(q.Closes) }

// findRoll adds the changes to a sealed result, and to each area that its seal counts.
func (r *Reader) findRoll(result *Result, towns []int) {
	paper := new(uint64)
	roll, late, unasked := &Roll{LatePaper: paper}, map[string]record.RollChanges{}, map[string]bool{}
	if !takesLateOrders(result.question()) {
		towns = nil
	}
	for i, said := range r.notices.late(result.referendum, towns) {
		*paper += said.Paper
		if !said.Known {
			roll.Unasked++
		} else if !said.PaperKnown {
			roll.LatePaper = nil
		}
		for office := towns[i]; office >= 0; office = r.m.Offices[office].Parent {
			id := r.m.Offices[office].ID
			late[id], unasked[id] = late[id].Plus(said.RollChanges), unasked[id] || !said.Known
		}
	}
	roll.RollChanges, result.Roll = result.Seal.Roll.Plus(late[result.Office.ID]), roll
	for _, a := range append(pointers(result.Beneath), &result.Office) {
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

// archivedLate checks that officials have signed the late orders, and leaves the rest to an audit.
func archivedLate(r api.Reader, referendum int) Late {
	texts, err := r.LateOrders(referendum)
	var tally record.Tally
	for _, text := range texts {
		if order, err := record.OpenOrder(r.Manifest, text); err == nil {
			tally.CountOrder(order)
		}
	}
	return Late{Amended: record.Amended{RollChanges: tally.Roll}, Known: err == nil}
}

func (r *Result) rollWords() string {
	var sentences []string
	if c := r.Roll.RollChanges; !c.IsZero() {
		sentences = append(sentences, r.l.Say("roll.changes", "newcomers", c.Newcomers, "in", c.MovedIn, "out", c.MovedOut, "reinstated", c.Reinstated))
	}
	if positive(r.Roll.LatePaper) {
		sentences = append(sentences, r.l.Say("roll.latePaper", "count", r.Roll.LatePaper))
	}
	if r.Roll.Unasked > 0 {
		sentences = append(sentences, r.l.Say("roll.unasked", "count", r.Roll.Unasked))
	}
	return strings.Join(sentences, " ")
}
