// Package check holds the record of a rehearsal against the promises: what its
// clients sent and got back, what its replicas said in public and in their logs,
// and the sealed logs and totals that package audit has recounted.
// ../README.md lists the rules. Each line that it returns is a broken promise.
package check

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/sig"
)

// A promise begins each line, to say which one was broken.
type promise string

const (
	saved     promise = "a saved ballot is in the sealed log"
	counted   promise = "a spent entitlement is a counted ballot"
	once      promise = "one token for each voter, counted once"
	exact     promise = "a total is exact and never changes"
	waits     promise = "a total waits for every child"
	anonymous promise = "nothing links a token to its voter"
	fair      promise = "an honest voter is never blamed"
	hours     promise = "votes are taken from the opening to the close"
	secret    promise = "no count is shown before the close"
	told      promise = "a voter without a receipt is told the true reason"
	punctual  promise = "a punctual voter is served, or the seal owns up"
	status    promise = "a replica's status is true"
)

const slack = history.Slack

// A Place is one referendum at one office.
type Place struct{ Office, Referendum int }

// A Checker applies the rules to one rehearsal. It is safe for concurrent use.
type Checker struct {
	scenario *scenario.Scenario
	manifest *federation.Manifest
	memo     *sig.Memo
	untimely map[int]bool
}

// New returns the Checker of a rehearsal.
func New(s *scenario.Scenario, m *federation.Manifest) *Checker {
	return &Checker{scenario: s, manifest: m, memo: sig.NewMemo(1 << 14), untimely: untimely(s)}
}

// untimely returns the offices that the rules of time do not bind: those where a
// majority of the clocks may be wrong, and the offices above them.
func untimely(s *scenario.Scenario) map[int]bool {
	wrong, excused := map[int]int{}, map[int]bool{}
	for number, fault := range s.Faults {
		if fault.Do != scenario.Skew {
			continue
		}
		for _, office := range s.Targets(number) {
			wrong[office] += len(s.Victims(number, office, 0))
			for above := office; wrong[office] > s.Replicas/2 && above >= 0; above = s.Offices[above].Parent {
				excused[above] = true
			}
		}
	}
	return excused
}

// findings gathers the lines.
type findings struct {
	scenario *scenario.Scenario
	lines    []string
}

// anyReferendum stands in a Place for a finding about the office as a whole.
const anyReferendum = -1

func (f *findings) add(broken promise, at Place, format string, args ...any) {
	where := f.scenario.Offices[at.Office].ID
	if at.Referendum != anyReferendum {
		where = f.scenario.Referenda[at.Referendum].ID + " at " + where
	}
	f.lines = append(f.lines, fmt.Sprintf("%s: %s: %s", broken, where, fmt.Sprintf(format, args...)))
}

// Unproven is the line for saved ballots whose inclusion could not be proven.
func Unproven(s *scenario.Scenario, at Place, why error) string {
	f := findings{scenario: s}
	f.add(saved, at, "no proof: %v", why)
	return f.lines[0]
}
