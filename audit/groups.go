package audit

import (
	"referendum/federation"
	"referendum/record"
)

// A GroupOutcome is that of a group whose three totals were all recounted.
type GroupOutcome struct {
	record.GroupDecision
	Certified bool `json:"certified"`
}

// endLapsedCertificates applies [record.Canvass.Given] to each tie-break whose texts were read too.
func (r *Report) endLapsedCertificates(m *federation.Manifest) {
	decisions := map[int]record.Decision{}
	for _, seal := range r.Seals {
		if paper, known := r.Paper(seal.Seal); known && seal.Office == m.Referenda[seal.Referendum].District {
			decisions[seal.Referendum] = paper.Decide(m, seal.Seal)
		}
	}
	for at, paper := range r.papers {
		group, _, _ := m.GroupOf(at.referendum)
		if !paper.RestsOnTexts() {
			continue
		}
		initiative, hasInitiative := decisions[group.Referenda()[federation.Initiative]]
		counter, hasCounter := decisions[group.Referenda()[federation.CounterProposal]]
		if at.office == m.Referenda[at.referendum].District && (!hasInitiative || !hasCounter) {
			r.Findings = append(r.Findings, Finding{
				Kind: Unreachable, Office: m.Offices[at.office].ID, Referendum: m.Referenda[at.referendum].ID,
				Detail: "its certificate lapses if both texts of its group are carried, so those must be audited with it",
			})
		}
		if now := paper.Given(initiative, counter); initiative.Binding && counter.Binding && !now.Certified {
			r.papers[at] = Paper{Canvass: now}
		}
	}
}

// Groups returns the outcome of each such group, by id.
func (r *Report) Groups(m *federation.Manifest) map[string]GroupOutcome {
	decisions, certified := map[int]record.Decision{}, map[int]bool{}
	for _, seal := range r.Proven() {
		if paper, known := r.Paper(seal.Seal); known && seal.Office == m.Referenda[seal.Referendum].District {
			decisions[seal.Referendum], certified[seal.Referendum] = paper.DecideWithNotices(m, seal.Seal, r.KeptOut[seal.Referendum], r.Marked(seal.Referendum)...), paper.Certified
		}
	}
	outcomes := map[string]GroupOutcome{}
	for _, group := range m.Groups {
		var three [federation.Roles]record.Decision
		whole, final := true, true
		for role, referendum := range group.Referenda() {
			three[role] = decisions[referendum]
			whole, final = whole && three[role].Binding, final && certified[referendum]
		}
		if whole {
			outcomes[group.ID] = GroupOutcome{record.DecideGroup(three), final}
		}
	}
	return outcomes
}
