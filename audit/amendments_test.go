package audit_test

import (
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/server/public/publictest"
	"referendum/internal/transport"
	"referendum/record"
)

// flooder is a server whose office signs amendments without end.
var flooder = federation.ReplicaID{Office: 0, Replica: 2}

// publishTwoTowns returns a vote that both its towns and its top office have sealed.
func publishTwoTowns(t *testing.T) *publictest.Network {
	n := publictest.Start(t, federationtest.New(federationtest.Flat(40, 40)))
	for town := range 2 {
		box := record.NewBox(n.Manifest, town, 0)
		box.Close(federationtest.Closes, true)
		n.SealLog(box.Seal())
	}
	n.SealParent(n.Manifest.Top, 0)
	return n
}

// showAmendments has an office show some amendments of the flooder that no other office has.
func showAmendments(n *publictest.Network, office, count int) (shown []*federation.Amendment) {
	for i := range count {
		a, _ := n.Amendment(flooder, fmt.Sprintf("host-%d-%d.invalid:7100", office, i))
		shown = append(shown, a)
	}
	for replica := range n.Manifest.Offices[office].Replicas {
		n.Wrap(federation.ReplicaID{Office: office, Replica: replica}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(api.AmendmentsHeader, "changed")
				if path.Base(r.URL.Path) == api.AmendmentsName {
					_, _ = w.Write(n.Manifest.EncodeAmendments(shown...))
				} else {
					next.ServeHTTP(w, r)
				}
			})
		})
	}
	return shown
}

// archiveAsStranger downloads a vote with a manifest that the servers do not share.
func archiveAsStranger(t *testing.T, n *publictest.Network) (dir string) {
	client := remote.NewClient(n.Manifest.Unamended(), remote.ClientConfig{Dial: n.Dial})
	defer client.Close()
	dir = t.TempDir()
	must.Get(audit.Download(t.Context(), client, dir, audit.Options{}))
	return dir
}

// An honest office's records may rest on the one amendment that it shows, so the archive must have that beyond the limit.
func TestAnOfficeCannotFloodAnArchiveWithItsAmendments(t *testing.T) {
	t.Parallel()
	n := publishTwoTowns(t)
	showAmendments(n, flooder.Office, 3*federation.MaxServerAmendments)
	needed := showAmendments(n, 1, 1)[0]
	archive := must.Get(audit.OpenArchive(archiveAsStranger(t, n)))
	if m := archive.Manifest(); len(m.Amendments()) > federation.MaxServerAmendments+1 || !m.Knows(needed) {
		t.Errorf("the archive has %d amendments, and that of the honest office: %t", len(m.Amendments()), m.Knows(needed))
	}
	wantFindings(t, must.Get(audit.Run(t.Context(), archive, audit.Options{})))
}

func TestAnOfficeCannotFloodAServerThatAsksForItsNewKey(t *testing.T) {
	t.Parallel()
	n := publishTwoTowns(t)
	showAmendments(n, flooder.Office, 2*federation.MaxServerAmendments)
	m := n.Manifest.Unamended()
	err := transport.DialFunc(n.Dial).LearnAmendments(t.Context(), m, flooder)
	if len(m.Amendments()) != federation.MaxServerAmendments {
		t.Errorf("it has learned %d amendments: %v", len(m.Amendments()), err)
	}
}

// Each honest office keeps to the limit, so this takes hundreds of them to fill an archive.
func TestAnArchiveDoesNotGrowWithEachOfficeThatALiarHasFlooded(t *testing.T) {
	t.Parallel()
	known.Bug(t, "scattered-amendments", "the archive has 32 amendments of one server")
	n := publishTwoTowns(t)
	showAmendments(n, 1, federation.MaxServerAmendments)
	showAmendments(n, n.Manifest.Top, federation.MaxServerAmendments)
	if kept := must.Get(audit.OpenArchive(archiveAsStranger(t, n))).Manifest().Amendments(); len(kept) > federation.MaxServerAmendments {
		t.Errorf("the archive has %d amendments of one server", len(kept))
	}
}

// All keys of a town were replaced when the vote opened, and their thief has made its seal.
func TestASealThatOnlyReplacedKeysHaveSignedFailsTheAudit(t *testing.T) {
	t.Parallel()
	known.Bug(t, "two-old-keys", "the thief's seal passes, with a note: true")
	n := publishTwoTowns(t)
	dir := archiveAsStranger(t, n)
	var amendments []*federation.Amendment
	for replica := range n.Manifest.Offices[0].Replicas {
		a, _ := n.Amendment(federation.ReplicaID{Replica: replica}, "moved.invalid:7100")
		amendments = append(amendments, a)
	}
	must.Do(os.WriteFile(filepath.Join(dir, api.AmendmentsName), n.Manifest.EncodeAmendments(amendments...), 0o600))
	if report := must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})); len(report.Findings) == 0 {
		t.Errorf("the thief's seal passes, with a note: %t", isNoted(report, "a key that signed its seal has been replaced"))
	}
}

// The top office answers only once the reader has heard of an amendment, as one does that has moved.
func TestAnOfficeIsAskedAgainOnceItsTownsHaveShownAmendments(t *testing.T) {
	t.Parallel()
	n := publishTwoTowns(t)
	showAmendments(n, 1, 1)
	m := n.Manifest.Unamended()
	wrapOffice(n, m.Top, func(*http.Request) bool { return len(m.Amendments()) > 0 })
	client := remote.NewClient(m, remote.ClientConfig{Dial: n.Dial})
	defer client.Close()
	wantFindings(t, recount(t, client))
}
