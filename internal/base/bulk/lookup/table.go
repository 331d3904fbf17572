//go:build !js

package lookup

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A table has a row for each of some points: its multiples from 1 to 2^(width−1).
type table struct {
	width   int
	entries []entry
}

func newTable(points []Point, width int) *table {
	length := 1 << (width - 1)
	t, zs := &table{width, make([]entry, len(points)*length)}, make([]fp.Elt, length)
	for i, first := range points {
		row, p := t.entries[i*length:][:length], first
		for j := range row {
			row[j], zs[j] = p.scaled(), p.z
			p.Add(&first)
		}
		invertAll(zs)
		for j := range row {
			e := &row[j]
			fp.Mul(&e.plus, &e.plus, &zs[j])
			fp.Mul(&e.minus, &e.minus, &zs[j])
			fp.Mul(&e.product, &e.product, &zs[j])
		}
	}
	return t
}

// digit returns the signed digit of a scalar at a place. It is at most 2^(width−1) either way,
// and needs no carry from the place below, since it looks at that place's top bit (Booth).
func (t *table) digit(scalar *[32]byte, place int) int {
	var window uint32 // from the bit below the place
	switch from := place*t.width - 1; {
	case from < 0:
		window = binary.LittleEndian.Uint32(scalar[:]) << 1
	default:
		at := min(from/8, len(scalar)-4)
		window = binary.LittleEndian.Uint32(scalar[at:]) >> (from - 8*at)
	}
	return int(int32(window<<(31-t.width))>>(32-t.width)) + int(window&1)
}

// A pick is an entry to add or subtract.
type pick struct {
	*entry
	subtract bool
}

// pick appends the entry of one digit of a scalar, from a row.
func (t *table) pick(picks []pick, row int, scalar *[32]byte, place int) []pick {
	d := t.digit(scalar, place)
	if d == 0 {
		return picks
	}
	return append(picks, pick{&t.entries[row<<(t.width-1)+max(d, -d)-1], d < 0})
}

// addAll asks for each entry some additions ahead. In a busy process hardly any is in a
// cache, and waiting for one takes as long as adding it.
func (p *Point) addAll(picks []pick) {
	const ahead = 12
	for i := range len(picks) + ahead {
		if i < len(picks) {
			prefetch(picks[i].entry)
		}
		if i >= ahead {
			p.add(picks[i-ahead].entry, picks[i-ahead].subtract)
		}
	}
}

// A growing table is narrow until it has been used often enough to repay a wide one.
type growing struct {
	current atomic.Pointer[table]
	left    atomic.Int64 // uses
	wide    func() *table
}

func newGrowing(build func(width int) *table, narrow, wide int, uses int64) *growing {
	g := &growing{wide: func() *table { return build(wide) }}
	g.current.Store(build(narrow))
	g.left.Store(uses)
	return g
}

func (g *growing) use() *table {
	if g.left.Load() > 0 && g.left.Add(-1) == 0 {
		go func() { g.current.Store(g.wide()) }()
	}
	return g.current.Load()
}

// A Fixed is one point with a row for each place of a scalar, so that it needs no doubling.
// It takes 180 kB, and 520 kB once it is wide. It is safe for concurrent use.
type Fixed struct{ *growing }

// NewFixed takes about 0.5 ms.
func NewFixed(p Point) Fixed {
	return Fixed{newGrowing(func(width int) *table {
		places := slices.Repeat([]Point{p}, 255/width+1)
		for i := 1; i < len(places); i++ {
			places[i] = places[i-1]
			places[i].double(width)
		}
		return newTable(places, width)
	}, 6, 8, 500)}
}

// AddMultiple adds a fixed point times a little-endian scalar below 2²⁵⁵.
func (p *Point) AddMultiple(f Fixed, scalar *[32]byte) {
	t, picks := f.use(), make([]pick, 0, 64)
	for place := range length(scalar)/t.width + 1 {
		picks = t.pick(picks, place, scalar, place)
	}
	p.addAll(picks)
}

// length is in bits.
func length(scalar *[32]byte) int {
	for at := len(scalar) - 8; at >= 0; at -= 8 {
		if word := binary.LittleEndian.Uint64(scalar[at:]); word != 0 {
			return 8*at + bits.Len64(word)
		}
	}
	return 0
}

// A Basis is points with one row each, which share their doublings (Straus). Each takes
// 16 kB, and 66 kB once it is wide. It is safe for concurrent use.
type Basis struct{ *growing }

// NewBasis takes points, which the caller must not change.
func NewBasis(points []Point) Basis {
	return Basis{newGrowing(func(width int) *table { return newTable(points, width) }, 8, 10, 500)}
}

// Combine adds up the first points, each times its scalar below 2²⁵⁵.
func (b Basis) Combine(scalars [][32]byte) Point {
	t, total, longest := b.use(), Identity(), 0
	for i := range scalars {
		longest = max(longest, length(&scalars[i]))
	}
	picks := make([]pick, 0, 256)
	for place := longest / t.width; place >= 0; place-- {
		picks = picks[:0]
		for row := range scalars {
			picks = t.pick(picks, row, &scalars[row], place)
		}
		if total.addAll(picks); place > 0 {
			total.double(t.width)
		}
	}
	return total
}
