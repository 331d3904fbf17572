package record

import (
	"bytes"
	"slices"

	"referendum/elgamal"
	"referendum/lodging"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file takes a mixed batch of lodgements into a box, in the three steps of a run's
// ballots: CheckMixed is costly and needs no box, AdmitMixed is quick and changes nothing,
// and SaveMixed keeps the result.

// poolPrefix begins the id of a mixed batch. That of a run begins with its term, and no term gets this high.
var poolPrefix = bytes.Repeat([]byte{0xff}, len(shuffle.RunID{})-8)

// PoolRun returns the id under which a mixed batch and its ballots stand in the sealed
// log, and its transcript is published. Such batches follow all runs, in the order of the pool.
func PoolRun(referendum, first int) shuffle.RunID {
	return shuffle.RunID(wire.AppendU32(wire.AppendU32(bytes.Clone(poolPrefix), referendum), first))
}

// PoolOf undoes PoolRun. It reports false for the id of a run.
func PoolOf(run shuffle.RunID) (referendum, first int, ok bool) {
	rest, ok := bytes.CutPrefix(run[:], poolPrefix)
	if !ok {
		return 0, 0, false
	}
	r := wire.NewReader(rest)
	return r.U32(), r.U32(), true
}

// CheckMixed verifies both mixes of a transcript, and returns its true ballots. It tests no
// member: an office compares the batch with its own cut, and others call [lodging.Lane.CheckBatch].
func CheckMixed(lane *lodging.Lane, t *lodging.Transcript) (Checked, error) {
	if err := lane.CheckMixes(t); err != nil {
		return Checked{}, err
	}
	return CheckBallots(lane.BallotKey(), t.Ballots()), nil
}

// Mixed returns the number of lodgements in the batches that the box has saved.
func (b *Box) Mixed() int { return int(b.seal.Lodgements()) }

// Repeated returns the envelopes of a holder's mix that the box's batches have opened.
func (b *Box) Repeated(deposits *lodging.Mix) []lodging.Repeat { return b.opened.Repeats(deposits) }

// AdmitMixed returns what the box would save of the pool's next batch: each true ballot
// whose identity is new. The intake is good until the box saves another.
func (b *Box) AdmitMixed(t *lodging.Transcript, ballots Checked) (Intake, error) {
	if err := CheckNext(t, b.Mixed(), &b.opened); err != nil {
		return Intake{}, err
	}
	return b.admit(func(sig.PublicKey) bool { return true }, b.lodgedIdentity, ballots), nil
}

func (b *Box) lodgedIdentity(ballot elgamal.Ballot) [tokenSize]byte {
	return identityOf(b.manifest, ballot, true)
}

// Opened knows the envelopes that a lane's batches have opened, as a [lodging.Opened] does.
type Opened interface {
	Repeats(deposits *lodging.Mix) []lodging.Repeat
}

// CheckNext verifies that a transcript follows those which have mixed so many lodgements,
// and have opened those envelopes.
func CheckNext(t *lodging.Transcript, mixed int, opened Opened) error {
	if t.Batch.First != mixed {
		return inconsistent("the batch begins at position %d of the pool, where %d is the next", t.Batch.First, mixed)
	}
	if !slices.Equal(t.Repeats, opened.Repeats(&t.Deposits)) {
		return inconsistent("an envelope is dropped that no earlier batch has opened, or one is opened again")
	}
	return nil
}

// SaveMixed keeps the pool's next batch with its intake. It ignores any other.
func (b *Box) SaveMixed(t *lodging.Transcript, in Intake) {
	if t.Batch.First == b.Mixed() {
		b.SaveInventory(b.MixedInventory(t, in), in.inMemory())
	}
}

// MixedInventory returns that of the pool's next batch. It is good until the box saves another.
func (b *Box) MixedInventory(t *lodging.Transcript, in Intake) Inventory {
	v := b.Inventory(Batch{
		Run: PoolRun(b.seal.Referendum, t.Batch.First), Transcript: HashTranscript(t.Encode()),
		Lodgements: len(t.Batch.Members), Earlier: b.savedEarlier(t),
	}, in)
	for _, stub := range t.Opens() {
		hash := hashEnvelope(stub)
		v.envelopes = append(v.envelopes, hash[:]...)
	}
	return v
}

// savedEarlier returns the batches that have a ballot of the transcript already.
func (b *Box) savedEarlier(t *lodging.Transcript) (runs []shuffle.RunID) {
	for _, ballot := range t.Ballots() {
		if saved, _ := b.tokens.find(b.lodgedIdentity(ballot)); saved != nil {
			runs = append(runs, saved.Run)
		}
	}
	slices.SortFunc(runs, CompareRuns)
	return slices.Compact(runs)
}
