package holder

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
	"referendum/wire"
)

func FuzzParseWant(f *testing.F) {
	f.Add(Want{Pieces: []int{3, 1}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if w, err := ParseWant(b, math.MaxInt32); err == nil && !bytes.Equal(w.Encode(), b) {
			t.Error("a want has two encodings")
		}
	})
}

// fuzzPiece demands that the one true piece is taken, and nothing else.
func fuzzPiece[T any](f *testing.F, genuine []byte, open func(int, *wire.Reader) (T, error)) {
	f.Add(genuine)
	f.Add(genuine[:len(genuine)-1])
	for _, at := range []int{3, 10, len(genuine) / 2, len(genuine) - 1} {
		changed := slices.Clone(genuine)
		changed[at]++
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		d := newDownload(1, 0, open)
		d.more()
		if taken, err := d.take(b, 0); taken != bytes.Equal(b, genuine) {
			t.Errorf("taken: %v, with the error %v", taken, err)
		}
	})
}

func FuzzRollPiece(f *testing.F) {
	fed := federationtest.New(federationtest.Flat(40, 30, 30))
	fuzzPiece(f, EncodeRollPiece(fed.Rolls[0], 0), func(n int, r *wire.Reader) ([]sig.PublicKey, error) {
		return openRollPiece(&fed.Manifest.Offices[0], n, r)
	})
}

func FuzzLogPiece(f *testing.F) {
	fed := federationtest.New(federationtest.Flat(40, 30, 30))
	run := shuffletest.NewBatch(shuffletest.Config{Federation: fed, Voters: shuffletest.First(30)})
	end, box := must.Get(run.Play()), record.NewBox(fed.Manifest, 0, 0)
	batch := record.Batch{Run: end.Run, Transcript: record.HashTranscript(end.Transcript), Polynomial: end.Polynomials[0]}
	box.Save(batch, recordtest.Intake(recordtest.Key(fed, 0, 0), box, run.Seats[0].Ballots[0]))
	log := box.Seal()
	closing, read := recordtest.Closing(log), func() ([]byte, error) { return end.Transcript, nil }
	fuzzPiece(f, must.Get(EncodeLogPiece(log, 0, []func() ([]byte, error){read})), func(n int, r *wire.Reader) (any, error) {
		return openLogPiece(&closing, n, r)
	})
}

func TestARollOfSeveralPiecesArrivesInAnyOrder(t *testing.T) {
	fed := federationtest.New(federationtest.Flat(2*keysPerPiece+1, 30, 30))
	roll := fed.Rolls[0]
	d := newDownload(RollPieces(roll.Len()), 0, func(n int, r *wire.Reader) ([]sig.PublicKey, error) {
		return openRollPiece(&fed.Manifest.Offices[0], n, r)
	})
	var keys []sig.PublicKey
	for _, n := range slices.Backward(d.more()) {
		must.Get(d.take(EncodeRollPiece(roll, n), 0))
		for d.hasNext() {
			keys = append(keys, d.giveNext()...)
		}
	}
	if got, err := fed.Manifest.RollOf(0, keys); err != nil || !d.isDone() || !bytes.Equal(got.Encode(), roll.Encode()) {
		t.Errorf("the roll has not arrived: %v", err)
	}
}
