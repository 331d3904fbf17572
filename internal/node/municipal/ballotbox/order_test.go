package ballotbox_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
)

// Office 0 has voters at the places 0 to 39, and a reserve at 40 and 41.
var withReserve = federationtest.New(federationtest.Spec{Offices: []federationtest.Office{
	{ID: "A", Parent: "TOP", Voters: 40, Reserve: 2}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"},
}})

// A clerk puts entries of one term into a box.
type clerk struct {
	*ballotbox.Box
	index uint64
}

func newClerk() *clerk {
	box := ballotbox.New(withReserve.Manifest, 0, withReserve.Rolls[0], withReserve.Secrets[0][0].Gateway)
	box.UseKeys(recordtest.KeySet(withReserve, 0))
	return &clerk{Box: box.WithFullPools()}
}

func (c *clerk) enter(data []byte) ballotbox.Event {
	c.index++
	e := replica.Entry{Index: c.index, Term: 1, Data: data}
	return c.Apply(e, c.Judge(e))
}

// issue reports whether the log issues a run of one voter with 29 others from some place on.
func (c *clerk) issue(voter, others int) bool {
	voters := append([]int{voter}, shuffletest.First(others + 29)[others:]...)
	end := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: withReserve, Voters: voters, Term: 1, Seed: c.index}).Play())
	c.enter(c.IssueEntry(&end.Issue))
	return c.Run(end.Run).Stage == ballotbox.Issued
}

func (c *clerk) order(o *record.Order) bool {
	c.enter(ballotbox.OrderEntry(recordtest.Signed(withReserve, o)))
	return c.CarriedOut(o)
}

func (c *clerk) replace(lost, by int) bool {
	roll := withReserve.Rolls[0]
	return c.order(must.Get(record.NewCancellation(withReserve.Manifest, 0,
		record.Cancellation{Credential: roll.Key(lost), Cause: record.Lost, Replacement: roll.Key(by)})))
}

func (c *clerk) extend(until time.Time) bool {
	return c.order(must.Get(record.NewExtension(withReserve.Manifest, 0, record.Extension{Closes: until, Reason: "A court"})))
}

func TestOfARunAndACancellationOnlyTheFirstTakesEffect(t *testing.T) {
	if c := newClerk(); !c.issue(0, 1) || c.replace(0, 40) || c.EntitledIn(40) != 0 {
		t.Error("a voter got no token, or was given a replacement")
	}
	c := newClerk()
	if c.issue(40, 1) {
		t.Error("a run was issued with a credential of the reserve that was never issued")
	}
	if !c.replace(0, 40) || c.issue(0, 1) || c.Spent(1) != 0 {
		t.Error("a run was issued with a cancelled member, or cost another member its entitlement")
	}
	if !c.issue(40, 1) {
		t.Error("the replacement cannot vote")
	}
}

func TestOfACloseAndAnExtensionOnlyTheFirstTakesEffect(t *testing.T) {
	closes, later := federationtest.Closes, federationtest.Closes.Add(time.Hour)
	if c := newClerk(); c.enter(ballotbox.CloseEntry(0, closes, nil)).Closed == nil || c.extend(later) || c.replace(0, 40) {
		t.Error("the box did not close, or took an order afterwards")
	}
	c := newClerk()
	if !c.extend(later) || c.enter(ballotbox.CloseEntry(0, closes, nil)).Closed != nil {
		t.Fatal("the box closed at the old time")
	}
	c.replace(0, 40)
	var requests []federation.Request
	for _, place := range []int{0, 1, 40, 41} {
		requests = append(requests, recordtest.Request(withReserve, 0, place))
	}
	// Of those, the cancelled one and the one never issued are no voters.
	if seal := c.enter(ballotbox.CloseEntry(0, later, requests)).Closed.Seal().Seal(); seal.NotServed != 2 || seal.Size != 4 {
		t.Errorf("sealed %+v, want two orders and two requests", seal)
	}
}

func TestAnOrderOfOneOfficialChangesNothing(t *testing.T) {
	c, m := newClerk(), withReserve.Manifest
	order := must.Get(record.NewCancellation(m, 0, record.Cancellation{Credential: withReserve.Rolls[0].Key(0), Cause: record.Died}))
	must.Do(order.Sign(m, &withReserve.Officials[m.Top][0]))
	if c.enter(ballotbox.OrderEntry(order)); c.EntitledIn(0) == 0 {
		t.Error("the credential was cancelled")
	}
}
