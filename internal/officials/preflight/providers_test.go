package preflight_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/officials/preflight"
)

func TestProviderIsNamedIfItsLossStopsOfficesThatRunElsewhere(t *testing.T) {
	spec := federationtest.Flat(slices.Repeat([]int{40}, 6)...)
	spec.Replicas = 3
	m := federationtest.New(spec).Manifest
	for name, c := range map[string]struct {
		providerOf preflight.Providers
		want       string
	}{
		"each machine fails alone":  {func(federation.ReplicaID) string { return "" }, ""},
		"each has a replica of all": {func(id federation.ReplicaID) string { return fmt.Sprint("p", id.Replica) }, ""},
		"none has three offices":    {func(id federation.ReplicaID) string { return fmt.Sprint("p", id.Office/2) }, ""},
		"one has three offices":     {func(id federation.ReplicaID) string { return fmt.Sprint("p", id.Office%3) }, `"p0" failed at once, 4 offices`},
		"one has three offices' pairs": {func(id federation.ReplicaID) string {
			return map[bool]string{true: "p"}[id.Office < 3 && id.Replica < 2]
		}, `"p" failed at once, 4 offices`},
	} {
		got := preflight.IndispensableProviders(m, c.providerOf)
		if len(got) != 2*min(1, len(c.want)) || !strings.Contains(strings.Join(got, ""), c.want) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
