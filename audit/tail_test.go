package audit_test

import (
	"maps"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

// The second verifier's tests hold both programs to each rule of a log's tail.
// These follow a tail from the box that seals it, across tiles, to the report.
func TestTheTailOfALogIsRecounted(t *testing.T) {
	const voters, spare = 700, 700 // the first place of the reserve
	f := federationtest.New(federationtest.Spec{Offices: []federationtest.Office{
		{ID: "A", Parent: "TOP", Voters: voters, Reserve: 40}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"},
	}})
	m, roll := f.Manifest, f.Rolls[0]
	replace := func(box *record.Box, lost, by int) {
		c := record.Cancellation{Credential: roll.Key(lost), Cause: record.Lost, Replacement: roll.Key(by)}
		box.Order(recordtest.Signed(f, must.Get(record.NewCancellation(m, 0, c))))
	}
	r := play(f, 0, voters-35, 40, 1) // five of its members are of the reserve
	audited := func(replaced int) (report *audit.Report, notServed int) {
		n, box := publictest.Start(t, f), record.NewBox(m, 0, 0)
		n.Offices[0].Change(func() { n.Offices[0].Transcripts[r.Result.Run] = r.transcript })
		skipped := record.Encrypt(recordtest.Key(f, 0, 0), r.Result.Run, 0, r.Seats[0].Secrets[0], record.NoAnswer(m, 0))
		box.Save(r.batch(0), recordtest.Intake(recordtest.Key(f, 0, 0), box, skipped))
		for i := range 1200 {
			box.NotServed(recordtest.Request(f, 0, 10+i%600))
		}
		for i := range replaced {
			replace(box, i, spare+i)
		}
		box.Order(recordtest.Signed(f, must.Get(record.NewExtension(m, 2, record.Extension{Closes: federationtest.Closes.Add(time.Hour), Reason: "Snow"}))))
		n.SealLog(box.Seal())
		sealRuns(n, 1)
		n.SealParent(2, 0)
		return must.Get(audit.Run(t.Context(), n.Client(), audit.Options{NotServed: func(int, int, sig.PublicKey) { notServed++ }})), notServed
	}

	report, notServed := audited(5)
	wantFindings(t, report)
	if total := report.Proven()[2]; total.NotServed != 600 || notServed != 600 || total.NoAnswer != 1 || total.Ballots() != 0 {
		t.Errorf("saw %d requests, and the total is %+v", notServed, total.Tally)
	}
	if c := report.Changes; len(c) != 1 || !maps.Equal(c[0].Cancelled, map[record.Cause]int{record.Lost: 5}) || c[0].Extensions[0].Reason != "Snow" {
		t.Errorf("the changes are %+v", c)
	}
	report, _ = audited(4)
	wantFindings(t, report, "invalid: office A, referendum federal: credential 704 of the roll has a token")
}
