package testvote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/officials/monitor"
	"referendum/record"
)

// ErrNone means that a manifest has no test.
var ErrNone = errors.New("this vote has no test: its plan had no [test]")

// glancesAtOnce is how many offices are asked at once why they have not sealed.
const glancesAtOnce = 64

// askEvery is the pause before an office is asked again.
const askEvery = time.Second

// A Source is the running offices, as a *remote.Client reads them.
type Source interface {
	audit.Source
	monitor.Source
}

// An Outcome is how one office stands in the test.
type Outcome string

// The outcomes.
const (
	Passed    Outcome = "passed"
	Failed    Outcome = "FAILED"
	NotTested Outcome = "NOT TESTED" // it sealed the test, in which nobody voted
	Pending   Outcome = "NOT SEALED" // it is at work, and may yet pass
)

// A Verdict is one office's outcome, with its counts or what failed.
type Verdict struct {
	Office  string  `json:"office"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
}

// Report recounts the test at and beneath an office, and judges each of those offices.
func Report(ctx context.Context, source Source, top int) ([]Verdict, error) {
	m := source.Manifest()
	test, found := m.Test()
	if !found {
		return nil, ErrNone
	}
	recount, err := audit.RunTest(ctx, source, audit.Options{Offices: func(office int) bool { return m.Covers(top, office) }})
	if err != nil {
		return nil, err
	}
	j := judge{source: source, m: m, test: &m.Referenda[test], recount: recount, seals: map[int]*record.SignedSeal{}}
	for _, seal := range recount.Seals {
		j.seals[seal.Office] = seal
	}
	offices := under(m, top)
	verdicts := make([]Verdict, len(offices))
	var glances errgroup.Group
	glances.SetLimit(glancesAtOnce)
	for i, office := range offices {
		glances.Go(func() error {
			outcome, detail := j.judge(ctx, office)
			if outcome == Passed && office == top && office != m.Top {
				outcome, detail = j.judgeWayUp(office, detail)
			}
			verdicts[i] = Verdict{m.Offices[office].ID, outcome, detail}
			return ctx.Err()
		})
	}
	return verdicts, glances.Wait()
}

// Await repeats [Report] for up to some time, until no office is pending.
func Await(ctx context.Context, source Source, top int, wait time.Duration) ([]Verdict, error) {
	pending := func(v Verdict) bool { return v.Outcome == Pending }
	for until := time.Now().Add(wait); ; {
		verdicts, err := Report(ctx, source, top)
		if err != nil || !slices.ContainsFunc(verdicts, pending) || !time.Now().Before(until) {
			return verdicts, err
		}
		if err := pause.For(ctx, askEvery); err != nil {
			return nil, err
		}
	}
}

// under lists an office and its descendants, each before its own.
func under(m *federation.Manifest, office int) []int {
	all := []int{office}
	for _, child := range m.Offices[office].Children {
		all = append(all, under(m, child)...)
	}
	return all
}

type judge struct {
	source  Source
	m       *federation.Manifest
	test    *federation.Referendum
	recount *audit.TestReport
	seals   map[int]*record.SignedSeal // of the offices that the recount bears out
}

// gravest returns the gravest finding at an office.
func (j *judge) gravest(office int) (_ audit.Finding, found bool) {
	at := slices.IndexFunc(j.recount.Findings, func(f audit.Finding) bool { return f.Office == j.m.Offices[office].ID })
	if at < 0 {
		return audit.Finding{}, false
	}
	return j.recount.Findings[at], true
}

func (j *judge) judge(ctx context.Context, office int) (Outcome, string) {
	finding, found := j.gravest(office)
	switch seal := j.seals[office]; {
	case found && finding.Kind != audit.Unsealed:
		return Failed, fmt.Sprintf("its record is %v: %s", finding.Kind, finding.Detail)
	case seal == nil:
		return j.judgeUnsealed(ctx, office)
	case seal.Tokens+seal.NotServed == 0:
		return NotTested, "no test code has voted"
	case !j.m.Offices[office].Municipal():
		return Passed, j.counts(seal.Counts) + ", the sum of the offices under it"
	default:
		return j.judgeBox(seal)
	}
}

// judgeWayUp is for an office that has passed, and whose parent has no line of its own to show that it lacks the seal.
func (j *judge) judgeWayUp(office int, detail string) (Outcome, string) {
	switch finding, found := j.gravest(j.m.Offices[office].Parent); {
	case !found:
		return Passed, detail
	case finding.Kind == audit.Unsealed:
		return Pending, fmt.Sprintf("its count is right, but %s does not have its seal", finding.Office)
	default:
		return Failed, fmt.Sprintf("its count is right, but the record of %s is %v: %s", finding.Office, finding.Kind, finding.Detail)
	}
}

func (j *judge) judgeBox(seal *record.SignedSeal) (Outcome, string) {
	switch {
	case seal.Tokens == 0 && seal.NotServed < uint64(j.m.Mixing.Floor):
		return Failed, fmt.Sprintf("only %d test codes came, and none counts below the floor of %d: `referendum test cast` was not run in time", seal.NotServed, j.m.Mixing.Floor)
	case j.recount.Differs(seal):
		return Failed, fmt.Sprintf("it counted %s, but the codes that voted were to choose %s. Ask whether a tester chose another answer",
			j.counts(seal.Counts), j.counts(j.recount.Expected[seal.Office]))
	case seal.NotServed > 0:
		return Failed, fmt.Sprintf("%d test codes asked in time, and were not served", seal.NotServed)
	case seal.Lodged == seal.Tokens:
		return Failed, "its count is right, but no ballot went through a relay: see whether `referendum check` reaches its relays"
	}
	return Passed, fmt.Sprintf("%s, as cast; %d shuffled through a relay, %d lodged", j.counts(seal.Counts), seal.Tokens-seal.Lodged, seal.Lodged)
}

// judgeUnsealed goes by the replicas' own word, which is all that there is.
func (j *judge) judgeUnsealed(ctx context.Context, office int) (Outcome, string) {
	o := monitor.Glance(ctx, j.source, office, nil)
	switch said := o.Test(); {
	case o.Health == monitor.Down || said == nil:
		return Failed, "it has not sealed: " + o.Problem
	case said.Phase == api.Pending:
		return Pending, "the test has not opened"
	case said.Phase == api.Open && !j.m.Offices[office].Municipal():
		return Pending, "the test has not closed"
	case said.Phase == api.Open:
		return Pending, fmt.Sprintf("the test has not closed; %d ballots are saved here", said.TokensIssued)
	case said.WaitsFor != nil:
		return Pending, fmt.Sprintf("it waits for %q", said.WaitsFor)
	case said.Holders != nil:
		return Pending, fmt.Sprintf("it waits for its holders %q", said.Holders)
	case said.Pool != nil && said.Pool.WaitsFor != nil:
		return Pending, fmt.Sprintf("it waits for its holders %q", said.Pool.WaitsFor)
	}
	return Pending, "it is counting"
}

func (j *judge) counts(counts []uint64) string {
	each := make([]string, len(counts))
	for option, count := range counts {
		each[option] = fmt.Sprintf("%s %d", j.test.Options[option], count)
	}
	return strings.Join(each, " and ")
}
