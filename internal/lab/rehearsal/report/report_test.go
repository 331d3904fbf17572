package report

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/sig"
)

func partials(t testing.TB) []*Partial {
	t.Helper()
	source, err := scenario.Read("")
	if err != nil {
		t.Fatal(err)
	}
	return []*Partial{
		{Scenario: source, Machine: 0, Machines: 2, Tally: figures.NewTally(), Seen: []history.Seal{{At: 25, Hash: []byte{1}}}},
		{Scenario: source, Machine: 1, Machines: 2, Tally: figures.NewTally(), Seen: []history.Seal{{At: 24.5, Hash: []byte{1}}}},
	}
}

func TestTheReportHasEveryDocumentedField(t *testing.T) {
	r, err := Merge(partials(t))
	if err != nil || !r.Passed() || r.Total != 0.5 {
		t.Fatalf("%+v, %v", r, err)
	}
	text, err := json.Marshal(r)
	var fields map[string]any
	if err != nil || json.Unmarshal(text, &fields) != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(`violations totals failed_offices total_s
		counted.all.share counted.receipt_in_no_total counted.worst_office counted.worst_10s.share busiest.dials_per_served busiest.backlog_worst_10s_per_s
		voters.arrived voters.voted voters.voted_share voters.uncounted voters.stranded voters.unserved voters.timed_out ballots.saved ballots.per_s
		ballots.lodged ballots.joint_share steady_wait_s.p99 leave_s.p99 wait_s.p50 ideal_fill_s.p99 service_s.p99 service_faulted_s.max return_s.p50
		anonymity.min anonymity.p1 anonymity.p50 anonymity.alone runs.issued runs.void runs.blamed_honest
		proofs.verified proofs.per_s proofs.p99_ms audit.ballots_per_cpu_s audit.seconds audit.bytes
		server.processes server.ballots_per_cpu_s server.rss_mb_p50 server.rss_mb_max
		generator.lag_p99_s generator.cpu_ms_per_voter generator.bytes_per_voter`) {
		var value any = fields
		for name := range strings.SplitSeq(path, ".") {
			object, _ := value.(map[string]any)
			value = object[name]
		}
		if value == nil {
			t.Errorf("%s is missing", path)
		}
	}
}

func TestWhatOneMachineFoundFailsTheWhole(t *testing.T) {
	for name, spoil := range map[string]func(*Partial){
		"a violation":      func(p *Partial) { p.Violations = []string{"lost"} },
		"a problem":        func(p *Partial) { p.Problems = []string{"no total"} },
		"a different seal": func(p *Partial) { p.Seen[0].Hash = []byte{2} },
	} {
		both := partials(t)
		spoil(both[1])
		if r, err := Merge(both); err != nil || r.Passed() {
			t.Errorf("%s passed: %v", name, err)
		}
	}
}

func TestAClaimIsHeldAgainstTheListThatAnotherMachineRead(t *testing.T) {
	both, at := partials(t), check.Place{Office: 11}
	both[0].Totals = map[check.Place]check.Total{at: {Listed: map[sig.PublicKey]bool{{1}: true}}}
	both[1].Claims = []check.Claim{{Place: at, Credential: sig.PublicKey{1}, OutOfTime: true}, {Place: at, Credential: sig.PublicKey{2}, OutOfTime: true}}
	if r, err := Merge(both); err != nil || r.Voters.Uncounted != 1 || len(r.Violations) != 1 {
		t.Errorf("%+v, %v", r, err)
	}
	both[0].Totals[at] = check.Total{Tally: record.Tally{Uncounted: 9}}
	if r, err := Merge(both); err != nil || r.Voters.Uncounted != 2 || len(r.Violations) != 0 || len(r.CouldNotCount) != 1 {
		t.Errorf("with a seal that could not count: %+v, %v", r, err)
	}
}

func TestTheMachineThatLaggedIsNamed(t *testing.T) {
	both := partials(t)
	both[0].Load, both[1].Load = Load{Host: "alpha", Peak: 0.5}, Load{Machine: 1, Host: "beta", Peak: 0.8}
	for range 1000 {
		both[0].Tally.Of(figures.Lag).Add(0.001)
	}
	both[1].Tally.Of(figures.Lag).Add(2)
	if r, err := Merge(both); err != nil || len(r.Notes) != 1 || !strings.Contains(r.Notes[0], "machine 1 (beta) lagged") {
		t.Errorf("%+v, %v", r, err)
	}
}

func TestARehearsalThatCollapsedDoesNotPass(t *testing.T) {
	for name, test := range map[string]struct {
		lag     float64
		busy    float64
		keptOut int64 // of 100
		passes  bool
	}{
		"a collapse":                  {6, 0.5, 30, false},
		"one of the replicas alone":   {0.3, 0.99, 19, false},
		"a standstill that it got by": {6, 0.99, 1, true},
		"an office that was down":     {0.05, 0.5, 30, true},
	} {
		both := partials(t)
		both[1].Load.Peak = test.busy
		tally := both[1].Tally
		tally.Of(figures.Lag).Add(test.lag)
		tally.Counts[figures.Servable], tally.Counts[figures.KeptOut] = 100, test.keptOut
		if r, err := Merge(both); err != nil || r.Passed() != test.passes {
			t.Errorf("%s: %+v, %v", name, r, err)
		}
	}
}

func TestPartialsThatDoNotBelongTogetherAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Partial){
		"another manifest": func(p *Partial) { p.Manifest[0] = 1 },
		"the same machine": func(p *Partial) { p.Machine = 0 },
	} {
		both := partials(t)
		spoil(both[1])
		if _, err := Merge(both); err == nil {
			t.Errorf("%s was merged", name)
		}
	}
}

func FuzzReadPartial(f *testing.F) {
	var file bytes.Buffer
	if err := partials(f)[0].Write(&file); err != nil {
		f.Fatal(err)
	}
	sound := file.Bytes()
	f.Add(sound)
	f.Add(sound[:len(sound)-1])
	f.Add([]byte("{}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := ReadPartial(bytes.NewReader(data))
		if bytes.HasPrefix(sound, data) && (err == nil) != (len(data) == len(sound)) {
			t.Errorf("%d bytes of %d gave %v", len(data), len(sound), err)
		}
	})
}

func TestOnlyAPoolThatSavedNothingAndListsVotersIsBelowItsFloor(t *testing.T) {
	for _, test := range []struct {
		tally record.Tally
		pools int
	}{{record.Tally{NotServed: 4}, 1}, {record.Tally{Tokens: 30, NotServed: 4}, 0}, {record.Tally{}, 0}} {
		both := partials(t)
		both[0].Totals = map[check.Place]check.Total{{Office: 0}: {Tally: test.tally}, {Office: 11}: {Tally: test.tally}}
		if r, err := Merge(both); err != nil || len(r.BelowFloor) != test.pools {
			t.Errorf("with %+v: %+v, %v", test.tally, r, err)
		}
	}
}
