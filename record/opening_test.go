package record_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// held has M0 to M3 and TOP. The holders of M0 are M1, M2 and M3.
var held = federationtest.New(heldSpec())

func heldSpec() federationtest.Spec {
	spec := federationtest.Flat(50, 1, 1, 1)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "park", Options: []string{"yes", "no"}}}
	return spec
}

// closingOf returns the closing of ballots with the given choices, in the first referendum.
func closingOf(keys *record.KeySet, choices ...int) record.Closing {
	var sums []elgamal.Sum
	for i, choice := range choices {
		sums = append(sums, keys.Key(0).Encrypt(elgamal.Secret{byte(i)}, choice).Sum())
	}
	return record.Closing{Size: uint64(len(choices)) + 1, Saved: uint64(len(choices)), Sum: must.Get(elgamal.Add(sums...))}
}

func someOpening() *record.Opening {
	return recordtest.Opening(held, closingOf(recordtest.KeySet(held, 0), 0, 1, 1, 3, 1))
}

func TestTheOfficeAndAnyOneHolderDecrypt(t *testing.T) {
	for _, dealer := range held.Manifest.Holders(0) {
		keys := recordtest.KeySetFrom(held, 0, dealer)
		w := recordtest.Warrant(held, keys, closingOf(keys, 0, 1, 1, 3, 1))
		for _, holder := range held.Manifest.Holders(0) {
			must.Do(record.ConfirmDeal(held.Manifest, 0, keys.Deal(), holder, held.Secrets[holder][2], nil))
			made := must.Get(w.Open(must.Get(w.Share(holder, held.Secrets[holder][1])), held.Secrets[0][2]))
			if o := must.Get(record.OpenOpening(held.Manifest, made.Encode(), nil)); !slices.Equal(o.Counts, []uint64{1, 3, 0, 1}) {
				t.Errorf("with %d's deal and %d's share the counts are %v", dealer, holder, o.Counts)
			}
		}
		for _, outsider := range []int{0, held.Office("TOP")} {
			if _, err := w.Share(outsider, held.Secrets[outsider][0]); !errors.Is(err, record.ErrFalseDeal) {
				t.Errorf("office %d, which is no holder, got %v", outsider, err)
			}
		}
		if _, err := w.Open(must.Get(w.Share(dealer, held.Secrets[dealer][0])), held.Secrets[dealer][0]); err == nil {
			t.Error("a holder decrypted without the office")
		}
	}
}

func TestNoByteOfAnOpeningCanChange(t *testing.T) {
	o := someOpening()
	o.Records = o.Records[:2]
	sound := o.Encode()
	for at := range sound {
		changed := bytes.Clone(sound)
		changed[at] ^= 1 << (at % 8)
		if _, err := record.OpenOpening(held.Manifest, changed, nil); err == nil {
			t.Fatalf("byte %d of %d can change", at, len(sound))
		}
	}
}

func TestAWarrantNeedsAMajorityOfTheHolders(t *testing.T) {
	keys := recordtest.KeySet(held, 0)
	sound, other := recordtest.Warrant(held, keys, closingOf(keys, 0, 1)), recordtest.Warrant(held, keys, closingOf(keys, 0))
	hash, records := sound.Closing.Hash(held.Manifest), sound.Records
	firstAnd := func(second federation.Statement) []federation.Statement {
		return []federation.Statement{records[0], second}
	}
	for name, change := range map[string]func(*record.Warrant){
		"one record":             func(w *record.Warrant) { w.Records = records[:1] },
		"one record twice":       func(w *record.Warrant) { w.Records = firstAnd(records[0]) },
		"one of another closing": func(w *record.Warrant) { w.Records = firstAnd(other.Records[1]) },
		"one of no holder": func(w *record.Warrant) {
			w.Records = firstAnd(held.Majority(4, record.PurposeRecord, hash[:]))
		},
		"one of a single replica": func(w *record.Warrant) {
			w.Records = firstAnd(held.Signer(2, 0).Statement(record.PurposeRecord, hash[:]))
		},
		"a record as a recovery":   func(w *record.Warrant) { w.Records, w.Recovered = records[:1], true },
		"a recovery with no word":  func(w *record.Warrant) { w.Records, w.Recovered = nil, true },
		"keys of another dealer's": func(w *record.Warrant) { w.Keys = recordtest.KeySetFrom(held, 0, 2) },
	} {
		w := *sound
		change(&w)
		if _, err := record.OpenWarrant(held.Manifest, w.Append(nil), nil); err == nil {
			t.Errorf("%s passed", name)
		}
	}
	must.Get(record.OpenWarrant(held.Manifest, sound.Append(nil), nil))
}

