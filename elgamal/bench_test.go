package elgamal

import (
	"fmt"
	"testing"
)

func BenchmarkEncrypt(b *testing.B) {
	q := newQuestion(b, testScope, 3)
	for b.Loop() {
		q.Encrypt(secretOf(0), 1)
	}
}

func BenchmarkVerify(b *testing.B) {
	q := newQuestion(b, testScope, 3)
	for _, n := range []int{1, 20, 100, 1000} {
		ballots, _ := q.vote(n)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				if _, bad := q.Verify(ballots); bad != nil {
					b.Fatal(bad)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*n), "µs/ballot")
		})
	}
}

func BenchmarkNewKey(b *testing.B) {
	q := newQuestion(b, testScope, 3)
	office, holders := q.office.Public(), q.holders.Public()
	for b.Loop() {
		if _, err := NewKey(testScope, 3, office, holders); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDecrypt(b *testing.B) {
	q := newQuestion(b, testScope, 3)
	for _, n := range []int64{10_000, 22_000_000} {
		sum := q.plainSum(secretOf(0), numbers(n/2, n/4, n/4))
		office, holders := q.shares(b, sum)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				if _, err := q.Decrypt(closing, sum, uint64(n), office, holders); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
