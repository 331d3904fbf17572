package record_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

func casts(n int) []record.Cast {
	rng := random(4)
	casts := make([]record.Cast, n)
	for i := range casts {
		token := record.NewTokenKey(manifest, shuffle.RunID{1}, 0, sig.Random(rng))
		casts[i] = record.Cast{Ballot: record.NewBallot(manifest, shuffle.RunID{1}, 0, &token, i%3), Salt: sig.Random(rng)}
	}
	return casts
}

func receiptOf(f *federationtest.Federation, office int, casts []record.Cast) *record.Receipt {
	bundle := record.NewBundle(casts)
	receipt, _ := bundle.Receipt(casts[0], f.Majority(office, record.PurposeReceipt, bundle.Body()))
	return receipt
}

func TestABallotCannotBeAltered(t *testing.T) {
	for _, c := range []struct{ version, options int }{{1, 3}, {2, 3}, {2, 8}, {2, 9}} {
		spec, version := federationtest.Flat(40, 40), c.version
		spec.Version, spec.Referenda = version, []federation.DraftReferendum{{ID: "q", Options: strings.Split("abcdefghi"[:c.options], "")}}
		m := federationtest.New(spec).Manifest
		token := record.NewTokenKey(m, shuffle.RunID{1}, 0, [32]byte{1})
		for choice := range c.options {
			good := record.NewBallot(m, shuffle.RunID{1}, 0, &token, choice)
			refusesEveryChange(t, good.Append(nil), func(b []byte) error {
				entry, err := record.ParseEntry(b)
				return errors.Join(err, entry.Ballot.Check(m, 0))
			})
			spec.Seed++
			if err := good.Check(federationtest.New(spec).Manifest, 0); !errors.Is(err, record.ErrSignature) {
				t.Errorf("version %d, under another manifest: %v", version, err)
			}
		}
		if b := record.NewBallot(m, shuffle.RunID{1}, 0, &token, c.options); !errors.Is(b.Check(m, 0), record.ErrMalformed) {
			t.Errorf("version %d: a signed ballot for an option past the last passed", version)
		}
	}
}

func TestAReceiptCannotBeAltered(t *testing.T) {
	receipt := receiptOf(fed, town, casts(7))
	refusesEveryChange(t, receipt.Encode(), func(b []byte) error {
		r, err := record.ParseReceipt(b)
		if err != nil {
			return err
		}
		return r.Check(manifest, nil)
	})
	if receipt.Statement.Signatures = receipt.Statement.Signatures[:1]; receipt.Check(manifest, nil) == nil {
		t.Error("one replica of three gave a receipt")
	}
}

func TestABundleHidesOrderAndRepeats(t *testing.T) {
	all := casts(9)
	mixed := slices.Concat(all[4:], all, all[:2])
	if !bytes.Equal(record.NewBundle(all).Body(), record.NewBundle(mixed).Body()) {
		t.Error("order or repeats changed the bundle")
	}
	if _, ok := record.NewBundle(all[1:]).Receipt(all[0], receiptOf(fed, town, all).Statement); ok {
		t.Error("a cast outside the bundle got a receipt")
	}
}

func TestTheLargestReceiptFitsOneReply(t *testing.T) {
	const framing = 16 // of a binary HTTP response
	spec := federationtest.Flat(40, 40)
	spec.Replicas = 5
	if size := len(receiptOf(federationtest.New(spec), 0, casts(protocol.MaxBundle)).Encode()); size+framing > protocol.ReplyPadding {
		t.Errorf("a receipt of %d bytes", size)
	}
}

func outcomes() []record.Outcome {
	batch, _ := quickRun(random(5), 3)
	return []record.Outcome{
		{
			Run: batch.Run, Kind: record.Issued, Hold: 250 * time.Millisecond, Members: shuffle.AllPlaces(3),
			Lanes: []int{0, 7}, Polynomials: []shuffle.Polynomial{batch.Polynomial, batch.Polynomial},
		},
		{Run: batch.Run, Kind: record.Void},
		{Run: batch.Run, Kind: record.Blame},
		{Run: batch.Run, Kind: record.Verdict, Evidence: batch.Transcript, Cheats: []shuffle.Cheat{{Credential: sig.PublicKey{4}, Offence: shuffle.WrongSeed}}},
	}
}

func TestAnOutcomeCannotBeAltered(t *testing.T) {
	for _, want := range outcomes() {
		signed := fed.Majority(town, record.PurposeOutcome, want.Encode()).Append(nil)
		if got, err := record.OpenOutcome(manifest, town, signed, nil); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("opened %+v, %v; want %+v", got, err, want)
		}
		if _, err := record.OpenOutcome(manifest, province, signed, nil); err == nil {
			t.Error("another office's outcome passed")
		}
		refusesEveryChange(t, signed, func(b []byte) error {
			_, err := record.OpenOutcome(manifest, town, b, nil)
			return err
		})
	}
}

func TestAnOutcomeHasOneTokenForEachMember(t *testing.T) {
	for _, members := range []int{0, 2, 4} {
		o := outcomes()[0]
		o.Members = shuffle.AllPlaces(members)
		if _, err := record.ParseOutcome(o.Encode()); !errors.Is(err, record.ErrMalformed) {
			t.Errorf("three tokens for %d members: %v", members, err)
		}
	}
}

// The tokens that one seed gives in the second referendum of a manifest.
func TestEightOptionsAreTheMostOfAMenu(t *testing.T) {
	seed, run := [32]byte{1}, shuffle.RunID{2}
	menu := sig.Menu(sig.Hash([32]byte{}, "token", run[:], []byte{0, 0, 0, 1}))
	for options, want := range map[int]sig.PublicKey{8: menu.Public(seed), 9: record.FirstTokenKey(seed).Token} {
		m := &federation.Manifest{Version: 2, Referenda: []federation.Referendum{{}, {Options: make([]string, options)}}}
		if got := record.NewTokenKey(m, run, 1, seed).Token; got != want {
			t.Errorf("with %d options the token is %x, want %x", options, got, want)
		}
	}
}
