package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/lab/rehearsal/report"
)

func (o *options) path(t trial, ending string) string { return filepath.Join(o.Out, t.name+ending) }

// rehearse runs a scenario on some cores, and returns its report and the CPU time of all its processes.
func (o *options) rehearse(t trial, cores []int) (*report.Report, time.Duration, error) {
	reportFile := o.path(t, ".json")
	if err := errors.Join(os.MkdirAll(filepath.Dir(reportFile), 0o750), os.RemoveAll(reportFile)); err != nil {
		return nil, 0, err
	}
	output, err := os.Create(o.path(t, ".txt"))
	if err != nil {
		return nil, 0, err
	}
	defer output.Close()
	args := []string{o.Program, "rehearse", t.file, "--dir", o.path(t, ""), "--report", reportFile}
	if o.Seed != nil {
		args = append(args, "--seed="+strconv.FormatInt(*o.Seed, 10))
	}
	if t.watch {
		args = append(args, "--watch")
	}
	// On a small machine the office is short of cores as it is.
	if t.pinned != "" && len(cores) > t.replicas {
		args = append(args, "--pin", t.pinned+"=1")
	}
	child, err := proc.Start(proc.Command{Args: args, Stdout: output, Stderr: output, Cores: cores})
	if err != nil {
		return nil, 0, err
	}
	state, r := child.Wait(), new(report.Report)
	text, _ := os.ReadFile(reportFile) // without one, it is no JSON
	if json.Unmarshal(text, r) != nil || r.Passed() != state.Success() {
		return nil, 0, fmt.Errorf("it ended with %v, and no report that says why; see %s", state, output.Name())
	}
	return r, state.UserTime() + state.SystemTime(), nil
}
