package record

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/wire"
	"referendum/shuffle"
	"referendum/sig"
)

// A token is the public key of a [sig.Ladder]. Under a manifest of version 1 it
// is an Ed25519 key, which takes thirty times as long to check.

const (
	purposeToken  sig.Purpose = "token"
	purposeBallot sig.Purpose = "ballot"
)

// A TokenKey is a token with its secret. It must sign no more than one choice.
type TokenKey struct {
	Seed  [32]byte
	Token sig.PublicKey
}

// NewTokenKey returns the key that a random seed gives, for one run and referendum.
func NewTokenKey(m *federation.Manifest, run shuffle.RunID, referendum int, seed [32]byte) TokenKey {
	if m.Version == federation.FirstVersion {
		return FirstTokenKey(seed)
	}
	return TokenKey{seed, ladder(m, run, referendum).Public(seed)}
}

// FirstTokenKey is NewTokenKey under any manifest of version 1.
func FirstTokenKey(seed [32]byte) TokenKey {
	key := sig.NewKey(seed)
	return TokenKey{seed, key.Public()}
}

// Public returns the token.
func (k *TokenKey) Public() sig.PublicKey { return k.Token }

func ladder(m *federation.Manifest, run shuffle.RunID, referendum int) sig.Ladder {
	var number [4]byte
	return sig.Ladder{
		Scope:   sig.Hash(m.Hash, purposeToken, run[:], wire.AppendU32(number[:0], referendum)),
		Options: len(m.Referenda[referendum].Options),
	}
}

// NewBallot signs a choice with a token of that run and referendum.
func NewBallot(m *federation.Manifest, run shuffle.RunID, referendum int, token *TokenKey, choice int) Ballot {
	b := Ballot{Run: run, Referendum: referendum, Token: token.Token, Choice: choice}
	if m.Version == federation.FirstVersion {
		key := sig.NewKey(token.Seed)
		b.Signature = key.Sign(b.digest(m))
	} else {
		b.Signature = ladder(m, run, referendum).Sign(token.Seed, choice)
	}
	return b
}

func (b *Ballot) digest(m *federation.Manifest) sig.Digest {
	var buffer [BallotSize]byte
	return sig.Hash(m.Hash, purposeBallot, b.Append(buffer[:0])[:signedSize])
}

// CheckSignature takes a ballot of one of the manifest's referenda. Under a manifest
// of version 1 it only adds the signature to later, and the caller must verify that.
func (b *Ballot) CheckSignature(m *federation.Manifest, later *sig.Batch) error {
	if m.Version == federation.FirstVersion {
		later.Add(b.Token, b.digest(m), b.Signature)
	} else if !ladder(m, b.Run, b.Referendum).Verify(b.Token, b.Choice, b.Signature) {
		return errForged
	}
	return nil
}

var errForged = fmt.Errorf("%w on the ballot", ErrSignature)