func TestASealMustHaveItsOpeningsCounts(t *testing.T) {
	o := someOpening()
	seal := o.Count(&record.Seal{Size: o.Closing.Size, Electorate: 50, Tally: record.Tally{Tokens: 5}})
	must.Do(o.CheckSeal(must.Get(record.ParseSeal(held.Manifest, seal.Text(held.Manifest)))))
	for name, change := range map[string]func(*record.Seal){
		"counts":     func(s *record.Seal) { s.Counts = []uint64{3, 1, 0} },
		"no answer":  func(s *record.Seal) { s.NoAnswer = 0 },
		"root":       func(s *record.Seal) { s.Root[0]++ },
		"closing":    func(s *record.Seal) { s.Closing[0]++ },
		"referendum": func(s *record.Seal) { s.Referendum++ },
	} {
		changed := *seal
		if change(&changed); !errors.Is(o.CheckSeal(&changed), record.ErrInconsistent) {
			t.Errorf("another %s passed", name)
		}
	}
}

func TestAKeySetNeedsADealOfTheOfficesOwnHolders(t *testing.T) {
	m := held.Manifest
	deal := func(office, dealer int) []byte { return record.Deal(m, office, dealer, held.Secrets[dealer][0]) }
	for name, signed := range map[string]federation.Statement{
		"the office itself": held.Majority(0, record.PurposeDeal, deal(0, 0)),
		"no holder":         held.Majority(4, record.PurposeDeal, deal(0, 4)),
		"one replica":       held.Signer(1, 0).Statement(record.PurposeDeal, deal(0, 1)),
		"another office's":  held.Majority(2, record.PurposeDeal, deal(1, 2)),
	} {
		if _, err := record.ParseKeySet(m, 0, record.KeySetBody(m, 0, signed, held.Secrets[0][0]), nil); err == nil {
			t.Errorf("a deal of %s passed", name)
		}
	}
}

func TestAHolderNoticesASeedThatIsNotThatOfTheParts(t *testing.T) {
	body := record.Deal(held.Manifest, 0, 1, held.Secrets[1][0])
	body[len(body)-1] ^= 1 // in the seed of the last holder
	signed := held.Majority(1, record.PurposeDeal, body)
	keys := must.Get(record.ParseKeySet(held.Manifest, 0, record.KeySetBody(held.Manifest, 0, signed, held.Secrets[0][0]), nil))
	if record.ConfirmDeal(held.Manifest, 0, keys.Deal(), 2, held.Secrets[2][0], nil) != nil || !errors.Is(record.ConfirmDeal(held.Manifest, 0, keys.Deal(), 3, held.Secrets[3][0], nil), record.ErrFalseDeal) {
		t.Error("only the last holder should refuse")
	}
}

func FuzzOpenOpening(f *testing.F) {
	f.Add(someOpening().Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if o, err := record.OpenOpening(held.Manifest, b, nil); err == nil && !bytes.Equal(o.Encode(), b) {
			t.Error("an opening has two encodings")
		}
	})
}

// FuzzSignedBodies reaches the parsers behind the signatures, as a lying majority can.
func FuzzSignedBodies(f *testing.F) {
	o := someOpening()
	f.Add(o.Closing.Body())
	f.Add(o.Keys.Body())
	f.Add(record.Deal(held.Manifest, 0, 1, held.Secrets[1][0]))
	f.Fuzz(func(t *testing.T, body []byte) {
		m := held.Manifest
		if c, err := record.OpenClosing(m, held.Majority(0, record.PurposeClosing, body).Append(nil), nil); err == nil && !bytes.Equal(c.Body(), body) {
			t.Error("a closing has two encodings")
		}
		for _, set := range [][]byte{body, record.KeySetBody(m, 0, held.Majority(1, record.PurposeDeal, body), held.Secrets[0][0])} {
			if keys, err := record.ParseKeySet(m, 0, set, nil); err == nil && keys.Key(0).ID() == keys.Key(1).ID() {
				t.Error("two referenda have one key")
			}
		}
	})
}

// BenchmarkOpenKeySet is what a device computes for two questions before it can vote.
func BenchmarkOpenKeySet(b *testing.B) {
	encoded := recordtest.KeySet(held, 0).Encode()
	for b.Loop() {
		must.Get(record.OpenKeySet(held.Manifest, 0, encoded, nil))
	}
	b.ReportMetric(float64(len(encoded)), "bytes")
}
