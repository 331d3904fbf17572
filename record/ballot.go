package record

import (
	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// Sizes of the encodings, in bytes.
const (
	BallotSize = signedSize + len(sig.Signature{})
	CastSize   = BallotSize + len(Salt{})

	signedSize = 2 + len(shuffle.RunID{}) + 4 + len(sig.PublicKey{}) + 1
)

// A Ballot is one choice, signed by a token. Nothing in it names the voter.
type Ballot struct {
	Run        shuffle.RunID
	Referendum int
	Token      sig.PublicKey
	Choice     int // position among the referendum's options, or NoAnswer
	Signature  sig.Signature
}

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

// Tag returns the tag of the ballot's token.
func (b *Ballot) Tag() shuffle.Tag { return shuffle.TagOf(b.Run, b.Referendum, b.Token) }

// CheckChoice makes sure that the office holds the ballot's referendum, and
// that the choice is one of its Choices.
func (b *Ballot) CheckChoice(m *federation.Manifest, office int) error {
	if err := checkHolds(m, office, b.Referendum); err != nil {
		return err
	}
	if b.Choice < 0 || b.Choice >= Choices(m, b.Referendum) {
		return malformed("%s has no option number %d", m.Referenda[b.Referendum].ID, b.Choice)
	}
	return nil
}

// Check is CheckChoice, and also verifies the signature. Whether the token was
// issued is for its batch to say.
func (b *Ballot) Check(m *federation.Manifest, office int) error {
	if err := b.CheckChoice(m, office); err != nil {
		return err
	}
	var later sig.Batch
	if b.CheckSignature(m, &later) != nil || later.Verify() != nil {
		return errForged
	}
	return nil
}

// Append appends the ballot as it stands in a sealed log.
func (b *Ballot) Append(to []byte) []byte {
	to = append(append(to, version, entryBallot), b.Run[:]...)
	to = append(wire.AppendU32(to, b.Referendum), b.Token[:]...)
	return append(wire.AppendU8(to, b.Choice), b.Signature[:]...)
}

// ReadBallot reads what Append wrote.
func ReadBallot(r *wire.Reader) (b Ballot) {
	readEntryHead(r, entryBallot)
	r.Fill(b.Run[:])
	b.Referendum = r.U32()
	r.Fill(b.Token[:])
	b.Choice = r.U8()
	r.Fill(b.Signature[:])
	return b
}

func (b *Ballot) leaf() merkle.Hash {
	var buffer [BallotSize]byte
	return merkle.LeafHash(b.Append(buffer[:0]))
}

// A Salt is a voter's random value that is never published.
type Salt = [32]byte

// A Cast is what a voter sends. A receipt shows its holder the hashes of other
// casts in the same bundle; without the salt, those could be looked up in the
// sealed log.
type Cast struct {
	Ballot
	Salt Salt
}

// Append appends the ballot and then the salt.
func (c *Cast) Append(to []byte) []byte { return append(c.Ballot.Append(to), c.Salt[:]...) }

// ReadCast reads what Append wrote.
func ReadCast(r *wire.Reader) Cast {
	c := Cast{Ballot: ReadBallot(r)}
	r.Fill(c.Salt[:])
	return c
}

func (c *Cast) leaf() merkle.Hash {
	var buffer [CastSize]byte
	return merkle.LeafHash(c.Append(buffer[:0]))
}
