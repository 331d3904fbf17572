// Package cheat has what simulated voters need in order to cheat.
package cheat

import (
	"referendum/internal/base/must"
	"referendum/voter"
)

// Undecided returns a copy of a wallet that has forgotten its ballots, so that a
// second device casts the same tokens again with choices of its own.
func Undecided(saved []byte) []byte {
	wallet := must.Get(voter.ParseWallet(saved))
	for i := range wallet.Tokens {
		wallet.Tokens[i].Choice, wallet.Tokens[i].Deposit = voter.NoChoice, nil
	}
	return wallet.Encode()
}
