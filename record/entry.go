package record

import (
	"bytes"
	"crypto/sha256"

	"referendum/merkle"
	"referendum/shuffle"
	"referendum/wire"
)

// The second byte of an entry of a sealed log.
const (
	entryBatch  = 1
	entryBallot = 2
)

func readEntryHead(r *wire.Reader, want int) {
	r.Version(version)
	if kind := r.U8(); kind != want {
		r.Fail("an entry of kind %d where kind %d belongs", kind, want)
	}
}

// A Batch is the entry that issues a run's tokens for one referendum.
type Batch struct {
	Run        shuffle.RunID
	Transcript merkle.Hash        // see HashTranscript
	Polynomial shuffle.Polynomial // its degree is the number of members
}

// HashTranscript returns the hash by which a batch names its encoded transcript.
func HashTranscript(encoded []byte) merkle.Hash { return sha256.Sum256(encoded) }

// Append appends the batch as it stands in a sealed log.
func (b *Batch) Append(to []byte) []byte {
	to = append(append(to, version, entryBatch), b.Run[:]...)
	return b.Polynomial.Append(append(to, b.Transcript[:]...))
}

func readBatch(r *wire.Reader) (b Batch) {
	readEntryHead(r, entryBatch)
	r.Fill(b.Run[:])
	r.Fill(b.Transcript[:])
	b.Polynomial = shuffle.ReadPolynomial(r)
	return b
}

// An Entry of a sealed log is a batch or, if Batch is nil, a ballot.
type Entry struct {
	Batch  *Batch
	Ballot Ballot
}

// ParseEntry decodes an entry of a sealed log.
func ParseEntry(entry []byte) (Entry, error) {
	if len(entry) > 1 && entry[1] == entryBatch {
		batch, err := parse("batch", entry, readBatch)
		if err != nil {
			return Entry{}, err
		}
		return Entry{Batch: &batch}, nil
	}
	ballot, err := parse("ballot", entry, ReadBallot)
	return Entry{Ballot: ballot}, err
}

// CompareRuns gives the order of the batches in a sealed log. Past the term, a
// run's id is a hash, so the order says nothing about the time of day.
func CompareRuns(a, b shuffle.RunID) int { return bytes.Compare(a[:], b[:]) }

// CompareTags gives the order of the ballots that follow a batch.
func CompareTags(a, b shuffle.Tag) int { return bytes.Compare(a[:], b[:]) }
