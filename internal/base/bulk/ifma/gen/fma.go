package main

import (
	"fmt"
	"math"
)

// This file has the products of avx2, which has no multiplier for whole numbers of 51 bits. Two fused
// multiply-adds of floats give both halves of such a product exactly (Emmart, Zheng and Weems, 2018).
//
// The product of two tight limbs is below 2¹⁰³. Floats from 2¹⁰³ to 2¹⁰⁴ are 2⁵¹ apart, so
//
//	high = a·b + 2¹⁰³
//
// rounds the product to a multiple of 2⁵¹, and has that multiple in its low bits. The rest lies
// within 2⁵⁰ of zero. Floats from 2⁵² to 2⁵³ are 1 apart, so
//
//	low = a·b − (high − 2¹⁰³ − 3·2⁵¹)
//
// is exact, and has the rest in its low bits. Both are then added up as whole numbers, and what their
// upper bits have added is taken off at the end. No float is subnormal, so no step's time depends on one.
const highBase, lowBase = 0x1p103, 0x3p51

func float(f float64) string { return constant(math.Float64bits(f)) }

// Y8 and Y9 take the halves of a product, and Y10 to Y14 have the limbs of a factor as floats.
const yHigh, yLow, yFactor = 8, 9, 10

// A column adds up the halves that have the same weight.
type column struct {
	register int
	used     bool
	excess   uint64 // what the register holds beyond their sum, modulo 2⁶⁴
}

// target returns where the next half is to be made. The first needs no addition.
func (c *column) target(otherwise int) int {
	if c.used {
		return otherwise
	}
	return c.register
}

func (c *column) add(register int, excess uint64) {
	if c.used {
		emit("VPADDQ Y%d, Y%d, Y%[2]d", register, c.register)
	}
	c.used, c.excess = true, c.excess+excess
}

// wrap multiplies by 19, which is 2²⁵⁵, and so moves the column five places down.
func (c *column) wrap() {
	emit("VPADDQ Y%d, Y%[1]d, Y%d", c.register, yHigh)
	emit("VPADDQ Y%d, Y%d, Y%[2]d", c.register, yHigh)
	emit("VPSLLQ $4, Y%d, Y%[1]d", c.register)
	emit("VPADDQ Y%d, Y%d, Y%[2]d", yHigh, c.register)
	c.excess *= 19
}

// A multiplier says where its two constants are: highBase, and highBase + lowBase.
type multiplier struct{ highBase, bothBases string }

// product adds the product of two registers to two columns.
func (m multiplier) product(a, b int, lower, upper *column) {
	high, low := upper.target(yHigh), lower.target(yLow)
	emit("VMOVUPD %s, Y%d", m.highBase, high)
	emit("VFMADD231PD Y%d, Y%d, Y%d", a, b, high)
	emit("VSUBPD %s, Y%d, Y%d", m.bothBases, high, low)
	emit("VFMSUB231PD Y%d, Y%d, Y%d", a, b, low)
	upper.add(high, math.Float64bits(highBase))
	lower.add(low, math.Float64bits(lowBase))
}

// hold loads a float into a register, and returns that.
func hold(f float64, register int) string {
	emit("VMOVUPD %s, Y%d", float(f), register)
	return fmt.Sprint("Y", register)
}

// loadFloat puts a limb into the low bits of 2⁵², and takes that away.
func loadFloat(limb, twoTo52 string, to int) {
	emit("VORPD %s, %s, Y%d", limb, twoTo52, to)
	emit("VSUBPD %s, Y%d, Y%[2]d", twoTo52, to)
}

func loadFactor(e element, twoTo52 string) {
	for k := range 5 {
		loadFloat(e.limb(k), twoTo52, yFactor+k)
	}
}

// settle makes the result of five columns. Their low halves may add up to −77·2⁵⁰, so
// it adds 2⁶·p. Each limb is then positive, and below 2⁶⁰.
func settle(columns []column) {
	for k, c := range columns {
		emit("VPADDQ %s, Y%d, Y%[2]d", constant(limbOfP(k)<<6-c.excess), c.register)
	}
}

// multiply takes a factor of some limbs, each of which load puts into Y15. It goes from the highest down,
// so that each upper column is whole, and can be wrapped, just before the lower one needs its register.
func multiply(e element, limbs int, load func(i int, twoTo52 string)) {
	m, twoTo52 := multiplier{hold(highBase, 5), hold(highBase+lowBase, 6)}, hold(0x1p52, 7)
	loadFactor(e, twoTo52)
	columns := []column{{register: 0}, {register: 1}, {register: 2}, {register: 3}, {register: 4}}
	for i := limbs - 1; i >= 0; i-- {
		load(i, twoTo52)
		for j := 4; j >= 0; j-- {
			if j == 0 {
				columns[i].wrap()
			}
			m.product(15, yFactor+j, &columns[(i+j)%5], &columns[(i+j+1)%5])
		}
	}
	settle(columns)
}

func (avx2) mul(a, b element) {
	multiply(b, 5, func(i int, twoTo52 string) { loadFloat(a.limb(i), twoTo52, 15) })
}

func (u avx2) addScaled(a, b element) {
	multiply(b, 1, func(int, string) { hold(121665, 15) })
	u.add(a)
}

// square doubles the crosses before it adds the squares, and so has all columns at once.
// The highest is wrapped before the lowest begins, so those two share a register.
func (avx2) square(a element) {
	m := multiplier{float(highBase), float(highBase + lowBase)}
	loadFactor(a, hold(0x1p52, yHigh))
	var columns []column
	for _, register := range []int{0, 1, 2, 3, 4, 5, 6, 7, 15, 0} {
		columns = append(columns, column{register: register})
	}
	product := func(i, j int) { m.product(yFactor+i, yFactor+j, &columns[i+j], &columns[i+j+1]) }
	for i := 4; i >= 0; i-- {
		for j := i - 1; j >= 0; j-- {
			product(i, j)
		}
	}
	for k := 8; k > 0; k-- {
		columns[k].add(columns[k].register, columns[k].excess)
	}
	for i := 4; i > 0; i-- {
		product(i, i)
	}
	for k := 9; k >= 5; k-- {
		if columns[k].wrap(); k == 5 {
			product(0, 0)
		}
		columns[k-5].add(columns[k].register, columns[k].excess)
	}
	settle(columns[:5])
}
