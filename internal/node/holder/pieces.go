package holder

import (
	"errors"
	"fmt"

	"referendum/audit"
	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A town sends its roll and its closed log to a holder in numbered pieces. They hold only what any auditor can download.
// Each proves itself against the manifest or the closing, so any replica can send any piece, and a false one spoils nothing.

const (
	// keysPerPiece makes a piece of the roll about as large as one of the log.
	keysPerPiece = 8192
	// MaxWant is the most pieces that are asked for at once.
	MaxWant = 16
)

// RollPieces returns the number of pieces of a roll with so many keys.
func RollPieces(keys int) int { return (keys + keysPerPiece - 1) / keysPerPiece }

// LogPieces returns the number of pieces of a closing's log, which is that of its entry bundles.
func LogPieces(c *record.Closing) int { return int((c.Size + record.TileWidth - 1) / record.TileWidth) }

// A Want asks for some pieces, for the audit of one closing. One that asks for none says that the audit is under way.
type Want struct {
	Closing merkle.Hash
	Pieces  []int
}

// Encode returns the body of the holder's message.
func (w Want) Encode() []byte { return wire.AppendList(w.Closing[:], w.Pieces, wire.AppendU32) }

// ParseWant reads what Encode made, for something that has so many pieces.
func ParseWant(b []byte, pieces int) (w Want, _ error) {
	r := wire.NewReader(b)
	r.Fill(w.Closing[:])
	w.Pieces = wire.ReadList(r, MaxWant, func(r *wire.Reader) int { return readNumber(r, pieces) })
	return w, r.Done()
}

func readNumber(r *wire.Reader, pieces int) int {
	n := r.U32()
	if n >= pieces {
		r.Fail("there is no piece number %d", n)
	}
	return n
}

func keysOfPiece(keys, n int) (first, end int) {
	return n * keysPerPiece, min((n+1)*keysPerPiece, keys)
}

// EncodeRollPiece returns a piece that the roll has.
func EncodeRollPiece(roll *federation.Roll, n int) []byte {
	first, end := keysOfPiece(roll.Len(), n)
	b := wire.AppendU32(nil, n)
	for place := first; place < end; place++ {
		key := roll.Key(place)
		b = append(b, key[:]...)
	}
	return roll.Tree().AppendRangeProof(b, first, end)
}

// openRollPiece reads a piece from after its number.
func openRollPiece(town *federation.Office, n int, r *wire.Reader) ([]sig.PublicKey, error) {
	first, end := keysOfPiece(int(town.RollSize()), n)
	keys, leaves := make([]sig.PublicKey, end-first), make([]merkle.Leaf, end-first)
	for i := range keys {
		r.Fill(keys[i][:])
		leaves[i] = merkle.Leaf{Index: first + i, Hash: merkle.LeafHash(keys[i][:])}
	}
	if root := merkle.ReadMultiproof(r, int(town.RollSize()), leaves); r.Done() != nil || root != town.RollRoot {
		return nil, fmt.Errorf("piece %d is no part of its roll", n)
	}
	return keys, nil
}

// EncodeLogPiece returns a piece that the log has. It takes a function for each of [record.SealedLog.RunsIn] that reads its transcript.
func EncodeLogPiece(log *record.SealedLog, n int, transcripts []func() ([]byte, error)) ([]byte, error) {
	b, err := log.AppendBundle(wire.AppendU32(nil, n), n)
	if err != nil {
		return nil, err
	}
	for _, read := range transcripts {
		transcript, err := read()
		if err != nil {
			return nil, err
		}
		b = wire.AppendBytes(b, transcript)
	}
	return b, nil
}

// openLogPiece reads a piece from after its number. What it returns is what the town's majority has signed, which may still break a rule.
func openLogPiece(c *record.Closing, n int, r *wire.Reader) (audit.Bundle, error) {
	first, end := record.BundleRange(int(c.Size), n)
	b, leaves := audit.Bundle{Entries: make([][]byte, end-first), Transcripts: map[merkle.Hash][]byte{}}, make([]merkle.Leaf, end-first)
	for i := range b.Entries {
		b.Entries[i] = r.Take(r.U16())
		leaves[i] = merkle.Leaf{Index: first + i, Hash: merkle.LeafHash(b.Entries[i])}
	}
	if root := merkle.ReadMultiproof(r, int(c.Size), leaves); r.Err() != nil || root != c.Root {
		return audit.Bundle{}, fmt.Errorf("piece %d is no part of its closed log", n)
	}
	for _, encoded := range b.Entries {
		entry, err := record.ParseEntry(encoded)
		if err != nil || entry.Batch == nil { // the audit finds fault with one that does not parse
			continue
		}
		transcript := r.Bytes(r.Len())
		if record.HashTranscript(transcript) != entry.Batch.Transcript {
			return audit.Bundle{}, errors.New("a transcript is not the one that its closed log names")
		}
		b.Transcripts[entry.Batch.Transcript] = transcript
	}
	return b, r.Done()
}
