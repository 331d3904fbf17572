package record_test

import (
	"bytes"
	"slices"
	"testing"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestATestsCountTakesNoSecretAndNoRoomInTheKeySet(t *testing.T) {
	spec := heldSpec()
	spec.Test.Codes = 3
	f := federationtest.New(spec)
	test, _ := f.Manifest.Test()
	keys := recordtest.KeySet(f, 0)
	if with, without := len(keys.Encode()), len(recordtest.KeySet(held, 0).Encode()); with != without {
		t.Errorf("a voter fetches %d bytes of keys, and %d without a test", with, without)
	}
	w := recordtest.Warrant(f, keys, record.Closing{Referendum: test, Size: 2, Saved: 1, Sum: keys.Key(test).Encrypt(elgamal.Secret{1}, 1).Sum()})
	open := func(holder, office federation.Secrets) *record.Opening {
		return must.Get(w.Open(must.Get(w.Share(keys.Dealer(), holder)), office))
	}
	byOffices, byAnybody := open(f.Secrets[keys.Dealer()][0], f.Secrets[0][0]), open(federation.Secrets{}, federation.Secrets{})
	if !bytes.Equal(byOffices.Encode(), byAnybody.Encode()) {
		t.Error("the opening of the test depends on a secret of the vote")
	}
	if o := must.Get(record.OpenOpening(f.Manifest, byOffices.Encode(), nil)); !slices.Equal(o.Counts, []uint64{0, 1, 0}) {
		t.Errorf("the counts are %v", o.Counts)
	}
}

func TestATestTakesNoOrderAndNoPaper(t *testing.T) {
	spec := federationtest.Flat(5)
	spec.Test.Codes = 3
	f := federationtest.New(spec)
	m, desk := f.Manifest, recordtest.NewDesk(f, 0, 0)
	const test, testCode = 1, 5
	for referendum := range m.Referenda {
		amendments := record.NewEntitlements(m, 0, referendum, f.Rolls[0], func(int) bool { return false })
		for _, order := range []*record.Order{desk.Replacement(0, testCode), desk.Replacement(testCode, testCode+1)} {
			if amendments.Check(order) == nil {
				t.Errorf("referendum %d takes:\n%s", referendum, order.Encode())
			}
		}
	}
	if _, err := record.NewExtension(m, 0, record.Extension{Referendum: test, Closes: federationtest.Closes, Reason: "Late"}); err == nil {
		t.Error("the test can be extended")
	}
	if towns := record.TownsUnder(m, m.Top, test); len(towns) > 0 {
		t.Errorf("%v owe a return in the test", towns)
	}
}
