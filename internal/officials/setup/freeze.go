package setup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/sig"
)

// Freeze assembles a manifest from the organiser's plan and a directory of the
// offices' entries, signs it, and writes it to a new file.
func Freeze(planFile, entriesDir string, organiser sig.PrivateKey, out string) (*federation.Manifest, error) {
	draft, err := parseFile(planFile, federation.MaxManifestBytes, parsePlan)
	if err != nil {
		return nil, err
	}
	if draft.Offices, err = readEntries(entriesDir); err != nil {
		return nil, err
	}
	// The manifest must not depend on what the files happen to be called.
	slices.SortStableFunc(draft.Offices, func(a, b federation.DraftOffice) int { return strings.Compare(a.ID, b.ID) })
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
	return m, durable.WriteFile(out, durable.Public, frozen)
}

// CheckFingerprint returns an error unless a person typed the manifest's
// fingerprint. Case and spaces do not matter.
func CheckFingerprint(m *federation.Manifest, typed string) error {
	bare := func(text string) string { return strings.Join(strings.Fields(text), "") }
	if !strings.EqualFold(bare(typed), bare(m.Fingerprint())) {
		return fmt.Errorf("this manifest's fingerprint is %s, not %s: if you typed it right, this is not the manifest that was announced",
			m.Fingerprint(), typed)
	}
	return nil
}

// Warnings lists what a manifest allows, but its officials may not want.
func Warnings(m *federation.Manifest, now time.Time) []string {
	var warnings []string
	for i := range m.Offices {
		office := &m.Offices[i]
		switch {
		case !office.Municipal():
		case len(office.Referenda) == 0:
			warnings = append(warnings, fmt.Sprintf("%s lies in no referendum's district, so its voters have nothing to vote on", office.ID))
		default:
			warnings = append(warnings, RollWarnings(office.ID, int(office.Electorate), m.Mixing)...)
		}
	}
	for _, ref := range m.Referenda {
		if ref.Closes.Before(now) {
			warnings = append(warnings, fmt.Sprintf("the referendum %s has closed already", ref.ID))
		}
	}
	return warnings
}

// RollWarnings warns of a roll that can never fill a batch, or hardly.
func RollWarnings(office string, voters int, mixing federation.Mixing) []string {
	switch {
	case voters < mixing.Floor:
		return []string{fmt.Sprintf("%s has %d voters, but no batch runs with fewer than %d: NONE OF THEM CAN VOTE unless its roll is merged with a neighbour's",
			office, voters, mixing.Floor)}
	case voters < 2*mixing.Floor:
		return []string{fmt.Sprintf("%s has %d voters, and none can vote unless %d of them wait at the same time: consider merging its roll with a neighbour's",
			office, voters, mixing.Floor)}
	}
	return nil
}

// CompareRolls lists the offices whose roll in the manifest has another size
// than a list of residents gives them. The counts are by folded id.
func CompareRolls(m *federation.Manifest, counts map[string]int) []string {
	var differences []string
	frozen := make(map[string]bool)
	for i := range m.Offices {
		if office := &m.Offices[i]; office.Municipal() {
			id := federation.FoldID(office.ID)
			if frozen[id] = true; uint64(counts[id]) != office.Electorate {
				differences = append(differences, fmt.Sprintf("%s has %d residents in the list, but %d voters in the manifest", office.ID, counts[id], office.Electorate))
			}
		}
	}
	for id, count := range counts {
		if !frozen[id] {
			differences = append(differences, fmt.Sprintf("%s has %d residents in the list, but no roll in the manifest", id, count))
		}
	}
	slices.Sort(differences)
	return differences
}
