package main

import (
	"path/filepath"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/report"
)

const scenarios = "../../../scenarios"

func TestTheSharesHaveEveryCheckAndFaultOnce(t *testing.T) {
	trials, want := must.Get(readTable(scenarios+"/expected.csv")), must.Get(filepath.Glob(scenarios+"/*/*.json"))
	for _, count := range []int{1, 5, 100} {
		var got []string
		for i := range count {
			for _, trial := range (share{i + 1, count}).of(trials) {
				got = append(got, trial.file)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%d shares have %v, want %v", count, got, want)
		}
	}
}

func TestEachScenarioIsEitherLightOrHeavy(t *testing.T) {
	trials := must.Get(readTable(scenarios + "/expected.csv"))
	kinds := map[string]string{}
	for _, kind := range []string{"light", "heavy"} {
		for _, trial := range ofKind(trials, kind) {
			kinds[trial.name] += kind
		}
	}
	for _, trial := range trials {
		if kind := kinds[trial.name]; kind != "heavy" && (kind != "light" || trial.cores > 4) {
			t.Errorf("%s, with %d cores, is %q", trial.name, trial.cores, kind)
		}
	}
}

func TestAReportMustBeWhatTheTableSays(t *testing.T) {
	row := trial{served: 90, joint: 50, waiting: 10, failed: []string{"B", "A"}, mayFail: []string{"C"}}
	for name, test := range map[string]struct {
		change func(*report.Report)
		faults int
	}{
		"as it says":         {func(*report.Report) {}, 0},
		"one that may fail":  {func(r *report.Report) { r.FailedOffices = []string{"A", "B", "C"} }, 0},
		"another that fails": {func(r *report.Report) { r.FailedOffices = []string{"A", "B", "D"} }, 1},
		"one that goes on":   {func(r *report.Report) { r.FailedOffices = []string{"A"} }, 1},
		"too few served":     {func(r *report.Report) { r.Voters.Voted-- }, 1},
		"too many lodged":    {func(r *report.Report) { r.Ballots.JointShare = 0.499 }, 1},
		"too few waited":     {func(r *report.Report) { r.Voters.AwaitedTurn-- }, 1},
		"nobody came":        {func(r *report.Report) { r.Voters = report.Voters{} }, 1},
		"a violation":        {func(r *report.Report) { r.Violations = []string{"lost"} }, 1},
		"no end":             {func(r *report.Report) { r.Problems = []string{"no total"} }, 1},
	} {
		r := &report.Report{
			FailedOffices: []string{"A", "B"},
			Ballots:       report.Ballots{JointShare: 0.5},
			Voters:        report.Voters{Arrived: 110, Voted: 90, AwaitedTurn: 11, Unserved: map[string]int64{"dropped_out": 10}},
		}
		test.change(r)
		if faults := row.judge(r, true); len(faults) != test.faults {
			t.Errorf("%s: %q", name, faults)
		}
	}
}

func TestAnOverloadedOfficeMustServeHalfOnAnyProcessor(t *testing.T) {
	trials := must.Get(readTable(scenarios + "/expected.csv"))
	for name, test := range map[string]struct {
		row    string
		voted  int64 // of 1,000
		fast   bool
		total  float64
		faults int
	}{
		"enough, on a fast processor": {"faults/overload-32", 600, true, 45, 0},
		"too few, on a fast one":      {"faults/overload-32", 599, true, 31, 1},
		"half, on a slow one":         {"faults/overload-32", 500, false, 45, 0},
		"under half, on a slow one":   {"faults/overload-32", 499, false, 31, 1},
		"a total that is late":        {"faults/overload-32", 1000, false, 46, 1},
		"a row with only one floor":   {"checks/overload", 949, false, 31, 1},
	} {
		r := &report.Report{Voters: report.Voters{Arrived: 1000, Voted: test.voted}, Ballots: report.Ballots{JointShare: 1}, Total: test.total}
		if faults := must.Get(named(trials, []string{test.row}))[0].judge(r, test.fast); len(faults) != test.faults {
			t.Errorf("%s: %q", name, faults)
		}
	}
}

func TestSharedHasTheMachineToItself(t *testing.T) {
	for _, trial := range must.Get(named(must.Get(readTable(scenarios+"/expected.csv")), []string{"checks/shared", "checks/shared-standstill"})) {
		if trial.cores != 6 || trial.width(32) != 32 {
			t.Errorf("%s runs on %d cores, and keeps others off %d of 32", trial.name, trial.cores, trial.width(32))
		}
	}
}

func TestABadShareIsRefused(t *testing.T) {
	for _, text := range []string{"", "1", "0/3", "4/3", "1/3x"} {
		if new(share).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
