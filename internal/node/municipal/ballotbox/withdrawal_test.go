package ballotbox_test

import (
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
	"referendum/record/recordtest"
)

func withdrawal(f *federationtest.Federation, office int) *record.Order {
	return recordtest.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, office, record.Withdrawal{Reason: "A misprint"})))
}

func TestBehindAWithdrawalNoRunAndNoOrderTakesEffect(t *testing.T) {
	c := newClerk()
	if c.order(withdrawal(withReserve, 1)) || !c.issue(0, 1) || !c.replace(35, 40) || c.FinalOrders() != nil {
		t.Fatal("another office's withdrawal ended the vote")
	}
	if !c.order(withdrawal(withReserve, 2)) || c.replace(36, 41) || c.extend(federationtest.Closes.Add(time.Hour)) {
		t.Error("the withdrawal must be the last order")
	}
	if final := c.FinalOrders(); len(final) != 2 || final[0].Cancel == nil || final[1].Withdraw == nil {
		t.Errorf("the final orders are %v", final)
	}
	seal := c.enter(ballotbox.CloseEntry(0, c.Closes(0), nil)).Complete.Seal().Seal()
	if seal.Tokens != 30 || seal.Uncounted != 10 {
		t.Errorf("the seal has %d tokens and %d uncounted, want 30 and 10", seal.Tokens, seal.Uncounted)
	}
	c = newClerk()
	if !c.order(withdrawal(withReserve, 0)) || c.issue(0, 1) {
		t.Error("a run was issued behind the withdrawal")
	}
}
