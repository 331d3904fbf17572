package setup

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/officials/residents"
)

// A plannedTest has the times of the test before the vote. A plan has none by default,
// since only the organiser knows when the replicas will run.
type plannedTest struct {
	Opens    any `toml:"opens"`
	Closes   any `toml:"closes"`
	Deadline any `toml:"deadline"`
}

// addTo gives a draft that has its questions the test, and each office the test codes of the rolls in its box.
func (p *plannedTest) addTo(draft *federation.Draft, rolls handedRolls) error {
	top := slices.IndexFunc(draft.Offices, func(o federation.DraftOffice) bool { return o.Parent == "" })
	if p == nil || top < 0 { // the draft's own check names a tree without a top
		return nil
	}
	test := federation.DraftTest(draft.Offices[top].ID, time.Time{}, time.Time{})
	if err := (plannedReferendum{Opens: p.Opens, Closes: p.Closes, Deadline: p.Deadline}).setTimes(&test, draft.Mixing.LastCall, draft.Zone); err != nil {
		return fmt.Errorf("the test: %w", err)
	}
	test.Firm = false // no law has a deadline for it, and a test has one usual form
	draft.Referenda = append(draft.Referenda, test)
	for i := range draft.Offices {
		o := &draft.Offices[i]
		for _, id := range sharerIDs(o) {
			o.TestCodes += len(rolls[id].label.TestCodes)
		}
		if o.TestCodes > 0 && len(o.JoinedRoots) == 0 {
			o.JoinedRoots = append(o.JoinedRoots, o.RollRoot)
		}
	}
	return nil
}

// testWarnings names the offices that cannot pass the test. They do not stop a freeze, since the vote does not need it.
func testWarnings(m *federation.Manifest) (warnings []string) {
	if _, found := m.Test(); !found {
		return nil
	}
	// A floor of codes fill the pool, and half as many again make sure of a joint shuffle.
	needed := uint64(residents.TestLetters + 2*m.Mixing.Floor + m.Mixing.Floor/2)
	for i := range m.Offices {
		if o := &m.Offices[i]; o.Municipal() && o.TestCodes < needed {
			warnings = append(warnings, fmt.Sprintf("%s has %d test codes, and needs %d to pass the test. "+
				"Its roll must be made with `referendum roll import --test-codes`, and handed in as a file", o.ID, o.TestCodes, needed))
		}
	}
	return warnings
}
