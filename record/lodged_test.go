package record_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/wire"
)

// The federation of the tests of lodging. Its office 0 has three holders and a reserve.
var (
	pooled = func() *federationtest.Federation {
		spec := federationtest.Flat(400, 200, 200, 200)
		spec.Offices[0].Reserve, spec.Mixing = 3, federation.DefaultMixing()
		return federationtest.New(spec)
	}()
	pool = recordtest.NewPool(pooled, 0, 0)
)

// choiceOf does all that a second device does with a receipt's file.
func choiceOf(encoded []byte) (int, error) {
	receipt, err := record.ParseReceipt(encoded)
	if err != nil {
		return 0, err
	}
	if err := receipt.Check(pooled.Manifest, nil); err != nil {
		return 0, err
	}
	return receipt.Choice(pooled.Manifest)
}

func TestALodgedReceiptShowsItsChoiceAndNoByteOfItCanChange(t *testing.T) {
	for _, position := range []int{record.Held, 0, 77} {
		receipt := pool.Receipt(5, position).Receipt()
		if choice, err := choiceOf(receipt.Encode()); choice != 2 || err != nil {
			t.Fatalf("the choice is %d: %v", choice, err)
		}
		if read := must.Get(record.ParseReceipt(receipt.Encode())); read.Held() != (position == record.Held) || read.Lodged.Position != position {
			t.Fatalf("position %d is read as %d", position, read.Lodged.Position)
		}
	}
	refusesEveryChange(t, pool.Receipt(5, 77).Encode(), func(encoded []byte) error {
		_, err := choiceOf(encoded)
		return err
	})
}

func TestTheEvidenceOfALodgementNamesNoBallot(t *testing.T) {
	receipt := pool.Receipt(5, 77)
	evidence, token := receipt.Receipt().Evidence().Encode(), receipt.Secret.Token()
	if _, err := choiceOf(evidence); !errors.Is(err, record.ErrNoSecret) || bytes.Contains(evidence, token[:]) {
		t.Fatalf("the evidence shows too much, or does not stand: %v", err)
	}
}

func TestAReceiptAnswersOneLodgementOnly(t *testing.T) {
	receipt := pool.Receipt(5, 77)
	own, secret := pool.Lodgement(5)
	otherChoice, _ := record.Lodge(pool.Lane, pool.Credential(5), secret.Seed, 0)
	if !receipt.Answers(pool.Lane, own.Member()) || receipt.Answers(pool.Lane, otherChoice.Member()) {
		t.Fatal("the receipt does not tell a voter's two lodgements apart")
	}
	receipt.Statement = pooled.Majority(1, record.PurposeDocket, receipt.Statement.Body)
	if receipt.Answers(pool.Lane, own.Member()) {
		t.Fatal("another office can answer")
	}
}

func FuzzLodgedReceipt(f *testing.F) {
	f.Add(pool.Receipt(5, 77).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if choice, err := choiceOf(encoded); err == nil && choice != 2 {
			t.Fatalf("a forged receipt shows the choice %d", choice)
		}
	})
}

func TestABoxAdmitsOnlyThePoolsNextBatchWithItsTrueRepeats(t *testing.T) {
	box := record.NewBox(pooled.Manifest, 0, 0)
	first := pool.Save(box, pool.Lodgements(0, 30))
	_, secret := pool.Lodgement(3)
	copied := pool.Envelope(pool.BallotKey().Encrypt(secret.Seed, secret.Choice), secret.Seed)
	next := append(pool.Lodgements(30, 30), pool.Depositing(60, copied))
	claiming := func(repeats ...lodging.Repeat) func(*lodging.Mix) []lodging.Repeat {
		return func(*lodging.Mix) []lodging.Repeat { return repeats }
	}
	for name, transcript := range map[string]*lodging.Transcript{
		"the same batch again":       first,
		"a batch too early":          pool.MixWith(60, box.Repeated, next),
		"a copy opened":              pool.MixWith(30, claiming(), next),
		"an honest envelope dropped": pool.MixWith(30, claiming(lodging.Repeat{Index: 4}), next[:30]),
	} {
		if _, err := box.AdmitMixed(transcript, must.Get(record.CheckMixed(pool.Lane, transcript))); !errors.Is(err, record.ErrInconsistent) {
			t.Errorf("%s: %v", name, err)
		}
	}
	box.SaveMixed(first, record.Intake{})
	pool.Save(box, next)
	if seal := box.Seal().Seal(); seal.Tokens != 61 || seal.Lodged != 60 || seal.Spoilt != 1 {
		t.Fatalf("the seal has %+v", seal.Tally)
	}
}

