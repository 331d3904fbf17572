package record

import (
	"fmt"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

const (
	purposeToken  sig.Purpose = "token"
	purposeBallot sig.Purpose = "ballot"
)

// A TokenKey is a token with its secret.
type TokenKey struct {
	Seed  [32]byte
	Token sig.PublicKey
}

// NewTokenKey returns the key that a random seed gives, for one run and referendum.
func NewTokenKey(m *federation.Manifest, run shuffle.RunID, referendum int, seed [32]byte) TokenKey {
	if menu, ok := menuOf(m, run, referendum); ok {
		return TokenKey{seed, menu.Public(seed)}
	}
	return FirstTokenKey(seed)
}

// FirstTokenKey is NewTokenKey under any manifest of version 1.
func FirstTokenKey(seed [32]byte) TokenKey {
	key := sig.NewKey(seed)
	return TokenKey{seed, key.Public()}
}

// Public returns the token.
func (k *TokenKey) Public() sig.PublicKey { return k.Token }

// menuOf returns the menu whose keys a run's tokens are. It reports false if they
// are Ed25519 keys, which take twenty times as long to check.
func menuOf(m *federation.Manifest, run shuffle.RunID, referendum int) (sig.Menu, bool) {
	if m.Version == federation.FirstVersion || Choices(m, referendum) > sig.MenuOptions {
		return sig.Menu{}, false
	}
	var number [4]byte
	return sig.Hash(m.Hash, purposeToken, run[:], wire.AppendU32(number[:0], referendum)), true
}

// NewBallot signs a choice with a token of that run and referendum.
func NewBallot(m *federation.Manifest, run shuffle.RunID, referendum int, token *TokenKey, choice int) Ballot {
	b := Ballot{Run: run, Referendum: referendum, Token: token.Token, Choice: choice}
	if menu, ok := menuOf(m, run, referendum); ok {
		b.Signature = menu.Sign(token.Seed, choice)
	} else {
		key := sig.NewKey(token.Seed)
		b.Signature = key.Sign(b.digest(m))
	}
	return b
}

func (b *Ballot) digest(m *federation.Manifest) sig.Digest {
	var buffer [BallotSize]byte
	return sig.Hash(m.Hash, purposeBallot, b.Append(buffer[:0])[:signedSize])
}

// CheckSignature takes a ballot of one of the manifest's referenda. An Ed25519
// signature it only adds to later, and the caller must verify that.
func (b *Ballot) CheckSignature(m *federation.Manifest, later *sig.Batch) error {
	if menu, ok := menuOf(m, b.Run, b.Referendum); !ok {
		later.Add(b.Token, b.digest(m), b.Signature)
	} else if !menu.Verify(b.Token, b.Choice, b.Signature) {
		return errForged
	}
	return nil
}

var errForged = fmt.Errorf("%w on the ballot", ErrSignature)
