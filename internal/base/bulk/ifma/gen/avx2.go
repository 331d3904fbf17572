package main

import (
	"fmt"
	"slices"
)

// avx2 has four lanes in a register, and so goes through each function twice. The slots
// are Y0 to Y14, and Y15 has a choice in its sign bits. R11 is the first of the four lanes.
type avx2 struct{}

func (avx2) first(s slot) int { return 5 * int(s) }

// constants are vectors in memory, since there are too few registers for them.
var constants [][4]uint64

func vector(lanes [4]uint64) string {
	if !slices.Contains(constants, lanes) {
		constants = append(constants, lanes)
	}
	return fmt.Sprintf("constants<>+%d(SB)", 32*slices.Index(constants, lanes))
}

func constant(n uint64) string { return vector([4]uint64{n, n, n, n}) }

func writeConstants() {
	out.WriteString("\n")
	for i, lanes := range constants {
		for lane, n := range lanes {
			fmt.Fprintf(&out, "DATA constants<>+%d(SB)/8, $%#x\n", 32*i+8*lane, n)
		}
	}
	fmt.Fprintf(&out, "GLOBL constants<>(SB), RODATA|NOPTR, $%d\n", 32*len(constants))
}

func (avx2) inAllLanes(f function, body func()) {
	emit("XORQ R11, R11")
	half := label()
	f.loadArguments()
	for i, p := range f.pointers {
		emit("IMUL3Q $%d, R11, R8", p.stride)
		emit("ADDQ R8, %s", pointerRegisters[i])
	}
	body()
	emit("XORQ $4, R11")
	emit("JNZ %s", half)
}

func (u avx2) load(to slot, e element) {
	for k := range 5 {
		emit("VMOVDQU %s, Y%d", e.limb(k), u.first(to)+k)
	}
}

func (u avx2) store(e element) { u.storeSlot(result, e) }

func (u avx2) storeSlot(from slot, e element) {
	for k := range 5 {
		emit("VMOVDQU Y%d, %s", u.first(from)+k, e.limb(k))
	}
}

func (avx2) takeChoice(bits string) {
	emit("MOVBQZX %s, R8", bits)
	emit("VMOVQ R8, X15")
	emit("VMOVQ R11, X14")
	emit("VPSRLQ X14, X15, X15")
	emit("VPBROADCASTQ X15, Y15")
	emit("VPSLLVQ %s, Y15, Y15", vector([4]uint64{63, 62, 61, 60}))
}

func (u avx2) choose(to slot, a, b element) {
	u.load(to, a)
	for k := range 5 {
		emit("VBLENDVPD Y15, %s, Y%d, Y%[2]d", b.limb(k), u.first(to)+k)
	}
}

func (avx2) double() {
	for k := range 5 {
		emit("VPADDQ Y%d, Y%d, Y%d", k, k, k)
	}
}

func (avx2) add(e element) {
	for k := range 5 {
		emit("VPADDQ %s, Y%d, Y%d", e.limb(k), k, k)
	}
}

func (u avx2) carry() { u.carrySlot(result) }

// carrySlot uses up the right operand.
func (u avx2) carrySlot(s slot) {
	first, spare := u.first(s), u.first(right)
	for k := range 5 {
		emit("VPSRLQ $51, Y%d, Y%d", first+k, spare+k)
		emit("VPAND %s, Y%d, Y%[2]d", constant(1<<51-1), first+k)
	}
	emit("VPMULUDQ %s, Y%d, Y%[2]d", constant(19), spare+4)
	for k := range 5 {
		emit("VPADDQ Y%d, Y%d, Y%[2]d", spare+k, first+(k+1)%5)
	}
}

// subtractInto adds 2¹¹·p, so that no limb is negative.
func (u avx2) subtractInto(to slot) {
	for k := range 5 {
		emit("VPADDQ %s, Y%d, Y%d", constant(limbOfP(k)<<11), u.first(left)+k, u.first(to)+k)
		emit("VPSUBQ Y%d, Y%d, Y%[2]d", u.first(right)+k, u.first(to)+k)
	}
	u.carrySlot(to)
}

func (u avx2) subtract() { u.subtractInto(result) }

func (u avx2) sumAndDifference(sum, difference element) {
	for k := range 5 {
		emit("VPADDQ Y%d, Y%d, Y%d", u.first(left)+k, u.first(right)+k, k)
	}
	u.subtractInto(left)
	u.storeSlot(left, difference)
	tight(u, sum)
}

