package record

import (
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/elgamal"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// The shape of C2SP tiles.
const (
	TileHeight = 8
	TileWidth  = 1 << TileHeight
	// EntryLevel is the level of a tlog.Tile that stands for an entry bundle.
	EntryLevel = -1
)

// A SealedLog is a box after the close, in canonical order: each batch, then
// its ballots, and last the tail. It never changes, and is safe for concurrent use.
type SealedLog struct {
	seal   Seal
	saved  uint64
	sum    elgamal.Sum
	tree   *merkle.Tree
	runs   []shuffle.RunID // ascending
	lanes  []*lane         // in the same order
	starts []int           // the index of each lane's batch entry
	tail   [][]byte        // the encoded entries after the last ballot
}

// Seal returns the log's seal, which the caller must not change. It lacks the
// counts for as long as they are encrypted.
func (l *SealedLog) Seal() *Seal { return &l.seal }

// Saved returns the number of ballots.
func (l *SealedLog) Saved() uint64 { return l.saved }

// Sum returns the sum of the encrypted ballots, or nil if there are none.
func (l *SealedLog) Sum() elgamal.Sum { return l.sum }

// Prove returns the ballot of a token, with its place in the log.
func (l *SealedLog) Prove(run shuffle.RunID, token sig.PublicKey) (Inclusion, bool) {
	i, found := slices.BinarySearchFunc(l.runs, run, CompareRuns)
	if !found {
		return Inclusion{}, false
	}
	lane := l.lanes[i]
	for at := range lane.len() {
		if sig.PublicKey(lane.slip(at)) == token {
			index, entry := l.starts[i]+1+at, lane.appendBallot(nil, l.seal.Referendum, at)
			return Inclusion{Ballot: ReadBallot(wire.NewReader(entry)), Index: index, Path: l.tree.Prove(index)}, true
		}
	}
	return Inclusion{}, false
}

// Tile returns a tile of hashes, or at EntryLevel an entry bundle. It reports
// false if the log does not reach that far.
func (l *SealedLog) Tile(t tlog.Tile) ([]byte, bool) {
	if t.H != TileHeight || t.L < EntryLevel || t.L > 63 || t.W < 1 || t.W > TileWidth {
		return nil, false
	}
	hashes := l.tree.Level(max(t.L, 0) * TileHeight)
	if t.N < 0 || t.N > int64(len(hashes)/TileWidth) || int(t.N)*TileWidth+t.W > len(hashes) {
		return nil, false
	}
	first := int(t.N) * TileWidth
	if t.L == EntryLevel {
		return l.entries(first, t.W), true
	}
	tile := make([]byte, 0, t.W*tlog.HashSize)
	for i := range t.W {
		tile = append(tile, hashes[first+i][:]...)
	}
	return tile, true
}

// entries returns n entries, each behind its length in 16 bits.
func (l *SealedLog) entries(first, n int) []byte {
	bundle := make([]byte, 0, n*(ballotHeadSize+elgamal.BallotSize(len(l.seal.Counts)+1)+32))
	i, _ := slices.BinarySearch(l.starts, first+1) // the lane after the first entry's
	for index := first; index < first+n; index++ {
		if i < len(l.starts) && l.starts[i] == index {
			i++
		}
		head := len(bundle)
		if inTail := index - (int(l.seal.Size) - len(l.tail)); inTail >= 0 {
			bundle = append(append(bundle, 0, 0), l.tail[inTail]...)
		} else if at := index - l.starts[i-1]; at == 0 {
			bundle = l.lanes[i-1].Append(append(bundle, 0, 0))
		} else {
			bundle = l.lanes[i-1].appendBallot(append(bundle, 0, 0), l.seal.Referendum, at-1)
		}
		binary.BigEndian.PutUint16(bundle[head:], uint16(len(bundle)-head-2))
	}
	return bundle
}

// SplitEntries returns the entries of a bundle that must have width of them.
func SplitEntries(bundle []byte, width int) ([][]byte, error) {
	return parse("entry bundle", bundle, func(r *wire.Reader) [][]byte {
		entries := make([][]byte, width)
		for i := range entries {
			entries[i] = r.Take(r.U16())
		}
		return entries
	})
}
