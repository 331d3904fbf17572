package sig

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"testing"
)

// The value is that in docs/shuffle.md, and was computed with Python and OpenSSL.
func TestSealingWorkedExample(t *testing.T) {
	var context Digest
	for i := range context {
		context[i] = byte(i)
	}
	recipient := NewExchange([32]byte(bytes.Repeat([]byte{1}, 32)))
	sealed := NewSealer(bytes.NewReader(bytes.Repeat([]byte{2}, 32)), recipient.Public).Seal(context, []byte("ballot"))
	if got := hex.EncodeToString(sealed); got != "ce8d3ad1ccb633ec7b70c17814a5c76ecd029685050d344745ba05870e587d59009b7a0af4c0c2f27f55b3efb286b4b6d640d0d2994c" {
		t.Fatal(got)
	}
}

func TestSealedTextOpensOnlyWholeForItsRecipientAndContext(t *testing.T) {
	recipient, other, text := NewExchange([32]byte{1, 1}), NewExchange([32]byte{1, 2}), []byte("ballot")
	sealed := NewSealer(rand.Reader, recipient.Public).Seal(Digest{1}, text)
	if plain, ok := recipient.Open(Digest{1}, sealed); !ok || !bytes.Equal(plain, text) || len(sealed) != len(text)+SealOverhead {
		t.Fatalf("%d bytes open to %q, %v", len(sealed), plain, ok)
	}
	if _, ok := other.Open(Digest{1}, sealed); ok {
		t.Error("another key opens it")
	}
	if _, ok := recipient.Open(Digest{2}, sealed); ok {
		t.Error("it opens in another context")
	}
	// That includes the top bit of the fresh key, which X25519 ignores.
	for bit := range 8 * len(sealed) {
		changed := slices.Clone(sealed)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, ok := recipient.Open(Digest{1}, changed); ok {
			t.Errorf("bit %d changed unnoticed", bit)
		}
		if _, ok := recipient.Open(Digest{1}, sealed[:bit/8]); ok {
			t.Errorf("its first %d bytes open", bit/8)
		}
	}
}

func TestCipherOpensItsOwnTextAndNoOther(t *testing.T) {
	recipient := NewExchange([32]byte{1, 1})
	first, second := NewSealer(rand.Reader, recipient.Public).Seal(Digest{}, nil), NewSealer(rand.Reader, recipient.Public).Seal(Digest{}, nil)
	cipher := recipient.CipherOf(first)
	_, own := cipher.Open(Digest{}, first)
	if _, another := cipher.Open(Digest{}, second); !own || another {
		t.Fatalf("it opens its own: %v, and another: %v", own, another)
	}
}

// Every judge must find the same in an escrow that a hostile voter has made.
func TestFreshKeyOfSmallOrderAgreesOnZeros(t *testing.T) {
	recipient := NewExchange([32]byte{1, 1})
	for _, ephemeral := range []ExchangeKey{{0}, {1}} {
		sealed := Sealer{ephemeral, cipherOf(ephemeral, recipient.Public, [32]byte{})}.Seal(Digest{}, []byte("ballot"))
		if _, ok := recipient.Open(Digest{}, sealed); !ok {
			t.Errorf("%x does not open", ephemeral)
		}
	}
}

func TestManyCiphersAreThoseOfEach(t *testing.T) {
	e, random := NewExchange([32]byte{1}), rand.Reader
	sealed := [][]byte{nil, make([]byte, SealOverhead)}
	for range 35 {
		sealed = append(sealed, NewSealer(random, e.Public).Seal(Digest{}, nil))
	}
	for i, cipher := range e.CiphersOf(sealed) {
		if cipher != e.CipherOf(sealed[i]) {
			t.Errorf("text %d has another cipher", i)
		}
	}
}
