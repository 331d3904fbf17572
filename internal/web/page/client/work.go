//go:build js && wasm

package main

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"referendum/sig"
	"referendum/voter"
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

// dryRun takes a visit as far as its join, which it does not send, so that the
// browser has compiled that code before the voter casts.
func dryRun(config voter.Config) {
	config.Choices = voter.Choices{}
	for _, referendum := range config.Manifest.Offices[config.Office].Referenda {
		config.Choices[referendum] = voter.NoAnswer
	}
	config.EncodeChoices()
	config.LockReceipts(nil)
	gone, leave := context.WithCancel(context.Background())
	leave()
	_, _ = voter.Vote(gone, config, nil, new(voter.Memory), nil) // a voter who has left dials nobody
}
