package main

import (
	"encoding/json"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestTheAuditSaysThatAWonVoteMissedItsAreas(t *testing.T) {
	wantDecision(t, 2, `NOT CARRIED \(areas missed\)`, "for: 251 of 492", "areas: 1 of 2, with 2 needed", `"carried":false`)
}

func TestTheAuditStatesNoOutcomeThatPaperCouldChange(t *testing.T) {
	wantDecision(t, 3, "UNDECIDED", "for: 251 of 492", "changed by those who vote on paper", `"carried":null`, `"ground":"awaits_paper"`)
}

func wantDecision(t *testing.T, paper uint64, patterns ...string) {
	spec := federationtest.Flat(300, 300)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Rule: federation.Rule{
		Blank: []int{2}, Areas: []federation.Area{{Office: 0, Weight: 1}, {Office: 1, Weight: 1}}, AreaMajority: federation.MoreThanHalf,
	}}}
	f := federationtest.New(spec)
	towns := []record.Filling{recordtest.Sealed(f, 0, 0, 151, 139, 0), recordtest.SealedTally(f, 0, 1, record.Tally{Counts: []uint64{100, 102, 0}, Paper: paper})}
	total := recordtest.Sign(f, must.Get(record.Combine(f.Manifest, 0, f.Manifest.Top, towns)))
	var printed strings.Builder
	printDecision(&printed, f.Manifest, total.Seal, audit.Paper{})
	must.Do(json.NewEncoder(&printed).Encode(decisionsJSON(f.Manifest, &audit.Report{Seals: []*record.SignedSeal{towns[0].Seal, towns[1].Seal, total}})))
	(&vote{shell: &shell{t: t}}).expect(printed.String(), patterns...)
}
