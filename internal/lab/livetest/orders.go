package livetest

import (
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// Withdraw has Home's officials withdraw the vote.
func (f *Federation) Withdraw() {
	f.order(must.Get(record.NewWithdrawal(f.Manifest, Home, record.Withdrawal{Reason: "A misprint"})))
}

// Cancel has them cancel a resident's code.
func (f *Federation) Cancel(who federation.Credential, cause record.Cause) {
	f.order(must.Get(record.NewCancellation(f.Manifest, Home, record.Cancellation{Credential: new(who.Key()).Public(), Cause: cause})))
}

// HandOutPaper has them give a resident the paper ballots of some referenda.
func (f *Federation) HandOutPaper(who federation.Credential, referenda ...int) {
	order := must.Get(record.NewCancellation(f.Manifest, Home, record.Cancellation{Credential: new(who.Key()).Public(), Cause: record.Paper}))
	f.orderIn(f.Manifest.Offices[Home].LanesOf(referenda...), order)
}

func (f *Federation) order(order *record.Order) { f.orderIn(f.Manifest.Offices[Home].Lanes(), order) }

func (f *Federation) orderIn(lanes federation.Lanes, order *record.Order) {
	client := remote.NewClient(f.Manifest, remote.ClientConfig{})
	defer client.Close()
	order = recordtest.Signed(f.Federation, order)
	order.Dispatch.Open = lanes
	if err := client.Order(f.t.Context(), Home, order); err != nil {
		f.t.Fatal(err)
	}
}
