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

// A menu has a secret for each of menuSize options. Secrets and nodes have nodeSize bytes.
const menuSize, nodeSize = 8, 16

// signedByTokens says whether every ballot has its token's signature. The
// manifest alone says what kind of key a token is: a ballot does not show it.
func (m *manifest) signedByTokens(ballots ...*ballot) bool {
	signatures, empty := ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion(), true
	for _, b := range ballots {
		if b.referendum() >= len(m.referenda) {
			return false
		}
		switch options := len(m.referenda[b.referendum()].options); {
		case b.choice() >= options:
			return false
		case m.version == 1 || options > menuSize:
			signatures.AddWithOptions(b[38:70], labelled(m.hash, "ballot", b[:71]), b[71:], cofactored)
			empty = false
		case m.menuRoot(b) != b.token():
			return false
		}
	}
	return empty || signatures.VerifyBatchOnly(rand.Reader)
}

// menuScope is S of docs/formats.md. It ties a token to its vote, run and referendum.
func (m *manifest) menuScope(b *ballot) key { return key(labelled(m.hash, "token", b[2:38])) }

// menuRoot hashes a ballot's secret up its path, to the token that it signs for.
func (m *manifest) menuRoot(b *ballot) key {
	scope, path := m.menuScope(b), b[71+nodeSize:]
	beneath := b[71 : 71+nodeSize]
	for n := menuSize + b.choice(); n > 1; n /= 2 {
		node, sibling := menuNode(scope, n, beneath), path[:nodeSize]
		if n%2 == 0 {
			beneath = slices.Concat(node, sibling)
		} else {
			beneath = slices.Concat(sibling, node)
		}
		path = path[nodeSize:]
	}
	return key(labelled(scope, "option root", beneath))
}

// menuNode is node n, made from the secret or the two nodes beneath it.
func menuNode(scope key, n int, beneath []byte) []byte {
	return labelled(scope, "option node", []byte{byte(n)}, beneath)[:nodeSize]
}
