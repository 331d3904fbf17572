package record_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/wire"
)

// canonical fuzzes a decoder: whatever it accepts must encode to the same bytes.
func canonical[T any](f *testing.F, parse func([]byte) (T, error), encode func(T) []byte, seeds ...T) {
	for _, seed := range seeds {
		if _, err := parse(encode(seed)); err != nil {
			f.Fatal(err)
		}
		f.Add(encode(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := parse(data); err == nil && !bytes.Equal(encode(value), data) {
			t.Fatalf("%x came back as %x", data, encode(value))
		}
	})
}

func FuzzCast(f *testing.F) {
	canonical(f, func(b []byte) (record.Cast, error) {
		r := wire.NewReader(b)
		c := record.ReadCast(r)
		return c, r.Done()
	}, func(c record.Cast) []byte { return c.Append(nil) }, record.Cast{Ballot: casts(1)[0]}, record.Cast{Salt: [32]byte{1}})
}

func FuzzOutcome(f *testing.F) {
	canonical(f, record.ParseOutcome, func(o record.Outcome) []byte { return o.Encode() }, outcomes()...)
}

func FuzzReceipt(f *testing.F) {
	canonical(f, func(b []byte) (*record.Receipt, error) {
		r, err := record.ParseReceipt(b)
		if err == nil {
			err = r.Check(manifest, nil)
		}
		return r, err
	}, (*record.Receipt).Encode, receiptOf(casts(3)), receiptOf(casts(3)).Evidence())
}

func FuzzReceipts(f *testing.F) {
	signed := casts(3)
	canonical(f, func(b []byte) (*record.Receipts, error) {
		receipts, err := openReceipts(b)
		if err == nil && !bytes.Equal(receipts.Body(), bundleOf(signed).Body()) {
			panic("receipts were forged")
		}
		return receipts, err
	}, func(r *record.Receipts) []byte { return r.Append(nil) }, receiptsOf(signed))
}

func FuzzEntry(f *testing.F) {
	ballots := trueBallots(1, 3)
	batch := recordtest.Batch(fed, town, ballots[0].Run, ballots...)
	canonical(f, record.ParseEntry, func(e record.Entry) []byte {
		switch {
		case e.Batch != nil:
			return e.Batch.Append(nil)
		case e.Order != nil:
			return wire.AppendBytes([]byte{1, 3}, e.Order)
		case e.Request != nil:
			return record.RequestEntry(e.Request, e.Held)
		}
		return e.Ballot.Append(nil)
	}, record.Entry{Batch: &batch}, record.Entry{Ballot: ballots[0]}, record.Entry{Order: []byte("x")}, record.Entry{Request: &federation.Request{}})
}

func FuzzOrder(f *testing.F) {
	canonical(f, func(b []byte) (*record.Order, error) { return record.OpenOrder(amended.Manifest, b) },
		(*record.Order).Encode, cancel(0, record.Died, none), cancel(0, record.Lost, 30), extend(2, time.Hour))
}

func FuzzSeal(f *testing.F) {
	all := rollUp(withFailed(town))
	canonical(f, func(b []byte) (*record.Seal, error) {
		seal, err := record.ParseSeal(manifest, b)
		if err == nil {
			record.Decide(manifest, seal)
		}
		return seal, err
	}, func(s *record.Seal) []byte { return s.Text(manifest) },
		all[top].Seal.Seal, all[province].Seal.Seal, all[fed.Office("O-1-1")].Seal.Seal)
}

func FuzzDeclaration(f *testing.F) {
	canonical(f, func(b []byte) (*record.Declaration, error) { return record.ParseDeclaration(manifest, b) },
		(*record.Declaration).Encode, withFailed(town)[town].Declaration)
}

func FuzzFilling(f *testing.F) {
	all := rollUp(withFailed(town))
	canonical(f, func(b []byte) (record.Filling, error) {
		r := wire.NewReader(b)
		filling, err := record.OpenFilling(manifest, r, nil)
		return filling, errors.Join(err, r.Done())
	}, func(f record.Filling) []byte { return f.Append(nil) }, all[town], all[province], record.Filling{})
}

func FuzzProof(f *testing.F) {
	canonical(f, func(b []byte) (*record.Proof, error) {
		p, err := record.ParseProof(b)
		if err == nil {
			_, err = p.Check(manifest, nil)
		}
		return p, err
	}, (*record.Proof).Encode, proofOf(provenBallot()))
}

func FuzzCheckpoint(f *testing.F) {
	_, sealed := provenBallot()
	good := checkpointOf(sealed.Seal.Seal, 0, 1)
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		if sealed.Seal.CheckCheckpoint(manifest, data) == nil && !bytes.HasPrefix(data, sealed.Seal.CheckpointText(manifest)) {
			t.Fatalf("accepted %q", data)
		}
	})
}
