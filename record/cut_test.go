package record_test

import (
	"slices"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
	"referendum/wire"
)

// firstSpare is the place on the pool's roll where the reserve begins.
const firstSpare = 400

// cutOf has a majority cut a batch. The map has the lost place for some places of the reserve.
func cutOf(replaces map[int]int, lodgements ...[]lodging.Lodgement) *record.Cut {
	replacements := map[sig.PublicKey]federation.Replacement{}
	for spare, lost := range replaces {
		c := record.Cancellation{Credential: pool.Credential(lost).Public(), Cause: record.Lost, Replacement: pool.Credential(spare).Public()}
		replacements[c.Replacement] = recordtest.Signed(pooled, must.Get(record.NewCancellation(pooled.Manifest, 0, c))).Replacement()
	}
	batch, _ := lodging.NewBatch(0, slices.Concat(lodgements...))
	signatures := pooled.Majority(0, record.PurposeCut, record.CutBody(pool.Lane, batch)).Signatures
	return record.NewCut(pool.Lane, batch, pooled.Rolls[0], replacements, signatures)
}

func openCut(encoded []byte) (*record.Cut, error) {
	r := wire.NewReader(encoded)
	cut := record.ReadCut(r)
	if err := r.Done(); err != nil {
		return nil, err
	}
	return cut, cut.Check(pool.Lane, nil)
}

func cutWithASpare() *record.Cut {
	return cutOf(map[int]int{firstSpare: 99}, pool.Lodgements(0, 29), pool.Lodgements(firstSpare, 1))
}

func TestNoByteOfACutCanChange(t *testing.T) {
	cut := cutWithASpare()
	if !slices.Contains(cut.Spends(), pool.Credential(99).Public()) {
		t.Error("the lost credential could lodge in another batch")
	}
	refusesEveryChange(t, cut.Append(nil), func(encoded []byte) error {
		_, err := openCut(encoded)
		return err
	})
}

func TestAnOfficeCannotFillACutWithCredentialsOfItsOwn(t *testing.T) {
	stranger, _ := record.Lodge(pool.Lane, new(pooled.Credentials[1][0].Key()), recordtest.Secret(), 0)
	residents, spare, spares := pool.Lodgements(1, 29), pool.Lodgements(firstSpare, 1), pool.Lodgements(firstSpare, 2)
	padded := cutOf(nil, residents, []lodging.Lodgement{stranger})
	ownRoll := must.Get(federation.NewRoll(
		append(federation.PublicKeys(pooled.Credentials[0][1:firstSpare]), stranger.Credential),
		federation.PublicKeys(pooled.Credentials[0][firstSpare:])...))
	for _, c := range []struct {
		want string
		cut  *record.Cut
	}{
		{"a batch of 29", cutOf(nil, residents)},
		{"not included in the roll", record.NewCut(pool.Lane, padded.Batch, ownRoll, nil, padded.Signatures)},
		{"no order has put it", cutOf(nil, residents, spare)},
		{"in the batch twice", cutOf(map[int]int{firstSpare: 3}, residents, spare)},
		{"in the batch twice", cutOf(map[int]int{firstSpare: 99, firstSpare + 1: 99}, residents, spares)},
	} {
		if _, err := openCut(c.cut.Append(nil)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestABatchNeedsTheRecordsOfMostRecorders(t *testing.T) {
	batch, holders := cutOf(nil, pool.Lodgements(0, 30)).Batch, pooled.Manifest.Holders(0)
	id := pool.BatchID(batch)
	by := func(office int) federation.Statement { return pooled.Majority(office, record.PurposeCutRecord, id[:]) }
	if err := record.CheckCutRecords(pool.Lane, batch, []federation.Statement{by(holders[0]), by(holders[2])}, nil); err != nil {
		t.Fatal(err)
	}
	for name, others := range map[string][]federation.Statement{
		"none":               nil,
		"the same holder":    {by(holders[0])},
		"the office itself":  {by(0)},
		"one replica":        {pooled.Signer(holders[1], 0).Statement(record.PurposeCutRecord, id[:])},
		"another batch":      {pooled.Majority(holders[1], record.PurposeCutRecord, make([]byte, len(id)))},
		"a closing's record": {pooled.Majority(holders[1], record.PurposeRecord, id[:])},
	} {
		if record.CheckCutRecords(pool.Lane, batch, append(others, by(holders[0])), nil) == nil {
			t.Errorf("the second record can be %s", name)
		}
	}
}

func FuzzCut(f *testing.F) {
	good := cutWithASpare()
	f.Add(good.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if cut, err := openCut(encoded); err == nil && !slices.Equal(cut.Spends(), good.Spends()) {
			t.Fatal("a forged cut passes")
		}
	})
}
