package withdrawals

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

var twoTowns = federationtest.New(federationtest.Flat(1, 1))

var top = twoTowns.Signer(twoTowns.Manifest.Top, 0)

func reportOf(town, ordered int) []byte {
	order := must.Get(record.NewWithdrawal(twoTowns.Manifest, ordered, record.Withdrawal{Reason: "A misprint"}))
	recordtest.Signed(twoTowns, order)
	return newReport(town, 1, order)
}

func TestOnlyMostOfATownCanReportItsWithdrawal(t *testing.T) {
	for name, c := range map[string]struct {
		report []byte
		from   []federation.ReplicaID
		logged bool
	}{
		"two replicas":         {reportOf(0, 0), []federation.ReplicaID{{}, {Replica: 1}}, true},
		"one replica, twice":   {reportOf(0, 0), []federation.ReplicaID{{}, {}}, false},
		"another town":         {reportOf(0, 0), []federation.ReplicaID{{Office: 1}, {Office: 1, Replica: 1}}, false},
		"another town's order": {reportOf(0, 1), []federation.ReplicaID{{}, {Replica: 1}}, false},
	} {
		proposed := false
		l := New(Config{Signer: top, Propose: func([]byte) error {
			proposed = true
			return nil
		}})
		l.Changed(replica.Status{Ready: true})
		for _, id := range c.from {
			l.Peer(id, twoTowns.Signer(id.Office, id.Replica).Statement(purposeReport, c.report).Append(nil))
		}
		if proposed != c.logged {
			t.Errorf("%s: it is proposed: %v", name, proposed)
		}
	}
}

func FuzzReport(f *testing.F) {
	f.Add(reportOf(0, 0))
	f.Fuzz(func(_ *testing.T, report []byte) {
		l := New(Config{Signer: top})
		l.Changed(replica.Status{Ready: true})
		l.Judge(replica.Entry{Data: report})
		l.Offer(report)
	})
}
