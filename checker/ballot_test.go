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
		"cebb72492f908a12dcc70137a116fd740dffda4aa71e496a3c90841e0d8c31a7",
		"adf689f3c5f240fe63b91b107cd4ba03a42d5f1e9013cc6c187586fb66fa80e34e080baf8e9d7d3acc640d3d906e83488347b8b651482b8252ed1720617a144c",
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

// signedWithLadder is the ballot of the worked example's voter, with any choice.
func (m *manifest) signedWithLadder(choice int) ballot {
	b := ballot{1, 2}
	copy(b[2:], repeated(0x22))
	scope, last := m.ladderScope(&b), len(m.referenda[0].options)-1
	rung := func(chain byte, height int) []byte {
		return climb(scope, chain, labelled(scope, "ladder foot", []byte{chain}, repeated(0x33)), 0, height)
	}
	token := labelled(scope, "ladder top", rung(0, last), rung(1, last))
	copy(b[38:], slices.Concat(token, []byte{byte(choice)}, rung(0, choice), rung(1, last-choice)))
	return b
}

// climbed is the most that a stranger can do for another choice: one half of
// the signature can be climbed, and the other would have to go down.
func (m *manifest) climbed(b ballot, choice int) ballot {
	scope, last := m.ladderScope(&b), len(m.referenda[b.referendum()].options)-1
	copy(b[71:], climb(scope, 0, b[71:103], b.choice(), choice))
	copy(b[103:], climb(scope, 1, b[103:], last-b.choice(), last-choice))
	b[70] = byte(choice)
	return b
}

func TestTheWorkedExample(t *testing.T) {
	b := exampleManifest(2, 2).signedWithLadder(1)
	if b != exampleBallot(t, 2) {
		t.Errorf("the ballot is %x", b)
	}
	if b.tag() != number(unhex(t, "38cdfc831ebf4aafed1bdab65b93e9ad")) || !polynomial(unhex(t, "4732037ce140b55012e42549a46c1652")).hasRoot(b.tag()) {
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

func TestALadderSignsOneChoiceHoweverItIsClimbed(t *testing.T) {
	for _, options := range []int{2, 3, 4, 32} {
		m := exampleManifest(2, options)
		for choice := range options {
			for other := range options + 1 {
				b := m.climbed(m.signedWithLadder(choice), other)
				if valid := m.signedByTokens(&b); valid != (other == choice) {
					t.Errorf("from %d to %d of %d options: valid is %v", choice, other, options, valid)
				}
			}
		}
	}
}

func TestALadderSignsNoChoiceBeyondTheLast(t *testing.T) {
	m := exampleManifest(2, 2)
	b := m.signedWithLadder(1)
	b[70] = 2
	// A hostile voter makes a token whose second chain starts beneath the foot.
	below := repeated(0x55)
	scope := m.ladderScope(&b)
	copy(b[103:], below)
	copy(b[38:], labelled(scope, "ladder top", b[71:103], climb(scope, 1, below, -1, 1)))
	if m.signedByTokens(&b) {
		t.Error("it is valid")
	}
}

func TestOnlyManifestsOfVersions1And2AreRead(t *testing.T) {
	r := load(t)
	file := r.files["manifest"].Data
	unsigned, organiser := file[:len(file)-64], ed25519.NewKeyFromSeed(repeated(1))
	const versionAt = len("referendum manifest\n")
	afterVersion := &reader{rest: unsigned[versionAt+1:]}
	afterVersion.text()
	copy(afterVersion.take(32), organiser[32:])
	for version := range 4 {
		unsigned[versionAt] = byte(version)
		_, err := parseManifest(slices.Concat(unsigned, ed25519.Sign(organiser, labelled(sha256.Sum256(unsigned), "manifest"))))
		if (err == nil) != slices.Contains(versions, version) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}
