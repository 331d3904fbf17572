package results

import (
	"context"
	"maps"
	"slices"
	"strings"

	"referendum/record"
)

// KeptOut is what the voters beneath an office have said since its seal: that they began in time, and were kept out.
type KeptOut struct {
	record.KeptOutSum
	// Final says that every office has been asked since it took its last notice.
	Final bool   `json:"final"`
	Words string `json:"words"`
	// Asking says that some offices are being asked for the first time.
	Asking bool `json:"-"`
}

// findKeptOut adds the notices to a sealed result, and to each area that its seal counts.
func (r *Reader) findKeptOut(ctx context.Context, result *Result) {
	towns := result.Seal.Towns(r.m)
	said := r.notices.of(ctx, result.referendum, towns)
	sum := result.canvass.SumKeptOut(r.m, result.Seal.Seal, said.counts, said.marked...)
	result.KeptOut, result.notices = &KeptOut{KeptOutSum: sum, Final: len(said.final) == len(towns), Asking: said.asking}, said
	r.findRoll(result, towns)
	sums, unasked := map[string]uint64{}, map[string]bool{}
	for _, town := range towns {
		n, known := said.counts[town]
		for office := town; office >= 0; office = r.m.Offices[office].Parent {
			id := r.m.Offices[office].ID
			sums[id], unasked[id] = sums[id]+n, unasked[id] || !known
		}
	}
	for _, a := range append(pointers(result.Beneath), &result.Office) {
		if sum, counted := sums[a.ID]; counted && !unasked[a.ID] {
			a.KeptOut = &sum
		}
	}
}

func (r *Result) withNotices() record.Decision {
	return r.canvass.DecideWithNotices(r.m, r.Seal.Seal, r.notices.counts, r.notices.marked...)
}

// mayYetChange reports whether the voters who can still leave a notice are enough, with all others who are left out.
// At a town that was interrupted, that is every non-voter for good, since those voters leave no notice.
func (r *Result) mayYetChange() bool {
	final := maps.Clone(r.notices.final)
	for _, town := range r.Seal.InterruptedTowns(r.m) {
		delete(final, town)
	}
	return r.canvass.DecideWithNotices(r.m, r.Seal.Seal, final, r.notices.marked...).CouldChange
}

// keptOutWords never says that nobody was kept out, since a voter who gave up has left no notice.
func (r *Result) keptOutWords() string {
	k, what := r.KeptOut, r.l.Say(either(r.Office.ID == r.Referendum.District, "caveat.outcome", "caveat.majority"))
	var sentences []string
	switch {
	case k.Notices > 0 && !k.CouldChange && r.Seal.CutShort > r.Seal.Weighed: // see caveat
		sentences = []string{r.l.Say("keptOut.some", "count", k.Notices)}
	case k.Notices > 0:
		sentences = []string{r.l.Say("keptOut.some", "count", k.Notices), r.l.Say(either(k.CouldChange, "keptOut.could", "keptOut.couldNot"), "what", what)}
	case k.Unasked == 0:
		sentences = []string{r.l.Say(either(len(r.Seal.Gaps) == 0, "keptOut.none", "keptOut.noneCounted"))}
	}
	if len(r.Seal.Gaps) > 0 {
		sentences = append(sentences, r.l.Say("keptOut.failed"))
	}
	if k.Unasked > 0 {
		sentences = append(sentences, r.l.Say("keptOut.unasked", "count", k.Unasked))
	} else if !k.Final {
		sentences = append(sentences, r.l.Say("keptOut.open"))
	}
	return strings.Join(slices.Concat(sentences, []string{r.l.Say("keptOut.silent")}), " ")
}
