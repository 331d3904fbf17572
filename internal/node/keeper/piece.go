package keeper

import (
	"cmp"
	"slices"

	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/wire"
)

const (
	// entryOverhead is added to the size of each entry, so that even empty ones fill a piece.
	entryOverhead = 64
	// maxPieceEntries is as many as the largest piece can have.
	maxPieceEntries = fetchBytes/entryOverhead + 1
	// maxLandmarks is enough for any index, since their distances double.
	maxLandmarks = 65
)

// A Sealed is one encrypted entry.
type Sealed struct {
	Term  uint64
	Bytes []byte
}

func (e Sealed) size() int { return len(e.Bytes) + entryOverhead }

// A Piece is a stretch of a chain.
type Piece struct {
	After   chain.Head
	Entries []Sealed
}

func (p Piece) size() (bytes int) {
	for _, e := range p.Entries {
		bytes += e.size()
	}
	return bytes
}

func (p Piece) endIndex() uint64 { return p.After.Index + uint64(len(p.Entries)) }

func (p Piece) append(b []byte) []byte {
	return wire.AppendList(p.After.Append(b), p.Entries, func(b []byte, e Sealed) []byte {
		return wire.AppendBytes(wire.AppendU64(b, e.Term), e.Bytes)
	})
}

func readPiece(in *wire.Reader) Piece {
	return Piece{After: chain.ReadHead(in), Entries: wire.ReadList(in, maxPieceEntries, func(in *wire.Reader) Sealed {
		return Sealed{Term: in.U64(), Bytes: in.Bytes(disklog.MaxEntry + chain.Overhead)}
	})}
}

// A Chain is a log or a copy of one.
type Chain interface {
	// Len returns the index of the last entry.
	Len() uint64
	// Head returns the head at an index up to Len. That at 0 is the zero head.
	Head(index uint64) chain.Head
	// Sealed returns an entry.
	Sealed(index uint64) (Sealed, error)
}

// Holds reports whether a chain leads through a head.
func Holds(c Chain, head chain.Head) bool { return head.Index <= c.Len() && c.Head(head.Index) == head }

// cut returns the piece of a chain between two indexes. It ends sooner where it would exceed
// the limit in bytes, but not before its first entry.
func cut(c Chain, after, upTo uint64, limit int) (Piece, error) {
	piece := Piece{After: c.Head(after)}
	for size := 0; piece.endIndex() < upTo && size < limit; {
		e, err := c.Sealed(piece.endIndex() + 1)
		if err != nil {
			return Piece{}, err
		}
		if size += e.size(); size <= limit || len(piece.Entries) == 0 {
			piece.Entries = append(piece.Entries, e)
		}
	}
	return piece, nil
}

// Landmarks are heads of one chain: its last, and then others at distances that double.
// From them another chain finds where the two part, at worst twice as far back as they do.
type Landmarks []chain.Head

func landmarksOf(c Chain) (l Landmarks) {
	for index, step := c.Len(), uint64(1); index > 0; index, step = index-min(index, step), 2*step {
		l = append(l, c.Head(index))
	}
	return l
}

// With returns the landmarks with one more, unless that is the zero head.
func (l Landmarks) With(head chain.Head) Landmarks {
	if head.Index == 0 {
		return l
	}
	l = append(slices.Clone(l), head)
	slices.SortFunc(l, func(a, b chain.Head) int { return cmp.Compare(b.Index, a.Index) })
	return l
}

// lastOn returns the furthest landmark that a chain leads through, or the zero head.
func (l Landmarks) lastOn(c Chain) chain.Head {
	for _, head := range l {
		if Holds(c, head) {
			return head
		}
	}
	return chain.Head{}
}

func (l Landmarks) append(b []byte) []byte {
	return wire.AppendList(b, l, func(b []byte, head chain.Head) []byte { return head.Append(b) })
}

func readLandmarks(in *wire.Reader) Landmarks { return wire.ReadList(in, maxLandmarks, chain.ReadHead) }
