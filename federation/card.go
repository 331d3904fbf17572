package federation

import (
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"strings"

	"referendum/sig"
)

// Card returns the number that a letter shows as a barcode. The code cannot be worked out from it,
// and it cannot be worked out from the public roll, so only the poll book says whose it is.
// Its letter keeps a spreadsheet from rounding it, and is on the same key of all common keyboards.
func (c Credential) Card() string {
	digest := c.digest("referendum credential card 1\n")
	return fmt.Sprintf("C%018d", binary.BigEndian.Uint64(digest[:])%1e18)
}

// A waiver is a credential's signature that gives up its online vote. It is made with the letter, and kept only
// under the lock of that letter's card. So a desk shows an office, which needs nothing but its roll, that it has read the card.

// WaiverDigest is what a waiver signs. It names no manifest, since letters are made first, and a credential serves one vote.
func WaiverDigest() sig.Digest { return sig.Hash([32]byte{}, "waiver") }

// LockedWaiver returns the credential's public key, and its waiver under the lock of its card.
func (c Credential) LockedWaiver() (sig.PublicKey, sig.Signature) {
	key := c.Key()
	return key.Public(), TurnLock(c.Card(), key.Public(), key.Sign(WaiverDigest()))
}

// TurnLock locks a waiver, or unlocks one.
func TurnLock(card string, credential sig.PublicKey, waiver sig.Signature) sig.Signature {
	pad := sha512.Sum512(append([]byte("referendum card lock 1\n"+card), credential[:]...))
	subtle.XORBytes(waiver[:], waiver[:], pad[:])
	return waiver
}

const cardHashPrefix = "H"

// CardHash returns what a desk has in place of a card's number. Given such a hash, it returns the same.
func CardHash(card string) string {
	if card == "" || strings.HasPrefix(card, cardHashPrefix) {
		return card
	}
	return fmt.Sprintf("%s%.12x", cardHashPrefix, sha512.Sum512([]byte("referendum card hash 1\n"+card)))
}
