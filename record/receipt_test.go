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
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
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

func bundleOf(casts []record.Cast) *record.Bundle {
	return new(record.NewBundle(shuffle.RunID{1}, federation.Lane(0), casts))
}

func receiptsOf(casts []record.Cast) *record.Receipts {
	bundle := bundleOf(casts)
	return &record.Receipts{Bundle: *bundle, Signatures: fed.Majority(town, record.PurposeReceipt, bundle.Body()).Signatures}
}

func openReceipts(b []byte) (*record.Receipts, error) {
	r := wire.NewReader(b)
	receipts := record.ReadReceipts(r)
	return receipts, errors.Join(r.Done(), receipts.Check(manifest, town, nil))
}

func receiptOf(casts []record.Cast) *record.Receipt {
	receipt, _ := must.Get(openReceipts(receiptsOf(casts).Append(nil))).Of(casts[0])
	return receipt
}

func TestABallotCannotBeAltered(t *testing.T) {
	for _, c := range []struct{ version, options int }{{1, 3}, {2, 3}, {2, 8}, {2, 9}, {3, 3}, {3, 7}, {3, 8}, {3, 9}} {
		spec, version := federationtest.Flat(40, 40), c.version
		spec.Version, spec.Referenda = version, []federation.DraftReferendum{{ID: "q", Options: strings.Split("abcdefghi"[:c.options], "")}}
		m := federationtest.New(spec).Manifest
		token := record.NewTokenKey(m, shuffle.RunID{1}, 0, [32]byte{1})
		for choice := range record.Choices(m, 0) {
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
		if b := record.NewBallot(m, shuffle.RunID{1}, 0, &token, record.Choices(m, 0)); !errors.Is(b.Check(m, 0), record.ErrMalformed) {
			t.Errorf("version %d: a signed ballot for an option past the last passed", version)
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
		return r.Check(manifest, nil)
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
		cast.Salt = record.Salt{}
		if _, found := receipts.Of(cast); found {
			t.Errorf("cast %d is found without its salt", i)
		}
	}
}

func TestTheLargestReceiptsFitOneFrame(t *testing.T) {
	x := protocol.Mixed{Mixed: shuffle.Mixed{Members: shuffle.AllPlaces(federation.MaxBatch)}, Receipts: &record.Receipts{
		Bundle:     record.Bundle{Leaves: make([]merkle.Hash, federation.MaxLanes*federation.MaxBatch)},
		Signatures: make([]federation.ReplicaSignature, federation.MaxReplicas),
	}}
	if size := len(x.Frame()); size > protocol.MaxServerFrame {
		t.Errorf("a frame of %d bytes", size)
	}
}

func TestAnEnvelopeOpensOnlyInItsOwnRunAndReferendum(t *testing.T) {
	gateway, cast := sig.NewExchange([32]byte{9}), casts(1)[0]
	envelope := cast.Envelope(sig.NewSealer(random(1), gateway.Public))
	opens := func(run shuffle.RunID, referendum int, b []byte) bool {
		got, ok := record.OpenEnvelope(run, referendum, (*shuffle.Envelope)(b), gateway.CipherOf(b))
		if ok && got != cast {
			t.Errorf("opened %+v", got)
		}
		return ok
	}
	if !opens(cast.Run, 0, envelope[:]) || opens(shuffle.RunID{2}, 0, envelope[:]) || opens(cast.Run, 1, envelope[:]) {
		t.Error("the envelope does not open in its own place, or does in another")
	}
	for i := range envelope {
		altered := envelope
		if altered[i] ^= 1; opens(cast.Run, 0, altered[:]) {
			t.Errorf("it opens with byte %d changed", i)
		}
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

func TestAnOutcomeReadsAsItWasWritten(t *testing.T) {
	for _, want := range outcomes() {
		if got, err := record.ParseOutcome(want.Encode()); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("read %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestAVoidCannotBeAltered(t *testing.T) {
	run, relay := shuffle.RunID{1}, manifest.Offices[town].Relays[0]
	body := protocol.VoidBody(run)
	by := shuffle.SignAsRelay(fed.Signer(relay.Office, relay.Replica), town, protocol.PurposeCountersign, body)
	signed := protocol.Void{Statement: fed.Majority(town, record.PurposeOutcome, body), By: &by}.Append(nil)
	refusesEveryChange(t, signed, func(b []byte) error {
		_, err := protocol.OpenVoid(manifest, town, run, b, nil)
		return err
	})
	if _, err := protocol.OpenVoid(manifest, province, run, signed, nil); err == nil {
		t.Error("another office's void passed")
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
