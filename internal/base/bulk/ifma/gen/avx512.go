package main

import "fmt"

// avx512 has all eight lanes in one register.
type avx512 struct{}

// Z0 to Z9 accumulate, and Z0 to Z4 end as the result. Z10 to Z19 are operands.
const (
	zLeft, zRight = 10, 15
	zSpare        = 20
	zMask         = "Z31"
	zNineteen     = "Z30"
	zA24          = "Z27"
)

func (avx512) first(s slot) int { return [...]int{result: 0, left: zLeft, right: zRight}[s] }

// bias returns the register with a limb of 2¹¹·p.
func (avx512) bias(k int) string {
	if k == 0 {
		return "Z29"
	}
	return "Z28"
}

func (u avx512) inAllLanes(f function, body func()) {
	for _, c := range []struct {
		register string
		value    uint64
	}{{zMask, 1<<51 - 1}, {zNineteen, 19}, {u.bias(0), limbOfP(0) << 11}, {u.bias(1), limbOfP(1) << 11}, {zA24, 121665}} {
		emit("MOVQ $%#x, R8", c.value)
		emit("VPBROADCASTQ R8, %s", c.register)
	}
	f.loadArguments()
	body()
}

func (u avx512) load(to slot, e element) {
	for i := range 5 {
		emit("VMOVDQU64 %s, Z%d", e.limb(i), u.first(to)+i)
	}
}

func (avx512) store(e element) {
	for i := range 5 {
		emit("VMOVDQU64 Z%d, %s", i, e.limb(i))
	}
}

func (avx512) takeChoice(bits string) { emit("KMOVB %s, K1", bits) }

func (u avx512) choose(to slot, a, b element) {
	u.load(to, a)
	for k := range 5 {
		emit("VPBLENDMQ %s, Z%d, K1, Z%[2]d", b.limb(k), u.first(to)+k)
	}
}

func (avx512) zero(n int) {
	for k := range n {
		emit("VPXORQ Z%d, Z%d, Z%d", k, k, k)
	}
}

func (u avx512) double() { u.doubleEach(0, 4) }

func (avx512) doubleEach(from, to int) {
	for k := from; k <= to; k++ {
		emit("VPADDQ Z%d, Z%d, Z%d", k, k, k)
	}
}

func (avx512) add(e element) {
	for k := range 5 {
		emit("VPADDQ %s, Z%d, Z%d", e.limb(k), k, k)
	}
}

// products adds one half of the chosen limb products. A high half weighs twice the next limb.
func (avx512) products(half string, b int, chosen func(i, j int) bool) {
	for i := range 5 {
		for j := range 5 {
			if k := i + j; chosen(i, j) {
				if half == "H" {
					k++
				}
				emit("VPMADD52%sUQ Z%d, Z%d, Z%d", half, zLeft+i, b+j, k)
			}
		}
	}
}

// fold uses 2²⁵⁵ = 19. Each accumulator is below 15·2⁵², so the result is loose.
func (avx512) fold() {
	for k := range 5 {
		emit("VPMULLQ %s, Z%d, Z%d", zNineteen, k+5, k+5)
		emit("VPADDQ Z%d, Z%d, Z%d", k+5, k, k)
	}
}

func (u avx512) mul(a, b element) {
	all := func(_, _ int) bool { return true }
	u.load(left, a)
	u.load(right, b)
	u.zero(10)
	u.products("H", zRight, all)
	u.doubleEach(1, 9)
	u.products("L", zRight, all)
	u.fold()
}

// square finds 2·(2·high crosses + low crosses + high squares) + low squares.
func (u avx512) square(a element) {
	u.load(left, a)
	cross, same := func(i, j int) bool { return i < j }, func(i, j int) bool { return i == j }
	u.zero(10)
	u.products("H", zLeft, cross)
	u.doubleEach(2, 8)
	u.products("L", zLeft, cross)
	u.products("H", zLeft, same)
	u.doubleEach(1, 9)
	u.products("L", zLeft, same)
	u.fold()
}

func (u avx512) addScaled(a, b element) {
	u.load(left, b)
	u.zero(6)
	for k := range 5 {
		emit("VPMADD52HUQ %s, Z%d, Z%d", zA24, zLeft+k, k+1)
	}
	u.doubleEach(1, 5)
	emit("VPMADD52LUQ %s, Z5, Z0", zNineteen)
	for k := range 5 {
		emit("VPMADD52LUQ %s, Z%d, Z%d", zA24, zLeft+k, k)
		emit("VPADDQ %s, Z%d, Z%d", a.limb(k), k, k)
	}
}

func (avx512) carry() {
	for k := range 5 {
		emit("VPSRLQ $51, Z%d, Z%d", k, zSpare+k)
		emit("VPANDQ %s, Z%d, Z%d", zMask, k, k)
	}
	for k := 1; k < 5; k++ {
		emit("VPADDQ Z%d, Z%d, Z%d", zSpare+k-1, k, k)
	}
	emit("VPMADD52LUQ %s, Z%d, Z0", zNineteen, zSpare+4)
}

func (u avx512) sumAndDifference(sum, difference element) {
	for k := range 5 {
		emit("VPADDQ Z%d, Z%d, Z%d", zLeft+k, zRight+k, k)
	}
	tight(u, sum)
	u.subtract()
	u.store(difference)
}

