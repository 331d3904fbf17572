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

func TestAReportMustBeWhatTheTableSays(t *testing.T) {
	row := trial{served: 90, failed: []string{"B", "A"}, mayFail: []string{"C"}}
	for name, test := range map[string]struct {
		change func(*report.Report)
		faults int
	}{
		"as it says":         {func(*report.Report) {}, 0},
		"one that may fail":  {func(r *report.Report) { r.FailedOffices = []string{"A", "B", "C"} }, 0},
		"another that fails": {func(r *report.Report) { r.FailedOffices = []string{"A", "B", "D"} }, 1},
		"one that goes on":   {func(r *report.Report) { r.FailedOffices = []string{"A"} }, 1},
		"too few served":     {func(r *report.Report) { r.Voters.Voted-- }, 1},
		"nobody came":        {func(r *report.Report) { r.Voters = report.Voters{} }, 1},
		"a violation":        {func(r *report.Report) { r.Violations = []string{"lost"} }, 1},
		"no end":             {func(r *report.Report) { r.Problems = []string{"no total"} }, 1},
	} {
		r := &report.Report{
			FailedOffices: []string{"A", "B"},
			Voters:        report.Voters{Arrived: 110, Voted: 90, Unserved: map[string]int64{"dropped_out": 10}},
		}
		test.change(r)
		if faults := row.judge(r); len(faults) != test.faults {
			t.Errorf("%s: %q", name, faults)
		}
	}
}

func TestAnOverloadedOfficeIsHeldToWhatItsProcessorCanDo(t *testing.T) {
	row := must.Get(named(must.Get(readTable(scenarios+"/expected.csv")), []string{"faults/overload-32"}))[0]
	for name, test := range map[string]struct {
		voted        int64
		audit, total float64
		faults       int
	}{
		"all, on a fast processor":        {11_000, 15_500, 31, 0},
		"half, on a fast one":             {5_500, 15_500, 31, 1},
		"under half, on a slow one":       {4_900, 4_400, 34, 0},
		"a slow one that wastes its time": {4_200, 4_400, 34, 1},
		"a total that is late":            {6_800, 4_400, 51, 1},
		"checks that have become slow":    {3_000, 2_000, 34, 1},
		"no audit":                        {4_900, 0, 34, 1},
		"nobody":                          {0, 4_400, 34, 1},
	} {
		r := &report.Report{
			Voters:  report.Voters{Arrived: 11_000, Voted: test.voted},
			Ballots: report.Ballots{Saved: 32 * test.voted},
			Audit:   report.Audit{BallotsPerCPUSecond: test.audit},
			Total:   test.total,
		}
		if faults := row.judge(r); len(faults) != test.faults {
			t.Errorf("%s: %q", name, faults)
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
