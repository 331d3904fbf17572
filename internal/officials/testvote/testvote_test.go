package testvote

import (
	"strings"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/record"
	"referendum/voter/native"
)

func TestATestOnRealProcesses(t *testing.T) {
	t.Parallel()
	f := livetest.StartTest(t)
	m, codes := f.Manifest, f.TestCodes(livetest.Home)
	client := remote.NewClient(m, remote.ClientConfig{Patience: time.Minute})
	defer client.Close()
	cast := must.Get(Cast(t.Context(), m, codes, native.Transport{Manifest: m}))
	if cast.Shuffled+cast.Lodged != len(codes) {
		t.Fatalf("the codes ended as %+v", cast)
	}
	if again := must.Get(Cast(t.Context(), m, codes, native.Transport{Manifest: m})); again.Earlier != len(codes) {
		t.Errorf("the second time, the codes ended as %+v", again)
	}
	if early := must.Get(Report(t.Context(), client, livetest.Home)); early[0].Outcome == Passed {
		t.Errorf("before the close: %v", early)
	}

	f.CloseVote()
	test, _ := m.Test()
	must.Get(client.WaitSeal(t.Context(), m.Top, test))
	verdicts := must.Get(Await(t.Context(), client, m.Top, time.Minute))
	t.Logf("%+v\n%v", cast, verdicts)
	// On a very slow machine every code may have lodged, and the report must then say so.
	if len(verdicts) != 3 || verdicts[0].Outcome != Passed || (verdicts[1].Outcome == Passed) != (cast.Shuffled > 0) || verdicts[2].Outcome != NotTested {
		t.Errorf("after %+v the report is %v", cast, verdicts)
	}
}

func TestAReportSaysWhatFailedInABox(t *testing.T) {
	spec := federationtest.Flat(1)
	spec.Test.Codes = 1
	m := federationtest.New(spec).Manifest
	j := judge{m: m, test: &m.Referenda[1], recount: &audit.TestReport{Expected: map[int][]uint64{0: {50, 20}}}}
	for want, tally := range map[string]record.Tally{
		"passed A 50 and B 20, as cast":            {Tokens: 70, Lodged: 30, Counts: []uint64{50, 20}},
		"FAILED it counted A 20 and B 50":          {Tokens: 70, Lodged: 30, Counts: []uint64{20, 50}},
		"FAILED it counted A 49 and B 20":          {Tokens: 70, Lodged: 29, Counts: []uint64{49, 20}, Spoilt: 1},
		"FAILED its count is right, but no ballot": {Tokens: 70, Lodged: 70, Counts: []uint64{50, 20}},
		"FAILED 3 test codes asked in time":        {Tokens: 70, Lodged: 30, Counts: []uint64{50, 20}, NotServed: 3},
		"FAILED only 5 test codes came":            {Counts: []uint64{0, 0}, NotServed: 5},
	} {
		if outcome, detail := j.judgeBox(&record.SignedSeal{Seal: &record.Seal{Tally: tally}}); !strings.HasPrefix(string(outcome)+" "+detail, want) {
			t.Errorf("got %s %s, want %s", outcome, detail, want)
		}
	}
}

func TestNoResidentsCodeIsCast(t *testing.T) {
	spec := federationtest.Flat(1)
	spec.Test.Codes = 1
	f := federationtest.New(spec)
	if _, err := votersOf(f.Manifest, []federation.Credential{f.TestCodes(0)[0], f.Credentials[0][0]}); err == nil {
		t.Error("a resident's code was taken")
	}
}
