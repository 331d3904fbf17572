//go:build js && wasm

package main

import (
	"crypto/rand"
	"sync"
	"time"

	"referendum/sig"
)

// warmUp runs the client's cryptography until the browser has optimised it, which
// makes the commit step several times as fast. It returns an estimate of that step.
// It starts as soon as the client is there, and ends while the voter chooses.
var warmUp = sync.OnceValue(func() time.Duration {
	// The commit step costs about as much as this many rounds.
	const rounds, roundsInCommit = 48, 12
	var last time.Duration
	for round := range rounds {
		start := time.Now()
		key := sig.NewKey(sig.Random(rand.Reader))
		sealed := sig.NewSealer(rand.Reader, sig.NewExchange(key.Seed()).Public).Seal(sig.Digest{}, make([]byte, 1024))
		digest := sig.Hash(sig.Digest{}, "warm-up", sealed)
		key.Public().Verify(digest, key.Sign(digest))
		if round >= rounds-roundsInCommit {
			last += time.Since(start)
		}
		time.Sleep(time.Millisecond) // so that the page can answer the voter
	}
	return last
})
