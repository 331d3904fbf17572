package results

import (
	"context"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

// notCounted stands for a group's outcome while the total of one of its questions cannot be had.
const notCounted record.Adoption = "not_counted"

// A Group is the one outcome of an initiative, its counter-proposal and the tie-break, at their district.
type Group struct {
	ID        string   `json:"id"`
	Role      string   `json:"role"`      // of this referendum
	Referenda []string `json:"referenda"` // in that order
	record.GroupDecision
	Certified bool   `json:"certified"`
	Binding   bool   `json:"binding"`
	Headline  string `json:"headline"`

	provisional bool // one of its questions is
}

// findGroup reads the three questions, if the result is a district's count of one that is in a group.
func (r *Reader) findGroup(ctx context.Context, result *Result) {
	group, role, grouped := r.m.GroupOf(result.referendum)
	if !grouped || result.Seal == nil || result.Seal.Office != result.question().District {
		return
	}
	g, counted := &Group{ID: group.ID, Role: role.String(), Certified: true, Binding: true}, true
	var decisions [federation.Roles]record.Decision
	unread := false
	for role, referendum := range group.Referenda() {
		other := result
		if g.Referenda = append(g.Referenda, r.m.Referenda[referendum].ID); referendum != result.referendum {
			other = r.readTotal(ctx, key{referendum, result.Seal.Office})
		}
		if counted = counted && other.Seal != nil; counted {
			decisions[role], unread = other.withNotices(), unread || other.outcomeUnread()
		}
		g.Certified, g.Binding = g.Certified && other.Certified(), g.Binding && other.final()
		g.provisional = g.provisional || other.Provisional() || other.AwaitsCertificate()
	}
	switch {
	case !counted:
		g.Adopted = notCounted
	case unread:
		g.Adopted, g.CouldChange = returnsUnread, true
	default:
		g.GroupDecision = record.DecideGroup(decisions)
	}
	g.Binding = g.Binding && g.stated()
	result.Group, result.Awaited = g, (g.provisional || !g.settled()) && g.Adopted != record.WasWithdrawn
}

// besideTexts applies [record.Canvass.Given] to the ledger of a tie-break. With an error, its certificate may or may not have lapsed.
func (r *Reader) besideTexts(ctx context.Context, tieBreak key, l ledger) (*ledger, error) {
	group, _, _ := r.m.GroupOf(tieBreak.referendum)
	var texts [federation.TieBreak]record.Decision
	var unread error
	for role := range texts {
		if text := r.readTotal(ctx, key{group.Referenda()[role], tieBreak.office}); text.Seal == nil || text.outcomeUnread() {
			texts[role].PaperCouldChange, unread = true, api.ErrUnreachable
		} else {
			texts[role] = text.canvass.Decide(r.m, text.Seal.Seal)
		}
	}
	if l.Canvass = l.Given(texts[federation.Initiative], texts[federation.CounterProposal]); l.Certified {
		return &l, nil
	}
	return &l, unread
}

// readTotal returns a result with no more than its decision needs.
func (r *Reader) readTotal(ctx context.Context, district key) *Result {
	result := newResult(r.m, district.referendum)
	if result.Seal, _ = r.seals.get(ctx, district); result.Seal != nil { // that question's own result says why there is none
		result.Seal = r.withDropped(ctx, result.Seal)
		r.findPaper(ctx, district, result)
		if r.m.TakesVoters() {
			r.findLateWithdrawals(ctx, district, result)
			result.notices = r.notices.of(ctx, district.referendum, result.Seal.Towns(r.m))
		}
	}
	return result
}

func (g *Group) stated() bool { return g.settled() && g.Adopted != record.IsUndecided }

// settled reports whether all that can be counted gives the group an outcome, or leaves it undecided.
func (g *Group) settled() bool {
	return g.Adopted != notCounted && g.Adopted != returnsUnread && g.Adopted != record.AwaitsPaper && g.Adopted != record.WasWithdrawn
}

func (r *Result) groupHeadline() string {
	words := r.l.Say("group." + string(r.Group.Adopted))
	switch {
	case r.Group.settled() && r.Group.provisional:
		return r.l.Say("outcome.provisional", "outcome", words)
	case r.Group.settled() && r.Group.Certified:
		return r.l.Say("outcome.certified", "outcome", words)
	}
	return words
}

// GroupWords says how the outcome of the result's Group came about.
func (r *Result) GroupWords() string {
	words := r.l.Say("role." + r.Group.Role)
	if r.Group.ByTieBreak {
		words += " " + r.l.Say("group.byTieBreak")
	}
	if r.Group.CouldChange && r.Group.stated() {
		words += " " + r.l.Say("group.couldChange")
	}
	return words
}

// headline says what a ground means where the result's office stands.
func (r *Result) headline(d record.Decision, ground string) string {
	if r.question().Rule.IsPlurality() {
		if words, own := r.pluralityHeadline(d, ground); own {
			return words
		}
	}
	preferred := ground == record.Carried.String() || ground == record.Outvoted.String()
	switch stated, _ := d.Stated(); {
	case ground == record.Carried.String() && r.lostTieBreak():
		return r.l.Say("outcome.notAdopted")
	case !r.m.IsTieBreak(r.referendum) || stated == nil || ground == returnsUnread || ground == countedTogether:
		return r.l.Say(either(d.Binding, "ground.", "local.") + ground) // below the district, only a simple majority is reported
	case preferred:
		return r.l.Say(either(d.Binding, "prefer.", "prefer.local.") + ground)
	}
	return r.l.Say("prefer.neither")
}

// lostTieBreak reports whether the result is of one text of a group, and the tie-break has adopted the other.
func (r *Result) lostTieBreak() bool {
	g := r.Group
	if g == nil || !g.ByTieBreak || r.m.IsTieBreak(r.referendum) {
		return false
	}
	adopted := string(g.Adopted)
	return adopted != g.Role && (adopted == federation.Initiative.String() || adopted == federation.CounterProposal.String())
}

// percentages gives each text's part of the ballots and of the areas, in a tie-break.
func (r *Result) percentages(d record.Decision) string {
	percent := func(part, whole uint64) string { return r.l.Decimals(figure.Percent(part, whole)) }
	return r.l.Say("detail.percentages", "ballots", percent(d.For, d.For+d.Against), "areas", percent(d.Won, d.Areas),
		"otherBallots", percent(d.Against, d.For+d.Against), "otherAreas", percent(d.Lost, d.Areas))
}
