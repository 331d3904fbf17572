package setup

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
)

// A waiver is how a plan and `manifest show` spell one of [federation.Waivers].
type waiver struct {
	bit        federation.Waivers
	name, risk string
}

var waivers = []waiver{
	{federation.SharedHosts, "shared-hosts", "whoever controls one host may be able to read ballots"},
	{federation.SharedProviders, "shared-providers", "a provider that reads the disks of its machines may be able to read ballots"},
	{federation.SharedBackups, "shared-backups", "two people who open two backups may be able to read ballots"},
	{federation.NoSecondPage, "second-page", "a false server of the voting page can change a vote, and pass its check"},
}

func parseWaivers(names []string) (given federation.Waivers, _ error) {
	for _, name := range names {
		i := slices.IndexFunc(waivers, func(w waiver) bool { return w.name == name })
		if i < 0 {
			var known []string
			for _, w := range waivers {
				known = append(known, w.name)
			}
			return 0, fmt.Errorf("waive has %q, which is none of %s", name, strings.Join(known, ", "))
		}
		given |= waivers[i].bit
	}
	return given, nil
}

// Waived names each waiver of a manifest, with its risk.
func Waived(m *federation.Manifest) (lines []string) {
	for _, w := range waivers {
		if m.Waivers&w.bit != 0 {
			lines = append(lines, w.name+", so "+w.risk)
		}
	}
	return lines
}

// mostRisks is how many breaches of one safeguard an error names.
const mostRisks = 10

// refuse returns an error for the breaches of a safeguard, unless there are none or the vote does without it.
func refuse(m *federation.Manifest, safeguard federation.Waivers, advice string, breaches ...string) error {
	if len(breaches) == 0 || !m.Demands(safeguard) {
		return nil
	}
	if more := len(breaches) - mostRisks; more > 0 {
		breaches = append(breaches[:mostRisks], fmt.Sprintf("and %d more", more))
	}
	w := waivers[slices.IndexFunc(waivers, func(w waiver) bool { return w.bit == safeguard })]
	return fmt.Errorf("%s\n%s. Only a manifest whose plan has waive = [%q] allows this, and shows everybody that %s",
		strings.Join(breaches, "\n"), advice, w.name, w.risk)
}
