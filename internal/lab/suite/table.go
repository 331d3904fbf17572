package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/scenario"
)

const header = "scenario,cores,pinned,watch,served_percent,failed,may_fail,served_without_ifma,total_s,joint_percent,alone,waiting_percent"

// A trial is a row of the table: how to rehearse a scenario, and what must come of it.
type trial struct {
	name, file string
	cores      int
	pinned     string // an office whose replicas get one core each
	watch      bool
	alone      bool // no other scenario runs meanwhile

	served          int // the least percentage
	servedSlow      int // the same on a processor without AVX-512 IFMA
	joint           int // the least percentage of the ballots that are shuffled jointly
	waiting         int // the least percentage of the voters whom the waiting room holds back
	failed, mayFail []string
	total           int // if not zero, the most seconds from a close to its total

	replicas int
	seconds  float64
}

func readTable(path string) ([]trial, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(rows) < 2 || strings.Join(rows[0], ",") != header {
		return nil, fmt.Errorf("%s needs the header %s, and a row", path, header)
	}
	trials := make([]trial, len(rows)-1)
	for i, row := range rows[1:] {
		if trials[i], err = readTrial(filepath.Dir(path), row); err != nil {
			return nil, fmt.Errorf("%s: %s: %w", path, row[0], err)
		}
	}
	return trials, nil
}

func readTrial(dir string, row []string) (trial, error) {
	t := trial{name: row[0], file: filepath.Join(dir, row[0]+".json"), pinned: row[2], failed: strings.Fields(row[5]), mayFail: strings.Fields(row[6])}
	var errCores, errWatch, errServed, errSlow, errTotal, errJoint, errAlone, errWaiting error
	t.cores, errCores = strconv.Atoi(row[1])
	t.watch, errWatch = strconv.ParseBool(row[3])
	t.served, errServed = strconv.Atoi(row[4])
	t.servedSlow, errSlow = strconv.Atoi(cmp.Or(row[7], row[4]))
	t.total, errTotal = strconv.Atoi(cmp.Or(row[8], "0"))
	t.joint, errJoint = strconv.Atoi(cmp.Or(row[9], "0"))
	t.alone, errAlone = strconv.ParseBool(cmp.Or(row[10], "false"))
	t.waiting, errWaiting = strconv.Atoi(cmp.Or(row[11], "0"))
	source, errSource := scenario.Read(t.file)
	if err := errors.Join(errCores, errWatch, errServed, errSlow, errTotal, errJoint, errAlone, errWaiting, errSource); err != nil {
		return t, err
	}
	if t.cores < 1 {
		return t, errors.New("it needs at least one core")
	}
	s, err := source.Load()
	if err == nil {
		t.replicas, t.seconds = s.Replicas, s.LastEvent()
	}
	return t, err
}

// named returns the trials of some names, or all if there are none.
func named(trials []trial, names []string) (chosen []trial, _ error) {
	if len(names) == 0 {
		return trials, nil
	}
	for _, name := range names {
		i := slices.IndexFunc(trials, func(t trial) bool { return t.name == name })
		if i < 0 {
			return nil, fmt.Errorf("the table has no scenario %q", name)
		}
		chosen = append(chosen, trials[i])
	}
	return chosen, nil
}

// ofKind returns the "light" trials, the "heavy" ones, or "all". A light one leaves its cores idle for most of the time,
// so CI runs it while the rest of the machine is busy. It must also serve nearly all its voters, since a rehearsal that
// leaves over a twentieth of them unserved on busy cores is void.
func ofKind(trials []trial, kind string) []trial {
	const lightCores, lightServed = 4, 95
	return slices.DeleteFunc(slices.Clone(trials), func(t trial) bool {
		return kind != "all" && (kind == "light") != (t.cores <= lightCores && t.served >= lightServed && t.pinned == "" && !t.alone)
	})
}

// judge returns the ways in which a report is not what must come. The processor is fast if it has AVX-512 IFMA.
func (t trial) judge(r *report.Report, fast bool) (faults []string) {
	for _, lines := range [][]string{r.Problems, r.Violations} {
		if len(lines) > 0 {
			faults = append(faults, fmt.Sprintf("%s (1 of %d)", lines[0], len(lines)))
		}
	}
	floor := t.servedSlow
	if fast {
		floor = t.served
	}
	if 100*served(r) < float64(floor) {
		faults = append(faults, fmt.Sprintf("at least %d%% of those who stayed must be served; unserved: %v", floor, r.Voters.Unserved))
	}
	if share := 100 * r.Ballots.JointShare; share < float64(t.joint) {
		faults = append(faults, fmt.Sprintf("at least %d%% of the ballots must be shuffled jointly, and %.1f%% were", t.joint, share))
	}
	if 100*r.Voters.AwaitedTurn < int64(t.waiting)*r.Voters.Arrived {
		faults = append(faults, fmt.Sprintf("the waiting room must hold back at least %d%% of the voters, and held %d of %d", t.waiting, r.Voters.AwaitedTurn, r.Voters.Arrived))
	}
	if t.total > 0 && r.Total > float64(t.total) {
		faults = append(faults, fmt.Sprintf("the total must come within %d s, and took %.1f s", t.total, r.Total))
	}
	failed := slices.DeleteFunc(slices.Clone(r.FailedOffices), func(id string) bool { return slices.Contains(t.mayFail, id) })
	if !slices.Equal(failed, slices.Sorted(slices.Values(t.failed))) {
		faults = append(faults, fmt.Sprintf("%v must be recorded as failed, and %v are", t.failed, r.FailedOffices))
	}
	return faults
}

// served returns the share who voted, of those who came in time and stayed.
func served(r *report.Report) float64 {
	return float64(r.Voters.Voted) / float64(max(1, r.Voters.Stayed()))
}

// A share is one of several parts of the table, which take about equally long.
type share struct{ number, count int }

func (s *share) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &s.number, &s.count); err != nil || s.number < 1 || s.number > s.count {
		return fmt.Errorf("%q is not a share such as 2/5", text)
	}
	return nil
}

// width returns how many of a machine's cores no other scenario may have.
func (t trial) width(cores int) int {
	if t.alone {
		return cores
	}
	return min(t.cores, cores)
}

// of returns a share's trials, the widest and longest first, so that no core is idle for long.
func (s share) of(trials []trial) (own []trial) {
	trials = slices.Clone(trials)
	slices.SortStableFunc(trials, func(a, b trial) int {
		return cmp.Or(cmp.Compare(b.width(math.MaxInt), a.width(math.MaxInt)), cmp.Compare(b.seconds, a.seconds))
	})
	work := make([]float64, min(s.count, len(trials)))
	for _, t := range trials {
		lightest := slices.Index(work, slices.Min(work))
		if work[lightest] += float64(t.cores) * t.seconds; lightest+1 == s.number {
			own = append(own, t)
		}
	}
	return own
}
