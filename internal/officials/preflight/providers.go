package preflight

import (
	"fmt"
	"maps"
	"slices"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/keeping"
)

// A Providers function names the provider of a replica's machine: the company or data centre whose failure would take
// it along with all its other machines. The name is empty for a machine that fails alone.
type Providers func(federation.ReplicaID) string

// OperatorsAsProviders is for when nothing more is known than who runs each office.
func OperatorsAsProviders(operators federation.Operators) Providers {
	return func(id federation.ReplicaID) string { return operators[id.Office] }
}

// IndispensableProviders names each provider whose loss would stop offices that still have a majority of their own replicas, or their counts.
func IndispensableProviders(m *federation.Manifest, providerOf Providers) (warnings []string) {
	for _, harm := range []struct {
		befalls func(m *federation.Manifest, office int, isLost func(federation.ReplicaID) bool) bool
		text    string
	}{
		{lacksKeepers, "%d offices that run elsewhere would lack keepers and save nothing, among them %s. It takes three providers with equal shares to avoid that"},
		{lacksRecorders, "%d towns that run elsewhere could count only after \"referendum recover\", among them %s. It takes four operators to avoid that"},
	} {
		struck := map[string][]string{}
		for office := range m.Offices {
			for _, provider := range providersOf(m.KeeperReplicas(office), providerOf) {
				isLost := func(id federation.ReplicaID) bool { return providerOf(id) == provider }
				if outlives(m, office, isLost) && harm.befalls(m, office, isLost) {
					struck[provider] = append(struck[provider], m.Offices[office].ID)
				}
			}
		}
		for _, provider := range slices.Sorted(maps.Keys(struck)) {
			warnings = append(warnings, fmt.Sprintf("if all machines of %q failed at once, "+harm.text+", or three providers for each office's replicas",
				provider, len(struck[provider]), struck[provider][0]))
		}
	}
	return warnings
}

func providersOf(ids []federation.ReplicaID, providerOf Providers) (providers []string) {
	for _, id := range ids {
		if provider := providerOf(id); provider != "" && !slices.Contains(providers, provider) {
			providers = append(providers, provider)
		}
	}
	return providers
}

// outlives reports whether an office keeps a majority of its replicas.
func outlives(m *federation.Manifest, office int, isLost func(federation.ReplicaID) bool) bool {
	return len(slices.DeleteFunc(replicas(m, office), isLost)) >= m.Offices[office].Majority()
}

func lacksKeepers(m *federation.Manifest, office int, isLost func(federation.ReplicaID) bool) bool {
	var lost smallset.Set
	for place, id := range m.KeeperReplicas(office) {
		lost = lost.With(place, isLost(id))
	}
	panel, _ := keeping.PanelOf(m, office)
	return !keeping.Rule{Panel: panel, Silent: lost}.IsWritten(^lost, keeping.DepthFor(!slices.ContainsFunc(replicas(m, office), isLost)))
}

// lacksRecorders need not look at the holders, since any majority of the recorders includes one.
func lacksRecorders(m *federation.Manifest, office int, isLost func(federation.ReplicaID) bool) bool {
	left := slices.DeleteFunc(m.Recorders(office), func(recorder int) bool { return !outlives(m, recorder, isLost) })
	return m.Offices[office].Municipal() && !m.MostRecorders(office, left)
}
