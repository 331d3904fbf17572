package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/long"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/stage"
	"referendum/internal/lab/rehearsal/timeline"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/wire"
)

var molise = flag.Bool("molise", false, "replay Molise's referendum, which takes over 20 cores")

const (
	scenariosDir = "../../../scenarios"
	childFlag    = "rehearse-child"
)

// TestMain lets the test binary stand in for the program.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == childFlag {
		if err := Child(context.Background(), os.Args[2], os.Stdin, os.Stdout); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	defer cores.Take()()
	m.Run()
}

func optionsFor(t *testing.T, path string) Options {
	t.Helper()
	if testing.Short() {
		t.Skip("a rehearsal runs in real time")
	}
	source, err := scenario.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return Options{Scenario: source, Dir: t.TempDir(), Program: []string{self, childFlag}, Progress: io.Discard}
}

// rehearse runs a scenario on one machine, and expects it to pass.
func rehearse(t *testing.T, o Options) *report.Report {
	t.Helper()
	var partial *report.Partial
	if err := Run(t.Context(), o, func(p *report.Partial) error { partial = p; return nil }); err != nil {
		t.Fatal(err)
	}
	return passed(t, partial)
}

func passed(t *testing.T, partials ...*report.Partial) *report.Report {
	t.Helper()
	r, err := report.Merge(partials)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Print(t.Output()); err != nil || !r.Passed() {
		t.Fatal("the rehearsal did not pass", err)
	}
	accounted := r.Voters.Voted + r.Voters.Stranded
	for _, voters := range r.Voters.Unserved {
		accounted += voters
	}
	// Whoever came in time and did not leave must vote, but for a few who are
	// stranded at a close. A failed office's voters are the only ones to go without an answer.
	v := r.Voters
	stayed := v.Stayed()
	if accounted != v.Arrived || v.Voted+v.Stranded != stayed || 100*v.Voted < 97*stayed || 100*v.Voted < 90*v.Arrived || v.Voted == 0 ||
		len(r.FailedOffices) == 0 && v.Lost+v.Unanswered > 0 {
		t.Errorf("voters: %+v", v)
	}
	return r
}

func eachRecord(t *testing.T, dir string, each func(history.Record)) {
	t.Helper()
	file, err := os.Open(stage.Dir(dir).HistoryFile())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := history.Read(file, func(r history.Record, _ []byte) { each(r) }); err != nil {
		t.Fatal(err)
	}
}

