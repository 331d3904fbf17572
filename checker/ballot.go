package main

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ballot is as in docs/formats.md.
type ballot [135]byte

func (b *ballot) run() key        { return key(b[2:34]) }
func (b *ballot) referendum() int { return int(binary.BigEndian.Uint32(b[34:])) }
func (b *ballot) lane() [36]byte  { return [36]byte(b[2:38]) }
func (b *ballot) token() key      { return key(b[38:70]) }
func (b *ballot) choice() int     { return int(b[70]) }
func (b *ballot) tag() element    { return number(labelled(b.run(), "tag", b[34:70])) }

// signedByTokens says whether every ballot has its token's signature. The
// manifest alone says what kind of key a token is: a ballot does not show it.
func (m *manifest) signedByTokens(ballots ...*ballot) bool {
	if m.version != 1 {
		return !slices.ContainsFunc(ballots, func(b *ballot) bool { return !m.signedByLadder(b) })
	}
	signatures := ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion()
	for _, b := range ballots {
		signatures.AddWithOptions(b[38:70], labelled(m.hash, "ballot", b[:71]), b[71:], cofactored)
	}
	return len(ballots) == 0 || signatures.VerifyBatchOnly(rand.Reader)
}

func (m *manifest) signedByLadder(b *ballot) bool {
	if b.referendum() >= len(m.referenda) {
		return false
	}
	scope, last := m.ladderScope(b), len(m.referenda[b.referendum()].options)-1
	return b.choice() <= last && b.token() == key(labelled(scope, "ladder top",
		climb(scope, 0, b[71:103], b.choice(), last), climb(scope, 1, b[103:], last-b.choice(), last)))
}

// ladderScope is S of docs/formats.md. It ties a token to its vote, run and referendum.
func (m *manifest) ladderScope(b *ballot) key { return key(labelled(m.hash, "token", b[2:38])) }

// climb hashes a rung of one chain of a ladder from its height up to another.
func climb(scope key, chain byte, rung []byte, from, to int) []byte {
	for height := from + 1; height <= to; height++ {
		rung = labelled(scope, "ladder rung", []byte{chain, byte(height)}, rung)
	}
	return rung
}
