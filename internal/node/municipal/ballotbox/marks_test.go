package ballotbox_test

import (
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
)

// Of 40 residents, 30 have voted and one has died. An entry of 0.9.0 lacks the last bytes, and gives the seal that it gave then.
func TestAMarkIsOfTheEntitledAlone(t *testing.T) {
	for _, test := range []struct {
		close ballotbox.Close
		lacks int
		want  [3]uint64 // uncounted, cut short, and non-voters
	}{
		{ballotbox.Close{Uncounted: true}, 0, [3]uint64{9, 0, 0}},
		{ballotbox.Close{CutShort: true}, 0, [3]uint64{0, 1, 9}},
		{ballotbox.Close{Uncounted: true}, 3, [3]uint64{10, 0, 0}},
		{ballotbox.Close{CutShort: true}, 1, [3]uint64{0, 1, 0}},
	} {
		c := newClerk()
		died := must.Get(record.NewCancellation(withReserve.Manifest, 0, record.Cancellation{Credential: withReserve.Rolls[0].Key(35), Cause: record.Died}))
		if !c.issue(0, 1) || !c.order(died) {
			t.Fatal("the run or the order was refused")
		}
		test.close.Closes, test.close.At = c.Closes(0), c.Closes(0)
		entry := test.close.Entry()
		seal := c.enter(entry[:len(entry)-test.lacks]).Complete.Seal().Seal()
		if got := [3]uint64{seal.Uncounted, seal.CutShort, seal.NonVoters}; got != test.want {
			t.Errorf("%+v gives %v", test, got)
		}
	}
}