// Up to manifest 6 a token counts once, however it came.
func TestBothPathsAddUpToOneTotalAndShareTheirTokens(t *testing.T) {
	spec := federationtest.Flat(400, 200, 200, 200)
	spec.Version, spec.Mixing = federation.LineageVersion, federation.DefaultMixing()
	pooled := federationtest.New(spec)
	pool := recordtest.NewPool(pooled, 0, 0)
	m, run := pooled.Manifest, shuffle.RunID{7: 1}
	box, key := record.NewBox(m, 0, 0), recordtest.Key(pooled, 0, 0)
	_, early := pool.Lodgement(0)
	_, late := pool.Lodgement(1)
	recordtest.Save(pooled, 0, box, record.Encrypt(key, run, 0, early.Seed, 1), recordtest.Ballot(pooled, 0, run, 0, 0, 1))
	pool.Save(box, pool.Lodgements(0, 30))
	recordtest.Save(pooled, 0, box, record.Encrypt(key, shuffle.RunID{7: 2}, 0, late.Seed, 0))

	log := box.Seal()
	seal := recordtest.Sign(pooled, recordtest.Counted(pooled, log))
	want := record.Tally{Tokens: 33, Counts: []uint64{9, 12, 10}, Lodged: 29, Spoilt: 1}
	total := recordtest.RollUp(pooled, 0, func(office int) record.Filling {
		switch {
		case office == 0:
			return record.Filling{Seal: seal}
		case m.Offices[office].Municipal():
			return recordtest.Sealed(pooled, 0, office, 0, 0, 0)
		}
		return record.Filling{}
	})[m.Top].Seal
	if !total.Equal(want) || total.Joint() != 2 {
		t.Fatalf("the total is %+v", total.Tally)
	}
	mixed := record.PoolRun(0, 0)
	batch, ballots, err := must.Get(record.OpenRange(seal.Seal, mixed, must.Get(log.AppendRange(nil, mixed)))).Batch()
	if err != nil || len(ballots) != 29 || !slices.Equal(batch.Earlier, []shuffle.RunID{run}) {
		t.Fatalf("the mixed batch is %+v, with %d ballots: %v", batch, len(ballots), err)
	}
}

// The device that made three voters' ballots has given their seeds to accomplices, who cast other choices with them first.
func TestNoOtherChoiceTakesTheTokenOfALodgedBallot(t *testing.T) {
	box, run := record.NewBox(pooled.Manifest, 0, 0), shuffle.RunID{7: 1}
	rival := func(accomplice, victim int) lodging.Lodgement {
		_, secret := pool.Lodgement(victim)
		g, _ := record.Lodge(pool.Lane, pool.Credential(accomplice), secret.Seed, (secret.Choice+1)%3)
		return g
	}
	_, first := pool.Lodgement(0)
	recordtest.Save(pooled, 0, box, record.Encrypt(recordtest.Key(pooled, 0, 0), run, 0, first.Seed, 1))
	pool.Save(box, append(pool.Lodgements(100, 29), rival(200, 1)))
	pool.Save(box, append(pool.Lodgements(0, 30), rival(201, 2)))

	log, mixed := box.Seal(), record.PoolRun(0, 30)
	batch := must.Get(record.OpenRange(log.Seal(), mixed, must.Get(log.AppendRange(nil, mixed))))
	for victim := range 3 {
		_, secret := pool.Lodgement(victim)
		if _, found := batch.ProveBallot(pool.BallotKey().Encrypt(secret.Seed, secret.Choice)); !found {
			t.Errorf("the ballot of voter %d does not count", victim)
		}
	}
	if log.Saved() != log.Seal().Tokens {
		t.Errorf("%d voters have %d ballots", log.Seal().Tokens, log.Saved())
	}
}

func TestTheLargestMixedBatchFitsEveryFormat(t *testing.T) {
	box := record.NewBox(pooled.Manifest, 0, 0)
	transcript := must.Get(lodging.ParseTranscript(pool.Mix(box, pool.Lodgements(0, lodging.MaxBatch)).Encode()))
	intake := must.Get(box.AdmitMixed(transcript, must.Get(record.CheckMixed(pool.Lane, transcript))))
	box.SaveMixed(transcript, record.ReadIntake(wire.NewReader(intake.Append(nil))))
	log, run := box.Seal(), record.PoolRun(0, 0)
	if _, ballots, err := must.Get(record.OpenRange(log.Seal(), run, must.Get(log.AppendRange(nil, run)))).Batch(); err != nil || len(ballots) != lodging.MaxBatch {
		t.Fatalf("%d ballots: %v", len(ballots), err)
	}
}

func TestASealCannotLodgeOrSpoilMoreThanItsTokensAllow(t *testing.T) {
	m := pooled.Manifest
	for _, c := range []struct {
		lodged, spoilt uint64
		want           error
	}{{60, 2, nil}, {61, 0, record.ErrInconsistent}, {0, 3, record.ErrInconsistent}} {
		seal := record.Seal{Size: 61, Electorate: m.Offices[0].Electorate}
		seal.Tally = record.Tally{Tokens: 62, Counts: []uint64{30, 20, 10}, Lodged: c.lodged, Spoilt: c.spoilt}
		if _, err := record.ParseSeal(m, seal.Text(m)); !errors.Is(err, c.want) {
			t.Errorf("%d lodged and %d spoilt: %v", c.lodged, c.spoilt, err)
		}
	}
}
