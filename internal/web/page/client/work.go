//go:build js && wasm

package main

import (
	"time"

	"referendum/sig"
)

// measureWork estimates the commit step, whose 48 key agreements and 25
// signature checks cost about as much as 80 agreements.
func measureWork() time.Duration {
	const sample, step = 8, 80
	pair := sig.NewExchange([32]byte{1})
	start := time.Now()
	for range sample {
		pair.Agree(pair.Public)
	}
	return time.Since(start) * step / sample
}
