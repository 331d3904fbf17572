package vault

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/disklog"
	"referendum/internal/node/returns"
	"referendum/internal/officials/setup"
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
	repeated := federation.EarlierQuestion{ID: "federal", Fate: federation.Repeated, As: "federal"}
	spec.Earlier = []federation.EarlierVote{{Hash: spec.Replaces, Questions: []federation.EarlierQuestion{repeated, {ID: "local", Fate: federation.Finished}}}}
	second := federationtest.New(spec).Manifest
	spec.Replaces, spec.Earlier = second.Hash, []federation.EarlierVote{{Hash: second.Hash, Questions: []federation.EarlierQuestion{repeated}}, spec.Earlier[0]}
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

func TestSecretsStayWhileACorrectedVotesArchiveLacksARecount(t *testing.T) {
	t.Parallel()
	const town, top = 0, 1
	spec := federationtest.Flat(40)
	spec.Offices[town].Paper = 35
	f := federationtest.New(spec)
	m, n, box := f.Manifest, publictest.Start(t, f), record.NewBox(f.Manifest, town, 0)
	spec.Referenda, spec.Replaces = []federation.DraftReferendum{{ID: "park", Question: "A park?"}}, m.Hash
	correction := federationtest.New(spec).Manifest
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	seal := n.SealParent(top, 0)
	var archives []audit.Source
	var certificate record.Filing
	for i, yes := range []uint64{20, 15} {
		n.File(recordtest.Returned(f, recordtest.Revised(recordtest.PaperCount(f, "M0", yes, 35-yes, 0), i+1)))
		certificate = recordtest.Certified(f, must.Get(n.Offices[top].Referenda[0].Book.Certify(seal, "")))
		n.File(certificate)
		dir := t.TempDir()
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		archives = append(archives, must.Get(audit.OpenArchive(dir)))
	}
	entry := record.AppendFiling(seal.Statement.Append([]byte{returns.EntryMark, 6}), certificate)
	d := setup.Directory{Path: t.TempDir()}
	must.Do(os.WriteFile(d.ManifestFile(), m.Encode(), 0o600))
	must.Do(os.WriteFile(filepath.Join(d.Path, "secrets"), f.Secrets[top][0].Encode(), 0o600))
	must.Do(os.Rename(stoppedWith(t, m, top, disklog.LogFile, entry).data, d.DataDir()))
	_, copies, err := FindCopies(correction, []string{d.Path}, m)
	must.Do(err)
	if err := CheckReplaced(t.Context(), correction, archives[:1], top, nil, time.Now(), copies...); err == nil || !strings.Contains(err.Error(), "lacks a certificate") {
		t.Errorf("with the old archive: %v", err)
	}
	must.Do(CheckReplaced(t.Context(), correction, archives[1:], top, nil, time.Now(), copies...))
}
