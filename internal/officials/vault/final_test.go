package vault

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// M0 has no part in M1's own question, but is a holder of its keys.
func TestSecretsStayWhileAnyCountCouldNeedThem(t *testing.T) {
	const federal, local, top = 0, 1, 2
	spec := federationtest.Flat(40, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "federal"}, {ID: "local", District: "M1"}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	seal := func(office, referendum int, orders ...*record.Order) {
		box := record.NewBox(f.Manifest, office, referendum)
		for _, order := range orders {
			box.Order(recordtest.Signed(f, order))
		}
		box.Close(federationtest.Closes, orders == nil)
		n.SealLog(box.Seal())
	}
	expect := func(want string, afterStop time.Duration, abandoned ...int) {
		t.Helper()
		err := CheckFinal(t.Context(), n.Client(), 0, abandoned, federationtest.Closes.Add(f.Manifest.Mixing.Overtime+afterStop))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	seal(0, federal)
	seal(1, federal)
	expect("office TOP, referendum federal", record.MaxExtension, local)
	total := n.SealParent(top, federal)
	expect("could never be binding", record.MaxExtension, local)
	n.File(recordtest.Certified(f, must.Get(record.NewBook(f.Manifest, top, federal).Certify(total, ""))))
	expect("office M1, referendum local", 0)
	expect("cannot be abandoned", record.MaxExtension-time.Second, local)
	expect("", record.MaxExtension, local)
	seal(1, local, must.Get(record.NewWithdrawal(f.Manifest, top, record.Withdrawal{Reason: "A misprint"})))
	expect("local was withdrawn", 0)
	expect("--abandon local", 0)
	expect("", record.MaxExtension, local)
}

// M1 is recorded as failed before anybody above has heard of its withdrawal.
func TestSecretsStayForACorrectionAfterAWithdrawalThatBecameKnownLate(t *testing.T) {
	t.Parallel()
	const top = 2
	f := federationtest.New(federationtest.Flat(40, 40))
	for word, tell := range map[string]func(*publictest.Network){
		"return": func(n *publictest.Network) {
			none := recordtest.Via(recordtest.PaperCount(f, "M1", 0, 0, 0), top)
			none.Withdrawn = true
			n.File(recordtest.Returned(f, none))
		},
		"seal": func(n *publictest.Network) {
			box := record.NewBox(f.Manifest, 1, 0)
			box.Order(recordtest.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 1, record.Withdrawal{Reason: "A misprint"}))))
			box.Close(federationtest.Closes, false)
			n.SealLog(box.Seal())
		},
	} {
		n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
		box.Close(federationtest.Closes, true)
		n.SealLog(box.Seal())
		n.SealParent(top, 0)
		tell(n)
		if err := CheckFinal(t.Context(), n.Client(), 0, nil, federationtest.Closes); err == nil || !strings.Contains(err.Error(), "was withdrawn, and a correction") {
			t.Errorf("after the town's %s: %v", word, err)
		}
	}
}

func TestTheKeepersOfATownsHoldersKeepTheirSecretsForItsCount(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(slices.Repeat([]int{40}, 12)...)
	spec.Referenda = []federation.DraftReferendum{{ID: "local", District: "M0"}}
	m := federationtest.New(spec).Manifest
	for _, holder := range m.Holders(0) {
		for _, keeper := range m.KeeperOffices(holder) {
			if CheckFinal(t.Context(), noArchive{m}, keeper, nil, federationtest.Closes) == nil {
				t.Errorf("%s may destroy its secrets, though %s needs it to record the closing", m.Offices[keeper].ID, m.Offices[holder].ID)
			}
		}
	}
}

// An office without secrets never starts again, so it could take no return and no certificate.
func TestSecretsStayUntilThePaperBallotsAreCertified(t *testing.T) {
	t.Parallel()
	const top = 1
	spec := federationtest.Flat(40)
	spec.Referenda = []federation.DraftReferendum{{ID: "federal", PaperCloses: federationtest.Closes}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	box := record.NewBox(f.Manifest, 0, 0)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	n.SealParent(top, 0)
	check := func() error { return CheckFinal(t.Context(), n.Client(), top, nil, federationtest.Closes) }

	if err := check(); err == nil || !strings.Contains(err.Error(), "paper ballots of federal") {
		t.Errorf("before any return: %v", err)
	}
	n.File(recordtest.Returned(f, recordtest.PaperCount(f, "M0", 20, 15, 0)))
	if err := check(); err == nil || !strings.Contains(err.Error(), "paper ballots of federal") {
		t.Errorf("before the certificate: %v", err)
	}
	district := n.Offices[top].Referenda[0]
	n.File(recordtest.Certified(f, must.Get(district.Book.Certify(district.Seal, ""))))
	if err := check(); err != nil {
		t.Errorf("after the certificate: %v", err)
	}
}

// M0 has closed an hour late, M1 has no seal, and each office is a keeper of the others.
func TestTheDayOfNoticesRunsFromTheLastClose(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Flat(40, 40))
	n, closed := publictest.Start(t, f), federationtest.Closes.Add(time.Hour)
	box := record.NewBox(f.Manifest, 0, 0)
	box.Order(recordtest.Signed(f, must.Get(record.NewExtension(f.Manifest, 0, record.Extension{Closes: closed, Reason: "Snow"}))))
	box.Close(closed, true)
	n.SealLog(box.Seal())
	for office := range f.Manifest.Offices {
		if end := NoticesEnd(t.Context(), n.Client(), office); !end.Equal(closed.Add(record.NoticeTime)) {
			t.Errorf("office %d must wait until %v", office, end)
		}
	}
}
