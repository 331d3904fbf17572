package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"referendum/internal/lab/rehearsal/figures"
)

// printedLines is how many lines of each list the table shows.
const printedLines = 10

// Print writes a short table of the report.
func (r *Report) Print(to io.Writer) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	row := func(name, format string, args ...any) {
		fmt.Fprintf(table, "%s\t%s\n", name, fmt.Sprintf(format, args...))
	}
	v := r.Voters
	row("voters", "%d arrived, %d voted, %d stranded, %d timed out; unserved: %s", v.Arrived, v.Voted, v.Stranded, v.TimedOut, pairs(v.Unserved))
	row("", "%d uncounted, %d lost, %d unanswered", v.Uncounted, v.Lost, v.Unanswered)
	c := r.Counted
	row("counted", "%v who stayed; %v at %s, and %v in the ten seconds from %d s", c.All, c.AtWorst, c.WorstOffice, c.WorstSpan, c.WorstFrom)
	row("busiest", "%v", r.Busiest)
	for _, link := range r.Packets {
		row("  packets at "+link.Replica, "%d carried, %d dropped", link.Carried, link.Dropped)
	}
	if r.Enquiries.Made > 0 {
		row("enquiries", "%d made, %d failed", r.Enquiries.Made, r.Enquiries.Failed)
	}
	row("ballots", "%d saved, %.0f a second at the peak; %.1f%% shuffled jointly, %d lodged", r.Ballots.Saved, r.Ballots.PerSecond, 100*r.Ballots.JointShare, r.Ballots.Lodged)
	row("service_s", "%v; wait_s p99 %s, and %.2f%% voted; %d hold a receipt that is in no total", r.Service, figures.Seconds(r.Wait.P99), 100*v.Share, c.InNoTotal)
	for _, step := range figures.Steps {
		row("  "+string(step), "%v", r.Steps[string(step)])
	}
	for _, path := range r.Paths {
		row("  if "+path.Name, "%v", path)
	}
	row("service_faulted_s", "%v", r.ServiceFaulted)
	for _, path := range r.FaultedPaths {
		row("  if "+path.Name, "%v", path)
	}
	if r.AfterPower.Count > 0 {
		row("after_power_s", "%v", r.AfterPower)
	}
	row("wait_s", "%v", r.Wait)
	row("steady_wait_s", "%v", r.SteadyWait)
	row("leave_s", "%v", r.Leave)
	row("ideal_fill_s", "%v", r.IdealFill)
	row("return_s", "%v", r.Return)
	a := r.Anonymity
	row("anonymity", "min %.0f, p1 %.0f, p50 %.0f; %.2f%% alone", a.Min, a.P1, a.P50, 100*a.Alone)
	row("runs", "%d issued, %d void, %d honest voters blamed", r.Runs.Issued, r.Runs.Void, r.Runs.BlamedHonest)
	row("total_s", "%s", figures.Seconds(r.Total))
	row("proofs", "%d verified, %.0f a second, p99 %.1f ms a request", r.Proofs.Verified, r.Proofs.PerSecond, r.Proofs.P99MS)
	row("audit", "%.0f ballots a CPU-second, %.1f s, %.1f MB", r.Audit.BallotsPerCPUSecond, r.Audit.Seconds, megabytes(r.Audit.Bytes))
	s := r.Server
	row("server", "%d processes, %.0f ballots a CPU-second, RSS p50 %.0f MB, max %.0f MB", s.Processes, s.BallotsPerCPUSecond, s.RSSP50, s.RSSMax)
	if len(s.Offices) > 0 {
		row("", "%.0f µs of CPU a voter; %.0f at %s, the largest office", s.CPUPerVoter, s.Offices[0].CPUPerVoter, s.Offices[0].Office)
	}
	g := r.Generator
	row("generator", "lag p99 %.3f s; %.2f ms of CPU and %.0f bytes a voter", g.LagP99, g.CPUMSPerVoter, g.BytesPerVoter)
	row("machines", "%s", r.loadSummary())
	if len(r.FailedOffices) > 0 {
		row("failed_offices", "%s", strings.Join(r.FailedOffices, ", "))
	}
	if len(r.CouldNotCount) > 0 {
		row("could_not_count", "%s", strings.Join(r.CouldNotCount, ", "))
	}
	if len(r.BelowFloor) > 0 {
		row("below_floor", "%s", r.PoolsBelowFloor())
	}
	row("violations", "%d", len(r.Violations))
	if err := table.Flush(); err != nil {
		return err
	}
	if err := r.Timeline.Print(to); err != nil {
		return err
	}
	printList(to, "note", r.Notes)
	printList(to, "PROBLEM", r.Problems)
	printList(to, "VIOLATION", r.Violations)
	return nil
}

// PoolsBelowFloor names the first of the pools that have missed their floor, and counts the others.
func (r *Report) PoolsBelowFloor() string {
	const named = 3
	if len(r.BelowFloor) <= named {
		return strings.Join(r.BelowFloor, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(r.BelowFloor[:named], ", "), len(r.BelowFloor)-named)
}

func (t Times) String() string {
	if t.Count == 0 {
		return "nobody"
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s, of %d", figures.Seconds(t.P50), figures.Seconds(t.P99), figures.Seconds(t.Max), t.Count)
}

func pairs(counts map[string]int64) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}

func printList(to io.Writer, label string, lines []string) {
	for _, line := range lines[:min(len(lines), printedLines)] {
		fmt.Fprintf(to, "%s: %s\n", label, line)
	}
	if len(lines) > printedLines {
		fmt.Fprintf(to, "%s: and %d more in the report\n", label, len(lines)-printedLines)
	}
}
