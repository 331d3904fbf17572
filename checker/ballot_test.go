package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
)

// The worked example of docs/formats.md, by the version of its manifest.
var examples = map[int]struct{ token, signature string }{
	1: {
		"17cb79fb2b4120f2b1ec65e4198d6e08b28e813feb01e4a400839b85e18080ce",
		"647288454bc0baf9a9723706df24e526b79b48706aa1f6c251874a8d8bf0abd68ac76fff8af3bb6fc68d1e544f2b5be667a88273bb9e9eb380c398556e523104",
	},
	2: {
		"123bf65d888f27896d2ed9874b8b7b92ec861d0e00f6aa117847857e4e82a0d6",
		"5912f97f3a60d7c253fb2bfd947faca36b83c6afa88f3abc4e8689a763cfd151b67b1d4755455751dd8ea70997de9ac9c1b445cb813b96b589cce68e9aacd77e",
	},
}

func repeated(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }

func unhex(t *testing.T, text string) []byte {
	b, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// exampleManifest has a second referendum, so that a ballot can be moved to one that exists.
func exampleManifest(version, options int) *manifest {
	q := referendum{options: make([]string, options)}
	return &manifest{version: version, hash: key(repeated(0x11)), referenda: []referendum{q, q}}
}

func exampleBallot(t *testing.T, version int) ballot {
	e := examples[version]
	return ballot(slices.Concat([]byte{1, 2}, repeated(0x22), be32(0), unhex(t, e.token), []byte{1}, unhex(t, e.signature)))
}

// menuOf gives the secrets and nodes of the worked example's voter, for a ballot's run and referendum.
func (m *manifest) menuOf(b *ballot) (secrets [8][]byte, nodes [16][]byte) {
	scope := m.menuScope(b)
	for i := range secrets {
		secrets[i] = labelled(scope, "option secret", []byte{byte(i)}, repeated(0x33))[:16]
		nodes[8+i] = menuNode(scope, 8+i, secrets[i])
	}
	for n := 7; n >= 2; n-- {
		nodes[n] = menuNode(scope, n, slices.Concat(nodes[2*n], nodes[2*n+1]))
	}
	return secrets, nodes
}

func unsignedBallot(referendum, choice int) ballot {
	return ballot(slices.Concat([]byte{1, 2}, repeated(0x22), be32(referendum), repeated(0), []byte{byte(choice)}, make([]byte, 64)))
}

// withMenu is a ballot of the worked example's voter, whose token is a menu.
func (m *manifest) withMenu(referendum, choice int) ballot {
	b := unsignedBallot(referendum, choice)
	secrets, nodes := m.menuOf(&b)
	a := 8 + choice
	copy(b[38:], labelled(m.menuScope(&b), "option root", nodes[2], nodes[3]))
	copy(b[71:], slices.Concat(secrets[choice], nodes[a^1], nodes[a/2^1], nodes[a/4^1]))
	return b
}

// withEd25519 is the same, with the other kind of token.
func (m *manifest) withEd25519(referendum, choice int) ballot {
	b, secret := unsignedBallot(referendum, choice), ed25519.NewKeyFromSeed(repeated(0x33))
	copy(b[38:], secret[32:])
	copy(b[71:], ed25519.Sign(secret, labelled(m.hash, "ballot", b[:71])))
	return b
}

func TestTheWorkedExample(t *testing.T) {
	b := exampleManifest(2, 2).withMenu(0, 1)
	if b != exampleBallot(t, 2) {
		t.Errorf("the ballot is %x", b)
	}
	if old := exampleManifest(1, 2).withEd25519(0, 1); old != exampleBallot(t, 1) {
		t.Errorf("under version 1 the ballot is %x", old)
	}
	if b.tag() != number(unhex(t, "38e94ed355c11b8924d6528993117bcb")) || !polynomial(unhex(t, "4716b12caa3ee476db29ad766cee8434")).hasRoot(b.tag()) {
		t.Errorf("the tag is %x", b.tag())
	}
}

func TestABallotIsValidOnlyAsItIsAndUnderItsOwnManifest(t *testing.T) {
	for _, version := range versions {
		m, b := exampleManifest(version, 2), exampleBallot(t, version)
		if !m.signedByTokens(&b) {
			t.Errorf("version %d: the worked example is refused", version)
		}
		if exampleManifest(3-version, 2).signedByTokens(&b) {
			t.Errorf("version %d: it is valid under the other version", version)
		}
		// The first two bytes are the reader's to check.
		for i := 2; i < len(b); i++ {
			altered := b
			altered[i] ^= 1
			if m.signedByTokens(&b, &altered) {
				t.Errorf("version %d: byte %d may change", version, i)
			}
		}
		if m.hash[0] ^= 1; m.signedByTokens(&b) {
			t.Errorf("version %d: it is valid in another vote", version)
		}
	}
}

func TestTheManifestSetsTheKindOfTokenForEveryOption(t *testing.T) {
	for _, version := range versions {
		for _, options := range []int{2, 3, 7, 8, 9, 32} {
			m, menus := exampleManifest(version, options), version == 2 && options <= 8
			// A menu has secrets for options that do not exist, and a key signs anything.
			for choice := range 256 {
				if b := m.withEd25519(0, choice); m.signedByTokens(&b) != (!menus && choice < options) {
					t.Errorf("version %d, option %d of %d: an Ed25519 key is misjudged", version, choice, options)
				}
			}
			for choice := range 8 {
				if b := m.withMenu(0, choice); m.signedByTokens(&b) != (menus && choice < options) {
					t.Errorf("version %d, option %d of %d: a menu is misjudged", version, choice, options)
				}
			}
		}
	}
}

// A stranger who has seen the ballots of all other options knows every node, and every secret but one.
func TestAMenuSignsAChoiceOnlyWithItsSecret(t *testing.T) {
	m := exampleManifest(2, 8)
	for choice := range 8 {
		b := m.withMenu(0, choice)
		secrets, nodes := m.menuOf(&b)
		for i, guess := range slices.Concat(secrets[:], nodes[2:]) {
			forged := b
			if copy(forged[71:], guess); m.signedByTokens(&forged) != (i == choice) {
				t.Errorf("option %d with guess %d is misjudged", choice, i)
			}
		}
		for other := range 256 {
			if b[70] = byte(other); m.signedByTokens(&b) != (other == choice) {
				t.Errorf("the signature of option %d is misjudged for option %d", choice, other)
			}
		}
	}
}

func TestBothKindsOfTokenAreCheckedTogether(t *testing.T) {
	m := exampleManifest(2, 8)
	m.referenda[1].options = make([]string, 9)
	menu, keyed := m.withMenu(0, 7), m.withEd25519(1, 8)
	if !m.signedByTokens(&menu, &keyed) || !m.signedByTokens(&keyed, &menu) {
		t.Error("true ballots are refused")
	}
	for _, b := range []ballot{menu, keyed} {
		for i := 2; i < len(b); i++ {
			altered := b
			altered[i] ^= 1
			if m.signedByTokens(&menu, &altered, &keyed) {
				t.Errorf("referendum %d: byte %d may change", b.referendum(), i)
			}
		}
	}
}

func TestAManifestIsReadOnlyUnderAVersionWithItsLayout(t *testing.T) {
	r := load(t)
	file := r.files["manifest"].Data
	unsigned, organiser := file[:len(file)-64], ed25519.NewKeyFromSeed(repeated(1))
	const versionAt = len("referendum manifest\n")
	afterVersion := &reader{rest: unsigned[versionAt+1:]}
	afterVersion.text()
	copy(afterVersion.take(32), organiser[32:])
	for version := range 5 {
		unsigned[versionAt] = byte(version)
		_, err := parseManifest(slices.Concat(unsigned, ed25519.Sign(organiser, labelled(sha256.Sum256(unsigned), "manifest"))))
		if (err == nil) != slices.Contains(versions, version) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}
