package inventory

import (
	"fmt"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestEachOfficesReplicasAreWithDifferentProviders(t *testing.T) {
	table := "host,operator,offices,provider\n"
	for i, provider := range []string{"North", "north", "north", "South", "south", ""} {
		table += fmt.Sprintf("a%d.example,alp,LV,%s\nb%d.example,bay,WEST W1,\n", i, provider, i)
	}
	inv := must.Get(read(table))
	for _, o := range must.Get(newSite(t).keys(table, "alp")) {
		providers := map[string]bool{}
		for _, replica := range o.Replicas {
			providers[inv.byName[replica.Host()].Provider] = true
		}
		if !providers["north"] || !providers["south"] || !providers["alp"] {
			t.Errorf("%s runs on %v", o.ID, o.Replicas)
		}
	}
}

func TestAnEntryHasTheProvidersOfTheLatestInventory(t *testing.T) {
	s := newSite(t)
	for _, provider := range []string{"", "cloud", "rack", ""} {
		table := "host,operator,offices,provider\n"
		for i := range 3 {
			table += fmt.Sprintf("a%d.example,alp,LV,%s\nb%d.example,bay,WEST W1,\n", i, provider, i)
		}
		for _, o := range must.Get(s.keys(table, "alp")) {
			if got := strings.Join(o.Providers, " "); got != provider {
				t.Errorf("%s has %q, and the inventory %q", o.ID, got, provider)
			}
		}
	}
}

func TestEitherOfTwoOperatorsIsIndispensable(t *testing.T) {
	s := newSite(t)
	s.freeze(t)
	got := strings.Join(must.Get(read(hosts)).Warnings(s.m), "\n")
	if !strings.Contains(got, `"alp" failed at once, 3 offices`) || !strings.Contains(got, `"bay" failed at once, 4 offices`) {
		t.Errorf("got %q", got)
	}
}
