package main

import "slices"

func functions() []function { return slices.Concat(fieldFunctions(), pointFunctions()) }

// elements returns pointers to things that are made of elements.
func elements(names ...string) (pointers []pointer) {
	for _, name := range names {
		pointers = append(pointers, pointer{name, 8})
	}
	return pointers
}

func tight(u unit, to element) {
	u.carry()
	u.store(to)
}

func difference(u unit, a, b element) {
	u.load(left, a)
	u.load(right, b)
	u.subtract()
}

func both(u unit, a, b, sum, difference element) {
	u.load(left, a)
	u.load(right, b)
	u.sumAndDifference(sum, difference)
}

func fieldFunctions() []function {
	o, a, b := element{"DI", 0}, element{"SI", 0}, element{"DX", 0}
	each := func(name string, step func(unit)) function {
		return function{name, elements("out", "a", "b"), "count", func(u unit) {
			repeat(func() {
				step(u)
				u.store(o)
				for _, register := range []string{"DI", "SI", "DX"} {
					emit("ADDQ $320, %s", register)
				}
			})
		}}
	}
	return []function{
		each("mulEach", func(u unit) { u.mul(a, b); u.carry() }),
		each("subEach", func(u unit) { difference(u, a, b) }),
		each("addEach", func(u unit) { u.load(result, a); u.add(b); u.carry() }),
		{"reduce", append(elements("a"), pointer{"masks", 0}), "", func(u unit) { u.reduce(o) }},
		{"blend", elements("out", "a"), "chosen", func(u unit) {
			u.takeChoice("CX")
			u.choose(result, o, a)
			u.store(o)
		}},
		// A square waits twice as long as it works, so the elements take turns.
		{"squareEach", elements("first", "last"), "times", func(u unit) {
			repeat(func() {
				emit("MOVQ DI, DX")
				next := label()
				u.square(b)
				tight(u, b)
				emit("ADDQ $320, DX")
				emit("CMPQ DX, SI")
				emit("JLS %s", next)
			})
		}},
	}
}

func pointFunctions() []function {
	digits, buckets := pointer{"d", 1}, pointer{"b", laneSize}
	return []function{
		{"addPrepared", elements("p", "r", "q"), "", func(u unit) { addPrepared(u, "DX", 0, false) }},
		{"addMultiple", append(elements("p", "r", "t"), digits), "", func(u unit) {
			u.lookUpOwn()
			addPrepared(u, "SI", 4, false)
		}},
		{"addShared", append(elements("p", "r"), pointer{"q", 0}, digits), "", func(u unit) {
			u.lookUpShared()
			addPrepared(u, "SI", 4, false)
		}},
		{"double", elements("p", "r"), "times", func(u unit) { repeat(func() { doublePoint(u) }) }},
		{"takeBuckets", append(elements("p", "r"), buckets, digits), "", unit.takeBuckets},
		{"addToBuckets", append(elements("p", "r"), buckets, digits), "q", func(u unit) {
			u.lookUpSign()
			u.takeBuckets()
			addPrepared(u, "SI", 4, true)
			u.returnBuckets()
		}},
		{"ladder", append(elements("s"), pointer{"swaps", 0}), "", ladder},
	}
}

// finish ends both formulas of Hisil, Wong, Carter and Dawson (2008), for the point in DI.
func finish(u unit, e, f, g, h element) {
	x, y, z, t := four("DI", 0)
	for _, m := range [][3]element{{x, e, f}, {y, g, h}, {z, f, g}, {t, e, h}} {
		u.mul(m[1], m[2])
		tight(u, m[0])
	}
}

// addPrepared adds a prepared point to the point in DI, with room in SI. An affine one has z = 1.
func addPrepared(u unit, base string, first int, affine bool) {
	x, y, z, t := four("DI", 0)
	plus, minus, z2, t2d := four(base, first)
	a, b, c, d := four("SI", 0)
	both(u, y, x, b, a)
	if affine {
		u.load(result, z)
		u.double()
	} else {
		u.mul(z, z2)
	}
	u.store(d)
	for _, m := range [][3]element{{c, t, t2d}, {a, a, minus}, {b, b, plus}} {
		u.mul(m[1], m[2])
		u.store(m[0])
	}
	both(u, d, c, d, c)
	both(u, b, a, b, a)
	finish(u, a, c, d, b)
}

// doublePoint doubles the point in DI, with room in SI.
func doublePoint(u unit) {
	x, y, z, _ := four("DI", 0)
	e, f, g, h := four("SI", 0)
	u.square(x)
	u.store(g)
	u.square(y)
	u.store(h)
	u.mul(x, y)
	u.double()
	tight(u, e)
	u.square(z)
	u.double()
	u.store(f)
	both(u, h, g, h, g) // y² + x², and y² − x²
	difference(u, f, g)
	u.store(f)
	finish(u, e, f, g, h)
}

// ladder is Montgomery's, on the rungs in DI.
func ladder(u unit) {
	at := func(i int) element { return element{"DI", i} }
	x1, x2, z2, x3, z3 := at(0), at(1), at(2), at(3), at(4)
	a, b, c, d, aa, bb, da, cb, e := at(5), at(6), at(7), at(8), at(9), at(10), at(11), at(12), at(13)
	emit("MOVQ $254, CX")
	step := label()
	u.takeChoice("(SI)(CX*1)")
	u.choose(left, x2, x3)
	u.choose(right, z2, z3)
	u.sumAndDifference(a, b)
	u.choose(left, x3, x2)
	u.choose(right, z3, z2)
	u.sumAndDifference(c, d)
	u.square(a)
	tight(u, aa)
	u.square(b)
	tight(u, bb)
	u.mul(d, a)
	u.store(da)
	u.mul(c, b)
	u.store(cb)
	difference(u, aa, bb)
	u.store(e)
	both(u, da, cb, c, d)
	u.addScaled(aa, e)
	tight(u, a)
	u.square(d)
	tight(u, d)
	u.mul(aa, bb)
	u.store(x2)
	u.square(c)
	u.store(x3)
	u.mul(e, a)
	u.store(z2)
	u.mul(x1, d)
	u.store(z3)
	emit("DECQ CX")
	emit("JGE %s", step)
}
