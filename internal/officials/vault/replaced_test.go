package vault

import (
	"strings"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// The question "local" had closed when the first vote was withdrawn, so no correction has it.
func TestSecretsStayWhileAQuestionOfACorrectedVoteLacksItsTotal(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(40, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "federal", Question: "A railway?"}, {ID: "local", Question: "A park?", District: "M1"}}
	first := federationtest.New(spec)
	spec.Referenda, spec.Replaces = spec.Referenda[:1], first.Manifest.Hash
	second := federationtest.New(spec).Manifest
	spec.Replaces = second.Hash
	third, n := federationtest.New(spec).Manifest, publictest.Start(t, first)
	third.Offices[0].ID, third.Offices[0].Exchange = "RENAMED", first.Manifest.Offices[0].Exchange
	expect := func(want string, afterStop time.Duration, abandoned []string, earlier ...audit.Source) {
		t.Helper()
		corrected, err := Corrected(third, earlier)
		if err == nil {
			err = CheckReplaced(t.Context(), third, corrected, 0, abandoned, federationtest.Closes.Add(third.Mixing.Overtime+afterStop))
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	expect(second.Fingerprint(), 0, nil)
	expect(first.Manifest.Fingerprint(), 0, nil, noArchive{second})
	expect("must name its archive", 0, nil, noArchive{second}, noArchive{first.Manifest})
	expect("office M1, referendum local", 0, nil, noArchive{second}, n.Client())
	expect("cannot be abandoned", record.MaxExtension-time.Second, []string{"local"}, noArchive{second}, n.Client())
	expect("", record.MaxExtension, []string{"local"}, noArchive{second}, noArchive{first.Manifest})
	box := record.NewBox(first.Manifest, 1, 1)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	n.File(recordtest.Certified(first, must.Get(record.NewBook(first.Manifest, 1, 1).Certify(n.Offices[1].Referenda[1].Seal, ""))))
	expect("", 0, nil, noArchive{second}, n.Client())
}
