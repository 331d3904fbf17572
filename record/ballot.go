package record

import (
	"fmt"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Ballot is one token's choice, as it stands in a sealed log. Nothing in it names
// the voter, and only its secret shows the choice.
type Ballot struct {
	// Run is the batch that it stands under. An encrypted ballot is true in any run.
	Run        shuffle.RunID
	Referendum int
	Token      sig.PublicKey
	// Encrypted is an elgamal.Ballot, as a string so that ballots can be compared.
	// Under a manifest of version 3 or earlier it is empty, and Plain is set.
	Encrypted string
	Plain     Plain
}

// The version of a ballot's entry.
const (
	plainBallot     = 1
	encryptedBallot = 2
)

// Encrypted reports whether a vote's ballots are.
func Encrypted(m *federation.Manifest) bool { return m.Version >= federation.KeysVersion }

// NoAnswer returns the choice of a voter who was shown a question and skipped it.
// Such a ballot is final, is counted apart, and adds to no turnout or quorum. It
// is valid under a manifest of version 3 or later.
func NoAnswer(m *federation.Manifest, referendum int) int {
	return len(m.Referenda[referendum].Options)
}

// Choices returns how many choices a ballot has: the options, and NoAnswer where
// that is valid.
func Choices(m *federation.Manifest, referendum int) int {
	if secondSeal(m) {
		return NoAnswer(m, referendum) + 1
	}
	return len(m.Referenda[referendum].Options)
}

// Encrypt makes a secret's ballot. The key is the office's for that referendum, and
// the choice is an option's position or NoAnswer.
func Encrypt(key *elgamal.Key, run shuffle.RunID, referendum int, secret elgamal.Secret, choice int) Ballot {
	return ballotOf(run, referendum, key.Encrypt(secret, choice))
}

func ballotOf(run shuffle.RunID, referendum int, encrypted elgamal.Ballot) Ballot {
	return Ballot{Run: run, Referendum: referendum, Token: encrypted.Token(), Encrypted: string(encrypted)}
}

// Tag returns the tag of the ballot's token.
func (b *Ballot) Tag(m *federation.Manifest, office int) shuffle.Tag {
	if b.Encrypted == "" {
		return b.plainTag()
	}
	return shuffle.TagIn(m, office, b.Referendum, b.Token)
}

// CheckForm makes sure that the office holds the ballot's referendum, and that the
// ballot has the form of that referendum's. It checks no proof or signature.
func (b *Ballot) CheckForm(m *federation.Manifest, office int) error {
	if err := checkHolds(m, office, b.Referendum); err != nil {
		return err
	}
	switch id, choices := m.Referenda[b.Referendum].ID, Choices(m, b.Referendum); {
	case Encrypted(m) && len(b.Encrypted) != elgamal.BallotSize(choices):
		return malformed("the ballot is not encrypted for the %d choices of %s", choices, id)
	case !Encrypted(m) && b.Encrypted != "":
		return malformed("the ballots of %s are not encrypted", id)
	case b.Plain.Choice < 0 || b.Plain.Choice >= choices:
		return malformed("%s has no option number %d", id, b.Plain.Choice)
	}
	return nil
}

// Append appends the ballot as it stands in a sealed log.
func (b *Ballot) Append(to []byte) []byte {
	if b.Encrypted == "" {
		return b.appendPlain(appendBallotHead(to, b.Run, b.Referendum, 0))
	}
	return append(appendBallotHead(to, b.Run, b.Referendum, elgamal.ChoicesOf(len(b.Encrypted))), b.Encrypted...)
}

// ballotHeadSize is the most that comes before a ballot's token.
const ballotHeadSize = 2 + len(shuffle.RunID{}) + 4 + 1

// appendBallotHead appends what the ballots of a batch share. A plain one has no
// number of choices.
func appendBallotHead(to []byte, run shuffle.RunID, referendum, choices int) []byte {
	if choices == 0 {
		return wire.AppendU32(append(append(to, plainBallot, entryBallot), run[:]...), referendum)
	}
	return wire.AppendU8(wire.AppendU32(append(append(to, encryptedBallot, entryBallot), run[:]...), referendum), choices)
}

// ReadBallot reads what Append wrote.
func ReadBallot(r *wire.Reader) (b Ballot) {
	version := r.VersionUpTo(encryptedBallot)
	readKind(r, entryBallot)
	r.Fill(b.Run[:])
	if b.Referendum = r.U32(); version == plainBallot {
		b.readPlain(r)
		return b
	}
	choices := r.U8()
	if choices < 1 || choices > elgamal.MaxChoices {
		r.Fail("a ballot of %d choices", choices)
	}
	b.Encrypted = string(r.Take(elgamal.BallotSize(choices)))
	copy(b.Token[:], b.Encrypted)
	return b
}

func (b *Ballot) leaf() merkle.Hash {
	var buffer [512]byte
	return merkle.LeafHash(b.Append(buffer[:0]))
}

// A Secret is what shows an encrypted ballot's choice, with no network. It holds the
// key's parts, which need no signature here: a ballot's proof is true under one key
// only, and the office has checked it under its own.
type Secret struct {
	Seed            elgamal.Secret
	Office, Holders elgamal.Part
	// Origin ties the seed to its voter. It is nil if a release before 0.11.0 drew the seed.
	Origin *SeedOrigin
}

// NewSecret returns the secret of a ballot that Encrypt made.
func NewSecret(key *elgamal.Key, seed elgamal.Secret) *Secret {
	return &Secret{Seed: seed, Office: key.Part(elgamal.Office), Holders: key.Part(elgamal.Holders)}
}

// Append appends the secret without its origin.
func (s *Secret) Append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(append(b, s.Seed[:]...), s.Office), s.Holders)
}

// ReadSecret reads what Append wrote.
func ReadSecret(r *wire.Reader) *Secret {
	s, most := new(Secret), elgamal.PartSize(elgamal.MaxChoices)
	r.Fill(s.Seed[:])
	s.Office, s.Holders = r.Bytes(most), r.Bytes(most)
	return s
}

func (s *Secret) key(m *federation.Manifest, office, referendum int) (*elgamal.Key, error) {
	return elgamal.NewKey(elgamal.Scope(m.Hash, office, referendum), Choices(m, referendum), s.Office, s.Holders)
}

// Open returns the choice that a ballot of that office counts for. The device that
// made the ballot and the secret cannot make it return another.
func (s *Secret) Open(m *federation.Manifest, office int, b *Ballot) (int, error) {
	if err := b.CheckForm(m, office); err != nil {
		return 0, err
	}
	key, err := s.key(m, office, b.Referendum)
	if err != nil {
		return 0, err
	}
	encrypted := elgamal.Ballot(b.Encrypted)
	_, bad := key.Verify([]elgamal.Ballot{encrypted})
	choice, ok := key.Open(encrypted, s.Seed)
	if bad != nil || !ok {
		return 0, fmt.Errorf("%w: the secret is not that of the ballot", ErrInconsistent)
	}
	return choice, nil
}
