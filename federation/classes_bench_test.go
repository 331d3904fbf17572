package federation_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

func BenchmarkRollOfAMillionInSections(b *testing.B) {
	keys := make([]sig.PublicKey, 1_000_000)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	for _, divisions := range [][]federation.Division{
		{{Electorate: keys}},
		{{Electorate: keys[:50_000]}, {Electorate: keys[50_000:150_000]}, {Electorate: keys[150_000:]}},
	} {
		roll := must.Get(federation.NewDividedRoll(federation.Label{}, divisions...))
		b.Run(fmt.Sprint(len(divisions), "/parse"), func(b *testing.B) {
			data := roll.Encode()
			for b.Loop() {
				must.Get(federation.ParseRoll(data))
			}
		})
		b.Run(fmt.Sprint(len(divisions), "/find"), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				roll.Index(keys[i%len(keys)])
			}
		})
	}
}