func (u avx512) subtract() {
	for k := range 5 {
		emit("VPADDQ %s, Z%d, Z%d", u.bias(k), zLeft+k, k)
		emit("VPSUBQ Z%d, Z%d, Z%d", zRight+k, k, k)
	}
	u.carry()
}

// reduce goes by this: a tight number is below 2p, and at least p exactly if adding 19 sets bit 255.
func (u avx512) reduce(e element) {
	u.load(result, e)
	emit("VMOVDQA64 %s, Z5", zNineteen)
	for k := range 5 {
		emit("VPADDQ Z%d, Z5, Z5", k)
		emit("VPSRLQ $51, Z5, Z5")
	}
	emit("VPMULLQ %s, Z5, Z5", zNineteen)
	emit("VPXORQ Z6, Z6, Z6")
	for k := range 5 {
		emit("VPADDQ Z%d, Z5, Z5", k)
		emit("VPANDQ %s, Z5, Z%d", zMask, k)
		emit("VPSRLQ $51, Z5, Z5")
		emit("VPORQ Z%d, Z6, Z6", k)
	}
	u.store(e)
	emit("VPSLLQ $63, Z0, Z0")
	emit("VPMOVQ2M Z0, K1")
	emit("VPTESTNMQ Z6, Z6, K2")
	emit("KMOVB K1, (SI)")
	emit("KMOVB K2, 1(SI)")
}

// lookUp gives the choice the digits without their signs in Z20, and ones in Z21 and Z22. The
// choice starts from the identity, in Z0 to Z19.
func (u avx512) lookUp(choice func()) {
	emit("VPMOVSXBQ (BX), Z20")
	emit("VPMOVQ2M Z20, K2")
	emit("VPABSQ Z20, Z20")
	emit("MOVQ $1, R8")
	emit("VPBROADCASTQ R8, Z21")
	u.zero(20)
	for _, k := range []int{0, 5, 22} { // the identity is 1, 1, 2, 0
		emit("VMOVDQA64 Z21, Z%d", k)
	}
	emit("VPADDQ Z21, Z21, Z10")
	choice()
	plus, minus, z2, t2d := four("SI", 4)
	for k := range 5 {
		emit("VPSRLQ $10, %s, Z23", u.bias(k)) // 2p, which needs no carry, since VPMADD52 reads 52 bits
		emit("VPSUBQ Z%d, Z23, K2, Z%d", 15+k, 15+k)
		emit("VPBLENDMQ Z%d, Z%d, K2, Z24", 5+k, k)
		emit("VPBLENDMQ Z%d, Z%d, K2, Z25", k, 5+k)
		for i, from := range []int{24, 25, 10 + k, 15 + k} {
			emit("VMOVDQU64 Z%d, %s", from, []element{plus, minus, z2, t2d}[i].limb(k))
		}
	}
}

func (u avx512) lookUpOwn() {
	u.lookUp(func() {
		for entry := range 8 {
			emit("VPCMPEQQ Z20, Z22, K1")
			emit("VPADDQ Z21, Z22, Z22")
			for k := range 20 {
				emit("VPBLENDMQ %s, Z%d, K1, Z%d", element{"DX", 4 * entry}.limb(k), k, k)
			}
		}
	})
}

func (u avx512) lookUpShared() {
	u.lookUp(func() {
		emit("VPTESTMQ Z20, Z20, K1")
		emit("VPSUBQ Z21, Z20, Z20")
		for k := range 20 {
			emit("VPERMQ %s, Z20, K1, Z%d", element{"DX", 0}.limb(k), k)
		}
	})
}

func (u avx512) lookUpSign() {
	u.lookUp(func() {
		for k := range 20 {
			emit("VPBROADCASTQ %s, Z%d", element{"CX", 0}.limb(k), k)
		}
	})
}

// transpose turns the eight vectors from Z0 on, and leaves them from Z8 on.
func (avx512) transpose() {
	for i := 0; i < 8; i += 2 {
		emit("VPUNPCKLQDQ Z%d, Z%d, Z%d", i+1, i, 8+i)
		emit("VPUNPCKHQDQ Z%d, Z%d, Z%d", i+1, i, 9+i)
	}
	for _, step := range []struct{ from, to, apart int }{{8, 0, 2}, {0, 8, 4}} {
		for i := range 8 {
			if i&step.apart == 0 {
				emit("VSHUFI64X2 $0x88, Z%d, Z%d, Z%d", step.from+i+step.apart, step.from+i, step.to+i)
				emit("VSHUFI64X2 $0xdd, Z%d, Z%d, Z%d", step.from+i+step.apart, step.from+i, step.to+i+step.apart)
			}
		}
	}
}

func (u avx512) takeBuckets() {
	findBuckets(8)
	u.moveBuckets(true)
}

func (u avx512) returnBuckets() { u.moveBuckets(false) }

func (u avx512) moveBuckets(in bool) {
	for part := range 3 {
		var from, to [8]string
		for i := range 8 {
			from[i] = fmt.Sprintf("%d(%s)", 64*part, bucketOf[i])
			if limb := 8*part + i; limb < 20 {
				to[i] = element{"DI", 0}.limb(limb)
			}
		}
		if !in {
			from, to = to, from
		}
		for i := range from {
			if from[i] != "" {
				emit("VMOVDQU64 %s, Z%d", from[i], i)
			}
		}
		u.transpose()
		for i := range to {
			if to[i] != "" {
				emit("VMOVDQU64 Z%d, %s", 8+i, to[i])
			}
		}
	}
}
