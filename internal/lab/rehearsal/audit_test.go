package rehearsal

import (
	"context"
	"io"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/stage"
	"referendum/record"
)

// Voters who wait for an answer can use up the time that is left after the total.
func TestAnAuditThatHadNoTimeIsAProblem(t *testing.T) {
	s := must.Get(must.Get(scenario.Read("")).Load())
	r := newRun(Options{Progress: io.Discard})
	r.Stage = &stage.Stage{Plan: must.Get(plan.New(s, []plan.Host{plan.Local()}))}
	r.Manifest = must.Get(r.Plan.Manifest(must.Get(stage.Prepare(t.Context(), s)), time.Now().Truncate(time.Second).UTC()))
	r.client = remote.NewClient(r.Manifest, remote.ClientConfig{})
	defer r.client.Close()
	r.totals[0] = &record.SignedSeal{Seal: &record.Seal{}}
	over, end := context.WithCancel(t.Context())
	end()
	if r.audit(over, over, check.NewLogs()); len(r.partial.Problems) == 0 {
		t.Error("nothing was audited, and the run counts as ended")
	}
}
