package audit_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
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
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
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
	show(n, office, shown)
	return shown
}

func show(n *publictest.Network, office int, shown []*federation.Amendment) {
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

// A liar has given each office other amendments, on any of which its records may rest. Together they are more than one list can be sent with.
func TestAnArchivePassesWithAllThatALiarHasScattered(t *testing.T) {
	t.Parallel()
	n := publishTwoTowns(t)
	m, officials := n.Manifest, n.Officials[n.Manifest.Top]
	board, successor := m.FirstBoard(m.Top), officials[0]
	for i := range federation.MaxSuccessions { // as padding
		next := federationtest.Successor(i)
		board, successor = federationtest.Succeed(board, 0, next, successor, officials[1], officials[2]), next
	}
	for _, office := range []int{1, m.Top} {
		shown := make([]*federation.Amendment, federation.MaxAmendmentsBytes/2/len(board.Encode()))
		merkle.Spread(len(shown), func(from, to int) {
			for i := from; i < to; i++ {
				a := must.Get(federation.NewAmendment(m, &n.Secrets[0][2].Key, &successor, fmt.Sprintf("host-%d-%d.invalid:7100", office, i), federationtest.Opens))
				must.Do(errors.Join(a.Sign(m, &officials[1]), a.Sign(m, &successor, board)))
				shown[i] = a
			}
		})
		show(n, office, shown)
	}
	dir := archiveAsStranger(t, n)
	if size := must.Get(os.Stat(filepath.Join(dir, api.AmendmentsName))).Size(); size <= federation.MaxAmendmentsBytes {
		t.Errorf("the archive has only %d bytes of them", size)
	}
	wantFindings(t, must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})))
}

// replaceAllKeys returns the amendments of a town that has replaced all its keys before it made any seal or receipt, and has said so.
func replaceAllKeys(f *federationtest.Federation) []byte {
	m := f.Manifest.Unamended()
	var keys []sig.PrivateKey
	for replica := range m.Offices[0].Replicas {
		a, key := f.Amendment(federation.ReplicaID{Replica: replica}, "moved.invalid:7100")
		must.Do(m.Amend(m.EncodeAmendments(a)))
		keys = append(keys, key)
	}
	must.Do(m.Amend(f.SignCutoff(0, m.SealsCutoff(0, nil), keys[:2]...)))
	return m.EncodeAmendments(m.Amendments()...)
}

// All keys of a town were replaced when the vote opened, and their thief has made its seal.
func TestASealThatOnlyReplacedKeysHaveSignedFailsTheAudit(t *testing.T) {
	t.Parallel()
	n := publishTwoTowns(t)
	dir := archiveAsStranger(t, n)
	must.Do(os.WriteFile(filepath.Join(dir, api.AmendmentsName), replaceAllKeys(n.Federation), 0o600))
	if report := must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})); !strings.Contains(fmt.Sprint(report.Findings), "has disowned it") {
		t.Errorf("the thief's seal passes, with the findings %v", report.Findings)
	}
}

// Such a receipt would pass for proof that the town has dropped a ballot.
func TestAReceiptThatOnlyReplacedKeysHaveSignedProvesNothing(t *testing.T) {
	t.Parallel()
	known.Bug(t, "two-old-keys", "the thief's receipt passes")
	f := federationtest.New(federationtest.Flat(40, 40))
	if must.Do(f.Manifest.Amend(replaceAllKeys(f))); f.Manifest.CheckMajority(record.PurposeReceipt, f.Majority(0, record.PurposeReceipt, nil), nil) == nil {
		t.Error("the thief's receipt passes")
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
