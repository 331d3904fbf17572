// Package lookup multiplies fixed points of Curve25519 by adding up entries of tables. Its time
// and the memory that it touches depend on the scalars, so it hides none of them.
package lookup

import fp "github.com/cloudflare/circl/math/fp25519"

// A Point is one point of the Edwards curve, in extended coordinates.
type Point struct{ x, y, z, t fp.Elt }

// Identity returns the sum of no points.
func Identity() Point { return Point{y: one, z: one} }

// An entry is a point in the form that is quickest to add: y + x, y − x and 2dxy.
type entry struct{ plus, minus, product fp.Elt }

// add adds or subtracts an entry, in seven products (Hisil and others, 2008).
func (p *Point) add(e *entry, subtract bool) {
	plus, minus := &e.plus, &e.minus
	if subtract {
		plus, minus = minus, plus
	}
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.t, &p.t, &e.product)
	fp.Mul(&p.y, &p.y, plus)
	fp.Mul(&p.x, &p.x, minus)
	fp.Add(&p.z, &p.z, &p.z)
	p.complete(subtract)
}

// Add adds another point.
func (p *Point) Add(q *Point) {
	e, z := q.scaled(), q.z
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.t, &p.t, &e.product)
	fp.Mul(&p.y, &p.y, &e.plus)
	fp.Mul(&p.x, &p.x, &e.minus)
	fp.Mul(&p.z, &p.z, &z)
	fp.Add(&p.z, &p.z, &p.z)
	p.complete(false)
}

// complete ends an addition whose four first products are in p's coordinates.
func (p *Point) complete(subtract bool) {
	fp.AddSub(&p.z, &p.t)
	fp.AddSub(&p.y, &p.x)
	e, f, g, h := p.x, p.t, p.z, p.y
	if subtract {
		f, g = g, f
	}
	fp.Mul(&p.t, &e, &h)
	fp.Mul(&p.x, &e, &f)
	fp.Mul(&p.y, &g, &h)
	fp.Mul(&p.z, &f, &g)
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
