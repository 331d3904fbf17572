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

func hostedOn(offices int, host func(federation.ReplicaID) string) *federation.Manifest {
	spec := federationtest.Flat(slices.Repeat([]int{1}, offices)...)
	spec.Address = func(id federation.ReplicaID) string {
		return fmt.Sprintf("%s:%d", host(id), 7100+10*id.Office+id.Replica)
	}
	return federationtest.New(spec).Manifest
}

func TestAnOfficeOnOneHostWithItsRelayOrHolderIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		host func(federation.ReplicaID) string
		want []string
	}{
		"apart":      {host: func(id federation.ReplicaID) string { return fmt.Sprintf("r%d.o%d.example", id.Replica, id.Office) }},
		"a practice": {host: func(federation.ReplicaID) string { return "127.0.0.1" }},
		"by name":    {host: func(federation.ReplicaID) string { return "localhost" }},
		"one provider's three machines": {
			host: func(id federation.ReplicaID) string { return fmt.Sprintf("m%d.example", id.Replica) },
			want: []string{"M0 and one of its relays both run on m0.example", "M0 and a holder of its keys both run on m0.example, m1.example, m2.example"},
		},
		"one address in two spellings": {
			host: func(id federation.ReplicaID) string {
				return []string{"[2001:db8::1]", "[2001:DB8:0::1]"}[min(id.Office, 1)]
			},
			want: []string{"relays both run on 2001:db8::1", "keys both run on 2001:db8::1"},
		},
	} {
		if got := preflight.SharedHosts(hostedOn(4, c.host), []int{0, 4}); !slices.EqualFunc(got, c.want, strings.Contains) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestKeepersThatShareAHostOrAreTooSmallAreNamed(t *testing.T) {
	apart := hostedOn(4, func(id federation.ReplicaID) string { return fmt.Sprintf("o%d.example", id.Office) })
	if got := preflight.UnfitKeepers(apart, []int{0, 4}); got != nil {
		t.Errorf("got %q", got)
	}
	apart.Offices[0].Electorate = 1e6
	together := hostedOn(4, func(federation.ReplicaID) string { return "one.example" })
	got := strings.Join(append(preflight.UnfitKeepers(apart, []int{0}), preflight.UnfitKeepers(together, []int{0})...), "\n")
	for _, want := range []string{"M1 is a holder for the 1000000 voters of M0", "M0 and its keeper TOP both run on one.example", "M2 and another keeper of M0"} {
		if !strings.Contains(got, want) {
			t.Errorf("%q is not in:\n%s", want, got)
		}
	}
}

// Each of two providers has every other town.
func TestRelaysAreOnOtherHostsWhereThereAreEnough(t *testing.T) {
	m := hostedOn(8, func(id federation.ReplicaID) string { return fmt.Sprintf("m%d.p%d.example", id.Replica, id.Office%2) })
	for _, warning := range preflight.SharedHosts(m, []int{0, 1, 2, 3, 4, 5, 6, 7}) {
		if strings.Contains(warning, "relays") {
			t.Error(warning)
		}
	}
}
