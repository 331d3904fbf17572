package voter_test

import (
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
	"referendum/voter/native"
)

func TestABallotOfAWithdrawnVoteIsNotCalledCounted(t *testing.T) {
	c := newCount()
	n, receipt, box := publictest.Start(t, c.Federation), c.receipts[0][0], record.NewBox(c.Manifest, c.town, 0)
	recordtest.Save(c.Federation, c.town, box, receipt.Cast.Ballot)
	box.Order(recordtest.Signed(c.Federation, must.Get(record.NewWithdrawal(c.Manifest, c.top, record.Withdrawal{Reason: "A misprint"}))))
	box.Close(federationtest.Closes, false)
	for _, seal := range []func(){func() { n.SealLog(box.Seal()) }, liveCount{c, n}.sealAbove} {
		seal()
		found, err := voter.Verify(t.Context(), c.Manifest, receipt, native.Transport{Manifest: c.Manifest, DialTCP: n.Dial}, nil)
		if err != nil || found.Standing != voter.VoteWithdrawn || found.Office != c.town {
			t.Errorf("with %d seals, the standing is %d: %v", len(found.Seals), found.Standing, err)
		}
	}
}
