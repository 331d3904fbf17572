package record

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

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

// ErrNoTile means that a log does not reach as far as a tile.
var ErrNoTile = errors.New("the log has no such tile")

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

	tailStart int
	room      atomic.Int64 // in bytes, for fetched ballots
}

// Seal returns the log's seal, which the caller must not change. It lacks the
// counts for as long as they are encrypted.
func (l *SealedLog) Seal() *Seal { return &l.seal }

// Saved returns the number of ballots.
func (l *SealedLog) Saved() uint64 { return l.saved }

// Sum returns the sum of the encrypted ballots, or nil if there are none.
func (l *SealedLog) Sum() elgamal.Sum { return l.sum }

// Prove returns the ballot of a token, with its place in the log. It also reports false if that cannot be fetched.
func (l *SealedLog) Prove(run shuffle.RunID, token sig.PublicKey) (Inclusion, bool) {
	i, found := slices.BinarySearchFunc(l.runs, run, CompareRuns)
	if !found {
		return Inclusion{}, false
	}
	lane, index := l.lanes[i], l.starts[i]
	slips, _ := l.slipsOf(lane) // there are then none
	for slip := range slices.Chunk(slips, lane.slipSize()) {
		if index++; sig.PublicKey(slip) == token {
			entry := append(appendBallotHead(nil, run, l.seal.Referendum, lane.choices), slip...)
			return Inclusion{Ballot: ReadBallot(wire.NewReader(entry)), Index: index, Path: l.tree.Prove(index)}, true
		}
	}
	return Inclusion{}, false
}

// Tile returns a tile of hashes, or at EntryLevel an entry bundle. The error is ErrNoTile, or that of a [Fetch].
func (l *SealedLog) Tile(t tlog.Tile) ([]byte, error) {
	if t.H != TileHeight || t.L < EntryLevel || t.L > 63 || t.W < 1 || t.W > TileWidth {
		return nil, ErrNoTile
	}
	length := l.tree.Len() >> (max(t.L, 0) * TileHeight)
	if t.N < 0 || t.N > int64(length/TileWidth) || int(t.N)*TileWidth+t.W > length {
		return nil, ErrNoTile
	}
	first := int(t.N) * TileWidth
	if t.L == EntryLevel {
		return l.appendEntries(nil, first, first+t.W)
	}
	hashes := make([]merkle.Hash, t.W)
	if t.L == 0 {
		l.leaves(first, hashes)
	} else {
		copy(hashes, l.tree.Level(t.L * TileHeight)[first:])
	}
	tile := make([]byte, 0, t.W*tlog.HashSize)
	for i := range hashes {
		tile = append(tile, hashes[i][:]...)
	}
	return tile, nil
}

// BundleRange returns where an entry bundle begins and ends in a log of some size.
func BundleRange(size, n int) (first, end int) { return n * TileWidth, min((n+1)*TileWidth, size) }

// AppendBundle appends an entry bundle that the log has, and then the multiproof of its entries. The error is that of a [Fetch].
func (l *SealedLog) AppendBundle(b []byte, n int) ([]byte, error) {
	first, end := BundleRange(l.tree.Len(), n)
	b, err := l.appendEntries(b, first, end)
	if err != nil {
		return nil, err
	}
	return l.tree.AppendRangeProof(b, first, end), nil
}

// RunsIn returns the runs whose batch entries are in an entry bundle.
func (l *SealedLog) RunsIn(n int) []shuffle.RunID {
	first, end := BundleRange(l.tree.Len(), n)
	from, _ := slices.BinarySearch(l.starts, first)
	to, _ := slices.BinarySearch(l.starts, end)
	return l.runs[from:to:to]
}

// locate returns the lane of an entry before the tail, and the entry's place among its ballots, or -1 for its batch.
func (l *SealedLog) locate(index int) (_ *lane, at int) {
	next, _ := slices.BinarySearch(l.starts, index+1)
	return l.lanes[next-1], index - l.starts[next-1] - 1
}

// leaves is the [merkle.Leaves] of the log's entries.
func (l *SealedLog) leaves(first int, into []merkle.Hash) {
	for filled := 0; filled < len(into); {
		index := first + filled
		if index >= l.tailStart {
			into[filled] = merkle.LeafHash(l.tail[index-l.tailStart])
			filled++
		} else if lane, at := l.locate(index); at < 0 {
			into[filled] = lane.leaf
			filled++
		} else {
			filled += copy(into[filled:], lane.leaves[at:])
		}
	}
}

// appendEntries appends those from first up to end, each behind its length in 16 bits.
func (l *SealedLog) appendEntries(b []byte, first, end int) (_ []byte, err error) {
	b = slices.Grow(b, (end-first)*(ballotHeadSize+elgamal.BallotSize(len(l.seal.Counts)+1)+32))
	var slips []byte // of the lane that it has come to, once they are needed
	for index := first; index < end; index++ {
		head := len(b)
		b = append(b, 0, 0)
		if index >= l.tailStart {
			b = append(b, l.tail[index-l.tailStart]...)
		} else if lane, at := l.locate(index); at < 0 {
			b, slips = lane.Append(b), nil
		} else {
			if slips == nil {
				if slips, err = l.slipsOf(lane); err != nil {
					return nil, err
				}
			}
			b = append(appendBallotHead(b, lane.Run, l.seal.Referendum, lane.choices), slips[at*lane.slipSize():][:lane.slipSize()]...)
		}
		binary.BigEndian.PutUint16(b[head:], uint16(len(b)-head-2))
	}
	return b, nil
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