func manifestIn(t *testing.T, dir string) *federation.Manifest {
	t.Helper()
	m, err := setup.ReadManifest(stage.Dir(dir).ManifestFile())
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func expectNoReplicaLeft(t *testing.T, m *federation.Manifest) {
	t.Helper()
	for _, office := range m.Offices {
		for _, replica := range office.Replicas {
			if conn, err := net.Dial("tcp", replica.Address); err == nil {
				t.Errorf("a replica of %s still listens: %v", office.ID, conn.Close())
			}
		}
	}
}

func TestTown(t *testing.T) {
	o := optionsFor(t, "")
	o.Watch = true
	r := rehearse(t, o)
	if len(r.Totals["q-lv"]) != 12 || len(r.Totals["q-r01"]) != 7 || len(r.Totals["q-m0001"]) != 1 {
		t.Errorf("some offices have no total: %v", r.Totals)
	}
	if r.Proofs.Fetched != 2000 || r.Server.Processes != 36 || len(r.FaultsDealt) != 1 || r.Anonymity.Min < 30 {
		t.Errorf("proofs %+v, server %+v, faults %v, anonymity %+v", r.Proofs, r.Server, r.FaultsDealt, r.Anonymity)
	}
	// Three chances of 2% give 5.9%, and two give 4%. The spread is 0.5%.
	if share := float64(r.Voters.Dropouts) / float64(r.Voters.Arrived); share < 0.045 || share > 0.085 {
		t.Errorf("%.1f%% dropped out", 100*share)
	}
	expectEveryStep(t, r)
	m := manifestIn(t, o.Dir)
	expectNoReplicaLeft(t, m)
	expectHistoryStandsAlone(t, o.Dir, m, r)
	expectOnlyDocumentedFields(t, o.Dir)
}

// expectEveryStep fails if the replicas no longer log a line, or show a metric, that the timeline is made from.
func expectEveryStep(t *testing.T, r *report.Report) {
	t.Helper()
	for _, phase := range r.Timeline.Phases {
		if phase.Offices.Count == 0 || phase.Offices.Last >= figures.Unserved {
			t.Errorf("not every office finished the phase %q: %+v", phase.Name, phase.Offices)
		}
	}
	for _, name := range timeline.Timed {
		if r.Timeline.Replicas[name].Count == 0 {
			t.Errorf("no replica has timed a %s", name)
		}
	}
}

// expectOnlyDocumentedFields looks for each field of a status and each metric in
// the manual, since any other could be a count of choices.
func expectOnlyDocumentedFields(t *testing.T, dir string) {
	t.Helper()
	var manual string
	for _, page := range append(must.Get(filepath.Glob("../../../docs/*.md")), must.Get(filepath.Glob("../../../docs/reference/*.md"))...) {
		manual += string(must.Get(os.ReadFile(page)))
	}
	patterns := map[string]*regexp.Regexp{"/v1/status": regexp.MustCompile(`"(\w+)":`), "/metrics": regexp.MustCompile(`(?m)^# TYPE referendum_(\w+)`)}
	fields := map[string]string{}
	eachRecord(t, dir, func(h history.Record) {
		if a := h.Answer; a != nil && patterns[a.Name] != nil {
			for _, match := range patterns[a.Name].FindAllSubmatch(a.Body, -1) {
				fields[string(match[1])] = a.Name
			}
		}
	})
	if fields["tokens_issued"] == "" || fields["tokens_issued_total"] == "" {
		t.Errorf("the watched replicas showed only %v", fields)
	}
	for field, source := range fields {
		if !regexp.MustCompile("[`\"](referendum_|\\w+\\.)?" + field + `\b`).MatchString(manual) {
			t.Errorf("%s has %q, and the manual does not", source, field)
		}
	}
}

// expectHistoryStandsAlone checks the history's signed material against the
// manifest, as another program would.
func expectHistoryStandsAlone(t *testing.T, dir string, m *federation.Manifest, r *report.Report) {
	t.Helper()
	tokens, seals := map[[32]byte]bool{}, 0
	eachRecord(t, dir, func(h history.Record) {
		var err error
		switch {
		case h.Seal != nil && h.Seal.Signed != nil:
			_, err = record.OpenSeal(m, federation.ReadStatement(wire.NewReader(h.Seal.Signed)), nil)
			seals++
		case h.Voter != nil:
			for _, e := range h.Voter.Events {
				if receipt, malformed := record.ParseReceipt(e.Signed); e.What == history.Receipted && malformed == nil {
					tokens[cmp.Or(e.Token, receipt.Cast.Token)], err = true, errors.Join(err, receipt.Check(m, nil))
				}
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	if int64(len(tokens)) != r.Ballots.Saved || seals != 12+7+1 {
		t.Errorf("the history has %d receipts of %d, and %d seals", len(tokens), r.Ballots.Saved, seals)
	}
}

func TestEveryFaultAndHostileVoterWithFiveReplicas(t *testing.T) {
	long.Only(t)
	o := optionsFor(t, filepath.Join(scenariosDir, "gauntlet.json"))
	r := rehearse(t, o)
	dealt := map[string]bool{}
	for _, fault := range r.FaultsDealt {
		dealt[fault.Do] = true
	}
	if len(dealt) != 9 || r.Server.Processes != 60 || !slices.Equal(r.FailedOffices, []string{"M0005"}) {
		t.Errorf("faults %v, %d processes, failed offices %v", dealt, r.Server.Processes, r.FailedOffices)
	}
	refusals := map[string]bool{}
	eachRecord(t, o.Dir, func(h history.Record) {
		// P001 is cut off from its region until 28 s.
		if s := h.Seal; s != nil && s.Office == 0 && s.At < 28 {
			t.Errorf("the federal total came at %.1f s, through a cut uplink", s.At)
		}
		if v := h.Voter; v != nil {
			for _, e := range v.Events {
				refusals[string(v.Kind)+" "+e.Detail] = true
			}
		}
	})
	for _, want := range []string{"jammer blame", "ineligible not_on_roll", "double_request served", "double_cast served"} {
		if !refusals[want] {
			t.Errorf("no voter's record shows %q", want)
		}
	}
}

// The city is killed for good long after it has sealed, so the total counts it.
func TestATownThatDiedAfterItsSealIsAudited(t *testing.T) {
	long.Only(t)
	r := rehearse(t, optionsFor(t, filepath.Join("testdata", "dead-after-its-seal.json")))
	if len(r.FailedOffices) != 0 || r.Totals["rail"]["CITY"]["yes"] == 0 {
		t.Errorf("faults %v, failed offices %v, totals %v", r.FaultsDealt, r.FailedOffices, r.Totals)
	}
}

// Machine 1 runs only servers, and is stopped and started again. The largest
// office's voters run on both of the last two.
func TestSeveralMachines(t *testing.T) {
	long.Only(t)
	partials := onFiveMachines(t, "cluster.json")
	r := passed(t, partials...)
	if len(partials[3].Queues) != 1 || len(partials[4].Queues) != 1 || r.Server.Processes != 12 || r.Service.Count == 0 {
		t.Errorf("shared offices: %d and %d; server %+v; service %v", len(partials[3].Queues), len(partials[4].Queues), r.Server, r.Service)
	}
	if r.Enquiries.Made < r.Voters.Simulated*2/5 || r.Enquiries.Failed > r.Enquiries.Made/10 {
		t.Errorf("half of %d voters have browsers, and the enquiries are %+v", r.Voters.Simulated, r.Enquiries)
	}
	if without, err := report.Merge(partials[:4]); err != nil || without.Passed() {
		t.Errorf("a report without one machine's part passed: %v", err)
	}
}

// Two of each office's three replicas are off from 2 to 6 s. Machine 1 is started again at 3 s, and must wait.
func TestMachinesLosePower(t *testing.T) {
	long.Only(t)
	r := passed(t, onFiveMachines(t, "power.json")...)
	if len(r.FaultsDealt) != 4 || slices.ContainsFunc(r.FaultsDealt, func(f report.Fault) bool { return len(f.Replicas) != 2 }) {
		t.Errorf("faults: %+v", r.FaultsDealt)
	}
	if saved := r.Ballots.EachSecond[3:6]; slices.Max(saved) > 0 {
		t.Errorf("ballots were saved without a majority: %v", saved)
	}
	if r.AfterPower.Count == 0 || r.AfterPower.Count != r.ServiceFaulted.Count || r.Service.Count == 0 {
		t.Errorf("after the power %v; faulted %v; the others %v", r.AfterPower, r.ServiceFaulted, r.Service)
	}
}

// onFiveMachines rehearses with three machines for servers and two for voters. It stops machine 1 at 3 s, and starts it again.
func onFiveMachines(t *testing.T, name string) []*report.Partial {
	t.Helper()
	base, local := optionsFor(t, filepath.Join("testdata", name)), plan.Local()
	var list strings.Builder
	for i, role := range []string{"servers", "servers", "servers", "voters", "voters"} {
		fmt.Fprintf(&list, "%s:%d 2 %s\n", local.Name, local.Port+100*i, role)
	}
	hosts, err := plan.ParseHosts(list.String())
	if err != nil {
		t.Fatal(err)
	}
	opens := time.Now().Add(13 * time.Second)
	ctx, dismiss := context.WithCancel(t.Context())
	defer dismiss()
	partials := make([]*report.Partial, len(hosts))
	var running, reported sync.WaitGroup
	for index := range hosts {
		o := base
		o.Dir, o.Linger, o.Cluster = t.TempDir(), time.Hour, &stage.Cluster{Hosts: hosts, Index: index, Opens: opens}
		reported.Add(1)
		done := sync.OnceFunc(reported.Done)
		deliver := func(p *report.Partial) (err error) {
			defer done()
			var file bytes.Buffer
			if err = p.Write(&file); err == nil {
				partials[index], err = report.ReadPartial(&file)
			}
			return err
		}
		running.Go(func() {
			defer done()
			if index == 1 {
				interruptAt(ctx, t, o, opens.Add(3*time.Second))
			}
			if err := Run(ctx, o, deliver); err != nil {
				t.Errorf("machine %d: %v", index, err)
			}
		})
	}
	reported.Wait()
	dismiss()
	if running.Wait(); t.Failed() {
		t.FailNow()
	}
	return partials
}

func interruptAt(ctx context.Context, t *testing.T, o Options, at time.Time) {
	ctx, interrupt := context.WithCancel(ctx)
	defer time.AfterFunc(time.Until(at), interrupt).Stop()
	if err := Run(ctx, o, func(*report.Partial) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("an interrupted rehearsal returned %v", err)
	}
}

func TestADirectoryThatIsNotARehearsalsIsLeftAlone(t *testing.T) {
	o := optionsFor(t, "")
	precious := stage.Dir(o.Dir).ManifestFile()
	if err := os.WriteFile(precious, []byte("a real one"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := Run(t.Context(), o, nil)
	if kept, _ := os.ReadFile(precious); err == nil || string(kept) != "a real one" {
		t.Errorf("the error is %v, and the file holds %.20q", err, kept)
	}
}

func TestMoliseGivesTheMinistrysTotals(t *testing.T) {
	if !*molise {
		t.Skip("it has 128,000 voters in a minute: ask for it with -molise")
	}
	r := rehearse(t, optionsFor(t, filepath.Join(scenariosDir, "molise.json")))
	text, err := os.ReadFile(filepath.Join(scenariosDir, "molise-provinces.csv"))
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(rows) != 3 {
		t.Fatal("want a header and two provinces", err)
	}
	for _, row := range rows[1:] {
		for column, option := range rows[0][1:] {
			if got := r.Totals["giustizia"][row[0]][option]; strconv.FormatUint(got, 10) != row[1+column] {
				t.Errorf("province %s has %d for %s, and the ministry has %s", row[0], got, option, row[1+column])
			}
		}
	}
}