// reduce takes the same steps as that of avx512.
func (u avx2) reduce(e element) {
	u.load(result, e)
	emit("VMOVDQU %s, Y5", constant(19))
	for k := range 5 {
		emit("VPADDQ Y%d, Y5, Y5", k)
		emit("VPSRLQ $51, Y5, Y5")
	}
	emit("VPMULUDQ %s, Y5, Y5", constant(19))
	emit("VPXOR Y6, Y6, Y6")
	for k := range 5 {
		emit("VPADDQ Y%d, Y5, Y5", k)
		emit("VPAND %s, Y5, Y%d", constant(1<<51-1), k)
		emit("VPSRLQ $51, Y5, Y5")
		emit("VPOR Y%d, Y6, Y6", k)
	}
	u.store(e)
	emit("VPSLLQ $63, Y0, Y0")
	emit("VPCMPEQQ %s, Y6, Y1", constant(0))
	emit("MOVQ R11, CX")
	for i := range 2 {
		emit("VMOVMSKPD Y%d, AX", i)
		emit("SHLL CX, AX")
		emit("ORB AX, %d(SI)", i)
	}
}

// giveSigns stores a prepared point, or its negative in the lanes whose digit is negative. The choice
// loads one of the point's 20 limbs into a register, and must leave Y0 to Y4 and Y15 alone otherwise.
func (u avx2) giveSigns(affine bool, choice func(limb, to int)) {
	emit("VPMOVSXBQ (BX), Y15")
	plus, minus, z2, t2d := four("SI", 4)
	for k := range 5 {
		choice(k, 0)
		choice(5+k, 1)
		emit("VBLENDVPD Y15, Y1, Y0, Y2")
		emit("VBLENDVPD Y15, Y0, Y1, Y3")
		emit("VMOVDQU Y2, %s", plus.limb(k))
		emit("VMOVDQU Y3, %s", minus.limb(k))
		if !affine {
			choice(10+k, 0)
			emit("VMOVDQU Y0, %s", z2.limb(k))
		}
	}
	for k := range 5 {
		choice(15+k, k)
		emit("VMOVDQU %s, Y14", constant(2*limbOfP(k)))
		emit("VPSUBQ Y%d, Y14, Y14", k)
		emit("VBLENDVPD Y15, Y14, Y%d, Y%d", k, k)
	}
	tight(u, t2d)
}

// lookUp has a mask for each size of digit in Y5 to Y13. The fetch loads a limb of a table's entry into Y14.
func (u avx2) lookUp(fetch func(entry, limb int)) {
	const masks = 5
	emit("VPMOVSXBD (BX), X14")
	emit("VPABSD X14, X14")
	emit("VPMOVZXDQ X14, Y14")
	for size := range uint64(9) {
		emit("VPCMPEQQ %s, Y14, Y%d", constant(size), masks+size)
	}
	identity := [20]uint64{0: 1, 5: 1, 10: 2}
	u.giveSigns(false, func(limb, to int) {
		emit("VPAND %s, Y%d, Y%d", constant(identity[limb]), masks, to)
		for entry := range 8 {
			fetch(entry, limb)
			emit("VPAND Y%d, Y14, Y14", masks+1+entry)
			emit("VPOR Y14, Y%d, Y%d", to, to)
		}
	})
}

func (u avx2) lookUpOwn() {
	u.lookUp(func(entry, limb int) { emit("VMOVDQU %s, Y14", element{"DX", 4 * entry}.limb(limb)) })
}

func (u avx2) lookUpShared() {
	u.lookUp(func(entry, limb int) { emit("VPBROADCASTQ %d(DX), Y14", element{}.offset(limb)+8*entry) })
}

// lookUpSign needs no identity, since a digit of zero goes to a bucket that is never read.
func (u avx2) lookUpSign() {
	u.giveSigns(true, func(limb, to int) { emit("VPBROADCASTQ %s, Y%d", element{"CX", 0}.limb(limb), to) })
}

// A place is where four numbers lie in memory.
type place struct {
	base   string
	offset int
}

// transpose makes the columns of four rows into four other rows.
func (avx2) transpose(from, to [4]place) {
	for half := range 2 {
		for i := range 2 {
			emit("VMOVDQU %d(%s), X%d", from[i].offset+16*half, from[i].base, i)
			emit("VINSERTI128 $1, %d(%s), Y%d, Y%[3]d", from[2+i].offset+16*half, from[2+i].base, i)
		}
		for i, unpack := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
			emit("%s Y1, Y0, Y2", unpack)
			emit("VMOVDQU Y2, %d(%s)", to[2*half+i].offset, to[2*half+i].base)
		}
	}
}

// places returns where four limbs lie: in the buckets, and in the point in DI.
func (avx2) places(first int) (buckets, point [4]place) {
	for i := range 4 {
		buckets[i], point[i] = place{bucketOf[i], 8 * first}, place{"DI", element{}.offset(first + i)}
	}
	return buckets, point
}

func (u avx2) takeBuckets() {
	findBuckets(4)
	for first := 0; first < 20; first += 4 {
		u.transpose(u.places(first))
	}
}

func (u avx2) returnBuckets() {
	for first := 0; first < 20; first += 4 {
		buckets, point := u.places(first)
		u.transpose(point, buckets)
	}
}
