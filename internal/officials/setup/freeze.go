package setup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/officials/preflight"
	"referendum/merkle"
	"referendum/sig"
)

// Papers are the files from which the organiser freezes a manifest.
type Papers struct {
	Plan       string
	Tree       string   // may be empty if only one office has others under it
	Entries    string   // a directory
	Rolls      []string // each stands in for any in its office's entry; those in a shared box are needed
	Correction Correction
	Sequel     Sequel // for a vote that is neither a correction nor the first
}

// An Assembly is a signed manifest that is not published yet.
type Assembly struct {
	*federation.Manifest
	rolls map[merkle.Hash]string // whose each is, before any were joined

	// OnlinePercent is the share of a roll that the plan expects to vote online.
	OnlinePercent float64
	// WithoutOrders has the offices of the replaced manifest whose cancellations some new roll does not keep.
	WithoutOrders []int
}

// Freeze checks the papers against each other, and signs the manifest that they give.
func Freeze(papers Papers, organiser sig.PrivateKey) (*Assembly, error) {
	p, err := ParseFile(papers.Plan, federation.MaxManifestBytes, parsePlan)
	if err != nil {
		return nil, err
	}
	var tree Tree
	if papers.Tree != "" {
		if tree, err = ReadTree(papers.Tree); err != nil {
			return nil, err
		}
	}
	offices, err := readEntries(papers.Entries)
	if err != nil {
		return nil, err
	}
	offices = tree.addVillages(offices, p.SmallRolls.CountWith)
	if err := tree.check(offices); err != nil {
		return nil, err
	}
	tree.number(offices)
	rolls, err := takeRolls(offices, papers.Rolls)
	if err != nil {
		return nil, err
	}
	if err := papers.Correction.check(rolls.follows()); err != nil {
		return nil, err
	}
	if err := checkKeys(cmp.Or(papers.Correction.Replaces, papers.Sequel.Follows), offices); err != nil {
		return nil, err
	}
	a := &Assembly{rolls: map[merkle.Hash]string{}, OnlinePercent: *p.SmallRolls.OnlinePercent}
	for _, o := range offices {
		if hasRoll(o) {
			a.rolls[o.RollRoot] = o.ID
		}
	}
	a.WithoutOrders = papers.Correction.goesWithout(rolls.follows())
	p.papers = papers
	a.Manifest, err = p.freeze(offices, rolls, organiser)
	return a, err
}

func (p *plan) freeze(offices []federation.DraftOffice, rolls handedRolls, organiser sig.PrivateKey) (*federation.Manifest, error) {
	// The manifest must not depend on what the files happen to be called.
	offices = slices.SortedStableFunc(slices.Values(offices), func(a, b federation.DraftOffice) int { return strings.Compare(a.ID, b.ID) })
	offices, err := p.SmallRolls.share(offices, p.Referenda, rolls)
	if err != nil {
		return nil, err
	}
	draft, err := p.draft(offices)
	if err != nil {
		return nil, err
	}
	if old := p.papers.Correction.Replaces; old != nil {
		draft.Replaces = old.Hash
	}
	if draft.Earlier, err = p.Earlier.lineage(draft, p.papers); err != nil {
		return nil, err
	}
	if err := countCohorts(draft, rolls); err != nil {
		return nil, err
	}
	if err := p.Test.addTo(draft, rolls); err != nil {
		return nil, err
	}
	if err := joinRolls(draft, rolls); err != nil {
		return nil, err
	}
	frozen, err := draft.Freeze(organiser)
	if err != nil {
		return nil, err
	}
	if err := checkAddresses(draft.Offices); err != nil {
		return nil, err
	}
	m, err := federation.ParseManifest(frozen)
	if err != nil {
		return nil, err
	}
	if err := checkQuestionsDiffer(m); err != nil {
		return nil, err
	}
	return m, errors.Join(p.SmallRolls.check(m), checkApart(m, offices, p.Page))
}

// CheckFingerprint returns an error unless a person typed the manifest's
// fingerprint.
func CheckFingerprint(m *federation.Manifest, typed string) error {
	if !SameFingerprint(typed, m.Fingerprint()) {
		return fmt.Errorf("this manifest's fingerprint is %s, not %s: if you typed it right, this is not the manifest that was announced",
			m.Fingerprint(), typed)
	}
	return nil
}

// SameFingerprint compares two fingerprints as people type them. Case and spaces do not matter.
func SameFingerprint(a, b string) bool {
	return strings.EqualFold(strings.Join(strings.Fields(a), ""), strings.Join(strings.Fields(b), ""))
}

// Warnings lists what a manifest allows, but its officials may not want.
func Warnings(m *federation.Manifest, now time.Time, onlinePercent float64) []string {
	var warnings []string
	outlook := NewOutlook(m.Mixing.Floor, onlinePercent)
	if !m.TakesVoters() {
		warnings = append(warnings, "this manifest is of an earlier release, and nobody can vote under it with this one")
	}
	var all []int
	for i := range m.Offices {
		office := &m.Offices[i]
		for _, replica := range office.Servers() {
			if err := preflight.CheckPort(replica.Address); err != nil {
				warnings = append(warnings, fmt.Sprintf("%s has a replica at %s, but %v", office.ID, replica.Address, err))
			}
		}
		all = append(all, i)
		switch {
		case !office.Municipal():
		case len(office.Questions()) == 0:
			warnings = append(warnings, fmt.Sprintf("%s lies in no referendum's district, so its voters have nothing to vote on", office.ID))
		default:
			warnings = append(warnings, slices.Concat(outlook.risks(m, i, outlook.safeRoll), smallSections(m, i), preflight.SharedHosts(m, []int{i}))...)
		}
	}
	warnings = append(warnings, preflight.UnfitKeepers(m, all)...)
	for _, ref := range m.Referenda {
		if ref.Closes.Before(now) {
			warnings = append(warnings, fmt.Sprintf("the referendum %s has closed already", ref.ID))
		}
	}
	return append(warnings, testWarnings(m)...)
}
