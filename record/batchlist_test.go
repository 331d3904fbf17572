package record_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

var fourTowns = func() *federationtest.Federation {
	spec := federationtest.Flat(60, 40, 40, 40)
	return federationtest.New(spec)
}()

func TestADealWithAFalseLodgingKeyIsConfirmedByNobody(t *testing.T) {
	m, keys := fourTowns.Manifest, recordtest.KeySet(fourTowns, 0)
	both := keys.Lane(0).Keys()
	swapped := func(body []byte) []byte { return bytes.Replace(body, both.Holders[:], both.Office[:], 1) }
	if _, err := record.ParseKeySet(m, 0, swapped(keys.Body()), nil); err == nil {
		t.Error("the office can put its own key in place of the holders'")
	}
	deal := fourTowns.Majority(keys.Dealer(), record.PurposeDeal, swapped(keys.Deal().Body))
	for _, holder := range m.Holders(0) {
		if err := record.ConfirmDeal(m, 0, deal, holder, fourTowns.Secrets[holder][0], nil); !errors.Is(err, record.ErrFalseDeal) {
			t.Errorf("office %d says %v", holder, err)
		}
		if must.Get(keys.HoldersLodgingSecret(holder, fourTowns.Secrets[holder][1])).Public() != both.Holders {
			t.Errorf("office %d cannot open deposits under the true deal", holder)
		}
	}
}

func TestADealNeedsMoreThanHalfOfTheHoldersHoweverFewTheyAre(t *testing.T) {
	for towns, needed := range map[int]int{1: 0, 2: 1, 3: 1} {
		f := federationtest.New(federationtest.Flat(slices.Repeat([]int{40}, towns)...))
		for _, dealer := range f.Manifest.Holders(0) {
			keys := recordtest.KeySetFrom(f, 0, dealer)
			var confirmations []federation.Statement
			for _, holder := range f.Manifest.Holders(0) {
				if holder != dealer {
					confirmations = append(confirmations, f.Majority(holder, record.PurposeConfirmation, record.Confirmation(f.Manifest, keys.Deal(), true)))
				}
			}
			for n := range len(confirmations) + 1 {
				if err := keys.CheckConfirmed(confirmations[:n], nil); (err == nil) != (n >= needed) {
					t.Errorf("with %d holders, %d confirmations of the deal of office %d give %v", towns, n, dealer, err)
				}
			}
		}
	}
}

// FuzzBatchList reaches the parser behind the signatures, as a lying majority can.
func FuzzBatchList(f *testing.F) {
	f.Add((&record.BatchList{IDs: []sig.Digest{{1}, {2}}}).Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := fourTowns.Majority(0, record.PurposeBatchList, body).Append(nil)
		if list, err := record.OpenBatchList(fourTowns.Manifest, encoded, nil); err == nil && !bytes.Equal(list.Encode(), encoded) {
			t.Error("a list has two encodings")
		}
	})
}

func FuzzOpenShownCut(f *testing.F) {
	keys := recordtest.KeySet(fourTowns, 0)
	signed, _ := recordtest.Cut(fourTowns, keys, 0, shuffletest.First(fourTowns.Manifest.Mixing.Floor))
	f.Add(record.ShowCut(keys, signed))
	f.Fuzz(func(t *testing.T, shown []byte) {
		if _, cut, err := record.OpenShownCut(fourTowns.Manifest, shown, nil); err == nil && !cut.Batch.Equal(signed.Batch) {
			t.Error("a batch passes that nobody has signed")
		}
	})
}
