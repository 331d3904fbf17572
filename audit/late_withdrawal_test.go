package audit_test

import (
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
)

// M1 has failed and made no return. Its withdrawal reached the district's log after the total was sealed, and its voters could turn the outcome.
func TestAnArchiveHasAWithdrawalThatCameAfterTheTotal(t *testing.T) {
	t.Parallel()
	known.Bug(t, "archive-lacks-a-late-withdrawal", "the archive names no withdrawal")
	v := publictest.Start(t, federationtest.New(federationtest.Flat(45, 100)))
	top := v.Manifest.Top
	sealRuns(v, 0, play(v.Federation, 0, 0, 40, 1))
	v.SealParent(top, 0)
	district := v.Offices[top]
	district.Change(func() {
		district.Standing = []api.ReferendumStatus{{ID: v.Manifest.Referenda[0].ID, WithdrawnAt: []string{"M1"}}}
	})
	read := func(source results.Source) *results.Result {
		return must.Get(results.NewReader(source).Patient().Read(t.Context(), 0, top, results.Alone))
	}
	if live := read(results.Live(v.Client())); live.Outcome.Ground != record.WasWithdrawn {
		t.Fatalf("the running offices give %+v", live.Outcome)
	}
	dir := t.TempDir()
	must.Get(audit.Download(t.Context(), v.Client(), dir, audit.Options{}))
	if archived := read(results.Archived(must.Get(audit.OpenArchive(dir)))); archived.Outcome.Ground != record.WasWithdrawn {
		t.Errorf("the archive names no withdrawal, and gives the outcome %s", archived.Outcome.Ground)
	}
}
