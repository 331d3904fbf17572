package record

import (
	"bytes"
	"crypto/sha256"

	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/wire"
)

// The second byte of an entry of a sealed log.
const (
	entryBatch   = 1
	entryBallot  = 2
	entryOrder   = 3
	entryRequest = 4
	entryMixed   = 5
	entryHeld    = 6
)

func readEntryHead(r *wire.Reader, want int) {
	r.Version(version)
	readKind(r, want)
}

func readKind(r *wire.Reader, want int) {
	if kind := r.U8(); kind != want {
		r.Fail("an entry of kind %d where kind %d belongs", kind, want)
	}
}

// A Batch is the entry that issues a run's tokens for one referendum, or that
// stands for a mixed batch of lodgements.
type Batch struct {
	Run        shuffle.RunID
	Transcript merkle.Hash        // see HashTranscript
	Polynomial shuffle.Polynomial // of a run; its degree is the number of members

	// Only a mixed batch has these. Its Run is that of [PoolRun].
	Lodgements int
	// Earlier are the batches, in ascending order, that had saved a token of this one's
	// transcript already. Each takes a cheat.
	Earlier []shuffle.RunID
}

// Mixed reports whether the batch is of lodgements.
func (b *Batch) Mixed() bool { return b.Lodgements > 0 }

// Members returns the number of entitlements that the batch has spent.
func (b *Batch) Members() int {
	if b.Mixed() {
		return b.Lodgements
	}
	return b.Polynomial.Degree()
}

// HashTranscript returns the hash by which a batch names its encoded transcript.
func HashTranscript(encoded []byte) merkle.Hash { return sha256.Sum256(encoded) }

// Append appends the batch as it stands in a sealed log.
func (b *Batch) Append(to []byte) []byte {
	if !b.Mixed() {
		return b.Polynomial.Append(b.appendHead(to, entryBatch))
	}
	to = wire.AppendU16(b.appendHead(to, entryMixed), b.Lodgements)
	return wire.AppendList(to, b.Earlier, func(to []byte, run shuffle.RunID) []byte { return append(to, run[:]...) })
}

func (b *Batch) appendHead(to []byte, kind byte) []byte {
	return append(append(append(to, version, kind), b.Run[:]...), b.Transcript[:]...)
}

func readBatchHead(r *wire.Reader, kind int) *Batch {
	readEntryHead(r, kind)
	b := &Batch{Run: readRun(r)}
	r.Fill(b.Transcript[:])
	if _, _, pooled := PoolOf(b.Run); pooled != (kind == entryMixed) {
		r.Fail("the id is that of another kind of batch")
	}
	return b
}

func readRun(r *wire.Reader) (run shuffle.RunID) {
	r.Fill(run[:])
	return run
}

func readBatch(r *wire.Reader) *Batch {
	b := readBatchHead(r, entryBatch)
	b.Polynomial = shuffle.ReadPolynomial(r)
	return b
}

func readMixed(r *wire.Reader) *Batch {
	b := readBatchHead(r, entryMixed)
	if b.Lodgements = r.U16(); b.Lodgements < 1 || b.Lodgements > lodging.MaxBatch {
		r.Fail("%d lodgements in one batch", b.Lodgements)
	}
	b.Earlier = wire.ReadList(r, b.Lodgements, readRun)
	return b
}

// OrderEntry returns the entry that shows an order which the office carried out.
func OrderEntry(o *Order) []byte { return wire.AppendBytes([]byte{version, entryOrder}, o.Encode()) }

func readOrder(r *wire.Reader) []byte {
	readEntryHead(r, entryOrder)
	text := r.Bytes(MaxOrderSize)
	if len(text) == 0 {
		r.Fail("it is empty")
	}
	return text
}

// RequestEntry returns the entry that shows a voter who was not served, and whether the pool held her ballot at the close.
func RequestEntry(q *federation.Request, held bool) []byte {
	kind := byte(entryRequest)
	if held {
		kind = entryHeld
	}
	return q.Append(append(make([]byte, 0, 2+federation.RequestSize), version, kind))
}

func readRequest(r *wire.Reader, kind byte) federation.Request {
	readEntryHead(r, int(kind))
	return federation.ReadRequest(r)
}

// An Entry of a sealed log is a ballot, unless one of its other fields is set.
type Entry struct {
	Batch   *Batch
	Order   []byte              // for OpenOrder
	Request *federation.Request // of a voter who was not served
	Held    bool                // that voter's ballot was in a pool that never reached its floor; see [MarksHeld]
	Ballot  Ballot
}

// ParseEntry decodes an entry of a sealed log.
func ParseEntry(entry []byte) (Entry, error) {
	var e Entry
	var err error
	switch kind := kindOf(entry); kind {
	case entryBatch:
		e.Batch, err = parse("batch", entry, readBatch)
	case entryMixed:
		e.Batch, err = parse("mixed batch", entry, readMixed)
	case entryOrder:
		e.Order, err = parse("order", entry, readOrder)
	case entryRequest, entryHeld:
		e.Held = kind == entryHeld
		e.Request, err = parse("request", entry, func(r *wire.Reader) *federation.Request { return new(readRequest(r, kind)) })
	default:
		e.Ballot, err = parse("ballot", entry, ReadBallot)
	}
	return e, err
}

func kindOf(entry []byte) byte {
	if len(entry) < 2 {
		return 0
	}
	return entry[1]
}

// InTail reports whether an entry is of a kind that follows a log's last ballot.
func InTail(entry []byte) bool {
	kind := kindOf(entry)
	return kind == entryOrder || kind == entryRequest || kind == entryHeld
}

// CompareRuns gives the order of the batches in a sealed log. Past the term, a
// run's id is a hash, so the order says nothing about the time of day.
func CompareRuns(a, b shuffle.RunID) int { return bytes.Compare(a[:], b[:]) }

// CompareBallots gives the order of the ballots that follow a batch.
func CompareBallots(a, b *Ballot) int {
	if a.Encrypted == "" {
		return compareTags(a.plainTag(), b.plainTag())
	}
	return bytes.Compare(a.Token[:], b.Token[:])
}

func compareTags(a, b shuffle.Tag) int { return bytes.Compare(a[:], b[:]) }
