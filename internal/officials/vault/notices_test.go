package vault

import (
	"os"
	"path/filepath"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
)

// The day of notices is long over by this machine's clock, and no replica's disk is at hand.
func TestSecretsStayUntilTheArchiveHasATownsLastNotice(t *testing.T) {
	t.Parallel()
	const town, top = 0, 1
	f := federationtest.New(federationtest.Flat(40))
	m, n, box := f.Manifest, publictest.Start(t, f), record.NewBox(f.Manifest, town, 0)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	n.SealParent(top, 0)
	notices := []record.KeptOut{record.SignKeptOut(m, town, new(f.Credentials[town][0].Key()), federation.Lane(0))}
	mayDestroy := func(dir string) bool {
		archive := must.Get(audit.OpenArchive(dir))
		atTown, atKeeper := CheckNoticesEnded(t.Context(), archive, town, nil), CheckNoticesEnded(t.Context(), archive, top, nil)
		if (atTown == nil) != (atKeeper == nil) {
			t.Errorf("at the town: %v; at its keeper: %v", atTown, atKeeper)
		}
		must.Do(CheckNoticesEnded(t.Context(), archive, top, []int{0}))
		return atKeeper == nil
	}
	var dir string
	for _, c := range []struct {
		said   api.KeptOutStatus
		served int
		may    bool
	}{
		{api.KeptOutStatus{Notices: 1}, 1, false},
		{api.KeptOutStatus{Notices: 1, Ended: true}, 0, false},
		{api.KeptOutStatus{Notices: 1, Ended: true}, 1, true},
	} {
		o := n.Offices[town]
		o.Change(func() {
			o.Standing, o.Referenda[0].KeptOut = []api.ReferendumStatus{{ID: m.Referenda[0].ID, KeptOut: &c.said}}, notices[:c.served]
		})
		dir = t.TempDir()
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		if mayDestroy(dir) != c.may {
			t.Errorf("%+v: it is otherwise", c)
		}
	}
	must.Do(os.RemoveAll(filepath.Join(dir, "offices", m.Offices[town].ID, api.ReferendumName(m, 0, api.KeptOutName))))
	if mayDestroy(dir) {
		t.Error("an archive that has lost the notice passes")
	}
}
