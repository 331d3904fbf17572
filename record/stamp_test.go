package record_test

import (
	"bytes"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func FuzzStamp(f *testing.F) {
	const town, top = 0, 1
	vote := federationtest.New(federationtest.Flat(40))
	order := recordtest.NewDesk(vote, town, 0).Delegation()
	recordtest.Stamp(vote, &order.Document, town, top, 3)
	must.Get(order.Stamped(vote.Manifest, town, nil))
	f.Add(order.Encode())
	f.Fuzz(func(t *testing.T, text []byte) {
		opened, err := record.OpenOrder(vote.Manifest, text)
		if err != nil {
			return
		}
		if !bytes.Equal(opened.Encode(), text) {
			t.Error("an order has two spellings")
		}
		if stated, err := opened.Stamped(vote.Manifest, town, nil); err == nil && (stated != 3 || opened.StampLeaf() != order.StampLeaf()) {
			t.Error("a stamp passes that no keeper has signed")
		}
	})
}
