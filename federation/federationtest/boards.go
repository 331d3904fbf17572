package federationtest

import (
	"crypto/sha256"
	"fmt"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// Successor returns a key that follows from a number, and is in no manifest.
func Successor(number int) sig.PrivateKey {
	return sig.NewKey(sha256.Sum256(fmt.Append(nil, "successor ", number)))
}

// Succeed returns the board in which some signers have given a seat to a successor.
func Succeed(b *federation.Board, seat int, successor sig.PrivateKey, signers ...sig.PrivateKey) *federation.Board {
	s := must.Get(b.Draft(b.Keys[seat], successor.Public()))
	for i := range signers {
		must.Do(b.Sign(&s, &signers[i]))
	}
	return must.Get(b.After(s))
}
