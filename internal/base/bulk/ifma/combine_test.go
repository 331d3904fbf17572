package ifma

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkMethods shows where worthBuckets lies. Three scalars in eight are short, as a ballot's are.
func BenchmarkMethods(b *testing.B) {
	if !Supported && !Emulated {
		b.Skip("this processor has neither AVX-512 IFMA nor AVX2")
	}
	for _, n := range []int{200, 300, 400, 800, 4096} {
		random, scalars := rand.NewChaCha8([32]byte{}), make([]Scalar, n)
		for i := range scalars {
			length := 32 - 16*min(1, i*8/n/5)
			_, _ = random.Read(scalars[i][:length])
			scalars[i][length-1] &= 15
		}
		for i, method := range []func(int, func(int) *Point, func(int) *Scalar) Point{straus, pippenger} {
			b.Run(fmt.Sprint(n, []string{"/straus", "/pippenger"}[i]), func(b *testing.B) {
				for b.Loop() {
					method(n, func(int) *Point { return &identity }, func(i int) *Scalar { return &scalars[i] })
				}
			})
		}
	}
}
