//go:build !js

// Package lookup multiplies fixed points of Curve25519 by adding up entries of tables. Its time
// and the memory that it touches depend on the scalars, so it hides none of them.
package lookup

import fp "github.com/cloudflare/circl/math/fp25519"

// Supported reports whether this platform has the package.
const Supported = true

// A Point is one point of the Edwards curve, in extended coordinates.
type Point struct{ x, y, z, t fp.Elt }

// Identity returns the sum of no points.
func Identity() Point { return Point{y: one, z: one} }

// An entry is a point in the form that is quickest to add: y + x, y − x and 2dxy.
type entry struct {
	plus, minus, product fp.Elt
	_                    fp.Elt // so that it lies in two cache lines
}

// add adds or subtracts an entry, in seven products (Hisil and others, 2008).
func (p *Point) add(q *entry, subtract bool) {
	var e, f, g, h fp.Elt
	plus, minus, above, below := &q.plus, &q.minus, &g, &f
	if subtract {
		plus, minus, above, below = minus, plus, below, above
	}
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&f, &p.t, &q.product)
	fp.Mul(&h, &p.y, plus)
	fp.Mul(&e, &p.x, minus)
	fp.Add(&g, &p.z, &p.z)
	fp.AddSub(&g, &f)
	fp.AddSub(&h, &e)
	fp.Mul(&p.z, &f, &g)
	fp.Mul(&p.x, &e, below)
	fp.Mul(&p.y, &h, above)
	fp.Mul(&p.t, &e, &h)
}

// Add adds another point.
func (p *Point) Add(q *Point) {
	e := q.scaled()
	fp.Mul(&p.z, &p.z, &q.z) // the only product in which an entry's z would stand
	p.add(&e, false)
}

// scaled returns the point's entry, times its z.
func (p *Point) scaled() entry {
	e := entry{plus: p.y, minus: p.x, product: mul(p.t, twoD)}
	fp.AddSub(&e.plus, &e.minus)
	return e
}

func (p *Point) double(times int) {
	for range times {
		p.Add(p)
	}
}
