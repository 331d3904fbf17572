package record_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

func casts(n int) []record.Ballot { return trueBallots(1, n) }

func bundleOf(casts []record.Ballot) *record.Bundle {
	return new(record.NewBundle(shuffle.RunID{1}, federation.Lane(0), shuffle.AllPositions(30), casts...))
}

func receiptsOf(casts []record.Ballot) *record.Receipts {
	bundle := bundleOf(casts)
	return &record.Receipts{Bundle: *bundle, Signatures: fed.Majority(town, record.PurposeReceipt, bundle.Body()).Signatures}
}

func openReceipts(b []byte) (*record.Receipts, error) {
	r := wire.NewReader(b)
	receipts := record.ReadReceipts(r)
	return receipts, errors.Join(r.Done(), receipts.Check(manifest, town, nil))
}

func receiptOf(casts []record.Ballot) *record.Receipt {
	receipt, _ := must.Get(openReceipts(receiptsOf(casts).Append(nil))).Of(casts[0])
	receipt.Secret = record.NewSecret(recordtest.Key(fed, town, 0), recordtest.Secret(casts[0].Run, 0, 0))
	return receipt
}

func TestOnlyTheVotersOwnReceiptShowsTheChoice(t *testing.T) {
	for choice := range record.Choices(manifest, 0) {
		own := receiptOf([]record.Ballot{recordtest.Ballot(fed, town, shuffle.RunID{1}, 0, 0, choice)})
		if got, err := must.Get(record.ParseReceipt(own.Encode())).Choice(manifest); got != choice || err != nil {
			t.Errorf("choice %d opens as %d, %v", choice, got, err)
		}
		encoded := own.Evidence().Encode()
		evidence := must.Get(record.ParseReceipt(encoded))
		if _, err := evidence.Choice(manifest); !errors.Is(err, record.ErrNoSecret) || evidence.Check(manifest, nil) != nil || bytes.Contains(encoded, own.Secret.Seed[:]) {
			t.Errorf("the evidence gives %v", err)
		}
		own.Secret = record.NewSecret(recordtest.KeySetFrom(fed, town, manifest.Holders(town)[1]).Key(0), own.Secret.Seed)
		if _, err := own.Choice(manifest); err == nil {
			t.Error("it opens under another key")
		}
	}
}

func TestAReceiptCannotBeAltered(t *testing.T) {
	receipt := receiptOf(casts(7))
	refusesEveryChange(t, receipt.Encode(), func(b []byte) error {
		r, err := record.ParseReceipt(b)
		if err != nil {
			return err
		}
		if err := r.Check(manifest, nil); err != nil {
			return err
		}
		_, err = r.Choice(manifest)
		return err
	})
	if receipt.Statement.Signatures = receipt.Statement.Signatures[:1]; receipt.Check(manifest, nil) == nil {
		t.Error("one replica of three gave a receipt")
	}
}

func TestReceiptsCannotBeAltered(t *testing.T) {
	receipts := receiptsOf(casts(7))
	refusesEveryChange(t, receipts.Append(nil), func(b []byte) error {
		_, err := openReceipts(b)
		return err
	})
	if receipts.Check(manifest, province, nil) == nil {
		t.Error("another office's receipts passed")
	}
	if receipts.Signatures = receipts.Signatures[:1]; receipts.Check(manifest, town, nil) == nil {
		t.Error("one replica of three gave receipts")
	}
}

func TestABundleHidesOrderAndRepeats(t *testing.T) {
	all := casts(9)
	if !bytes.Equal(bundleOf(all).Append(nil), bundleOf(slices.Concat(all[4:], all, all[:2])).Append(nil)) {
		t.Error("order or repeats changed the bundle")
	}
}

func TestOnlyTheCastsOfABundleHaveReceipts(t *testing.T) {
	all := casts(9)
	receipts := must.Get(openReceipts(receiptsOf(all[1:]).Append(nil)))
	for i, cast := range all {
		if receipt, found := receipts.Of(cast); found != (i > 0) || found && receipt.Check(manifest, nil) != nil {
			t.Errorf("cast %d has the receipt %+v", i, receipt)
		}
	}
}

func TestAnEnvelopeOpensOnlyAtItsOwnOfficeAndReferendum(t *testing.T) {
	gateway, ballot := sig.NewExchange([32]byte{9}), casts(1)[0]
	envelope := ballot.Envelope(manifest, town, sig.NewSealer(random(1), gateway.Public))
	opens := func(office, referendum int, b []byte) bool {
		got, ok := record.OpenEnvelope(manifest, office, referendum, b, gateway.CipherOf(b))
		if ok && string(got) != ballot.Encrypted {
			t.Errorf("opened %x", got)
		}
		return ok
	}
	if len(envelope) != shuffle.EnvelopeSize(manifest, 0) || !opens(town, 0, envelope) || opens(town+1, 0, envelope) || opens(town, 1, envelope) {
		t.Error("the envelope does not open in its own place, or does in another")
	}
	for i := range envelope {
		altered := bytes.Clone(envelope)
		if altered[i] ^= 1; opens(town, 0, altered) {
			t.Errorf("it opens with byte %d changed", i)
		}
	}
}

func outcomes() []record.Outcome {
	batch := recordtest.Batch(fed, town, shuffle.RunID{5}, make([]record.Ballot, 3)...)
	return []record.Outcome{
		{
			Run: batch.Run, Kind: record.Issued, Hold: 250 * time.Millisecond, Members: shuffle.AllPositions(3),
			Lanes: []int{0, 7}, Polynomials: []shuffle.Polynomial{batch.Polynomial, batch.Polynomial},
		},
		{Run: batch.Run, Kind: record.Void},
		{Run: batch.Run, Kind: record.Blame},
		{Run: batch.Run, Kind: record.Verdict, Evidence: batch.Transcript, Cheats: []shuffle.Cheat{{Credential: sig.PublicKey{4}, Offence: shuffle.WrongSeed}}},
	}
}

func TestAnOutcomeReadsAsItWasWritten(t *testing.T) {
	for _, want := range outcomes() {
		if got, err := record.ParseOutcome(want.Encode()); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("read %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestAnOutcomeHasOneTokenForEachMember(t *testing.T) {
	for _, members := range []int{0, 2, 4} {
		o := outcomes()[0]
		o.Members = shuffle.AllPositions(members)
		if _, err := record.ParseOutcome(o.Encode()); !errors.Is(err, record.ErrMalformed) {
			t.Errorf("three tokens for %d members: %v", members, err)
		}
	}
}
