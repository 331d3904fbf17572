package api_test

import (
	"errors"
	"slices"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

func finalOrders(f *federationtest.Federation, cancellations int) (orders []*record.Order) {
	for i := range cancellations {
		c := record.Cancellation{Credential: sig.PublicKey{byte(i), byte(i >> 8)}, Cause: record.Died}
		orders = append(orders, recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, c))))
	}
	return append(orders, recordtest.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 0, record.Withdrawal{Reason: "A misprint"}))))
}

func TestFinalOrdersEndOnlyWithTheWithdrawal(t *testing.T) {
	f := federationtest.New(federationtest.Flat(1, 1))
	orders := finalOrders(f, api.OrdersPerPage)
	for page, want := range []int{api.OrdersPerPage, 0} {
		got, last, err := api.OpenOrdersPage(f.Manifest, 0, must.Get(api.OrdersPage(orders, page)))
		if err != nil || len(got) != want || last != (page == 1) {
			t.Errorf("page %d has %d cancellations, and is the last: %v, %v", page, len(got), last, err)
		}
	}
	if _, err := api.OrdersPage(orders, 2); !errors.Is(err, api.ErrNotFound) {
		t.Errorf("a page past the end gave %v", err)
	}
	end := orders[api.OrdersPerPage-1:]
	for name, page := range map[string][]*record.Order{"no withdrawal": end[:1], "an order behind it": slices.Concat(end, end[:1])} {
		if _, _, err := api.OpenOrdersPage(f.Manifest, 0, must.Get(api.OrdersPage(page, 0))); err == nil {
			t.Errorf("a page with %s was taken", name)
		}
	}
	if _, _, err := api.OpenOrdersPage(f.Manifest, 1, must.Get(api.OrdersPage(end, 0))); err == nil {
		t.Error("another office's orders were taken")
	}
}

func FuzzOpenOrdersPage(f *testing.F) {
	town := federationtest.New(federationtest.Flat(1))
	f.Add(must.Get(api.OrdersPage(finalOrders(town, 1), 0)))
	f.Fuzz(func(t *testing.T, text []byte) {
		cancellations, _, _ := api.OpenOrdersPage(town.Manifest, 0, text)
		for _, c := range cancellations {
			if c != (record.Cancellation{Cause: record.Died}) {
				t.Errorf("nobody signed %+v", c)
			}
		}
	})
}

func TestFinalOrdersSayInWhichLanesPaperWasGiven(t *testing.T) {
	f := federationtest.New(federationtest.Flat(2, 1))
	desk := recordtest.NewDesk(f, 0, 0)
	byHand, card := desk.Cancellation(0, record.Cancellation{Cause: record.Paper}), desk.Registration(1)
	byHand.Dispatch.Open, card.Took = 2, []federation.Lanes{5}
	var got api.FinalOrders
	_, err := got.AddPage(f.Manifest, 0, must.Get(api.OrdersPage(append([]*record.Order{byHand, card}, finalOrders(f, 0)...), 0)))
	if err != nil || got.Paper[f.Rolls[0].Key(0)] != 2 || got.Paper[f.Rolls[0].Key(1)] != 5 {
		t.Errorf("got %v, %v", got.Paper, err)
	}
}
