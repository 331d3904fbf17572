package record

import (
	"fmt"
	"slices"
	"sort"

	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// This file reads the ballots of votes under a manifest of version 3 or earlier, whose
// choices are plain text.

// Plain is a choice in plain text, signed by its token.
type Plain struct {
	Choice    int // position among the referendum's options, or NoAnswer
	Signature sig.Signature
}

// plainSize is the length of a plain ballot from its token on.
const plainSize = len(sig.PublicKey{}) + 1 + len(sig.Signature{})

func (b *Ballot) appendPlain(to []byte) []byte {
	return append(wire.AppendU8(append(to, b.Token[:]...), b.Plain.Choice), b.Plain.Signature[:]...)
}

func (b *Ballot) readPlain(r *wire.Reader) {
	r.Fill(b.Token[:])
	b.Plain.Choice = r.U8()
	r.Fill(b.Plain.Signature[:])
}

func (b *Ballot) plainTag() shuffle.Tag { return shuffle.TagOf(b.Run, b.Referendum, b.Token) }

// menu returns the one whose key the token is. It reports false if that is an Ed25519 key.
func (b *Ballot) menu(m *federation.Manifest) (sig.Menu, bool) {
	var number [4]byte
	return sig.Hash(m.Hash, "token", b.Run[:], wire.AppendU32(number[:0], b.Referendum)),
		m.Version != federation.FirstVersion && Choices(m, b.Referendum) <= sig.MenuOptions
}

// digest returns what an Ed25519 token signs.
func (b *Ballot) digest(m *federation.Manifest) sig.Digest {
	entry := b.Append(nil)
	return sig.Hash(m.Hash, "ballot", entry[:len(entry)-len(b.Plain.Signature)])
}

// SignPlain makes a ballot again from its token's seed, as it was cast.
func (b *Ballot) SignPlain(m *federation.Manifest, seed [32]byte, choice int) {
	b.Plain.Choice = choice
	if menu, ok := b.menu(m); ok {
		b.Plain.Signature = menu.Sign(seed, choice)
	} else {
		b.Plain.Signature = new(sig.NewKey(seed)).Sign(b.digest(m))
	}
}

// CheckSignature takes a plain ballot that has passed CheckForm. An Ed25519
// signature it only adds to later, and the caller must verify that.
func (b *Ballot) CheckSignature(m *federation.Manifest, later *sig.Batch) error {
	if menu, ok := b.menu(m); !ok {
		later.Add(b.Token, b.digest(m), b.Plain.Signature)
	} else if !menu.Verify(b.Token, b.Plain.Choice, b.Plain.Signature) {
		return fmt.Errorf("%w on the ballot", ErrSignature)
	}
	return nil
}

// OpenPlainEnvelope returns the ballot in an envelope of that run and referendum. It
// reports false if the cipher does not open it, and checks nothing else.
func OpenPlainEnvelope(run shuffle.RunID, referendum int, envelope shuffle.Envelope, cipher sig.Cipher) (Ballot, bool) {
	plain, ok := cipher.Open(sig.Hash(run, "ballot envelope", wire.AppendU32(nil, referendum)), envelope)
	b := Ballot{Run: run, Referendum: referendum}
	b.readPlain(wire.NewReader(plain))
	return b, ok
}

// A Cast is a ballot as a receipt has it. A plain one has a salt beside it, which was
// never published.
type Cast struct {
	Ballot
	Salt [32]byte
}

// Append appends the ballot, and the salt of a plain one.
func (c *Cast) Append(to []byte) []byte {
	if to = c.Ballot.Append(to); c.Encrypted == "" {
		to = append(to, c.Salt[:]...)
	}
	return to
}

func (c *Cast) leaf() merkle.Hash {
	var buffer [512]byte
	return merkle.LeafHash(c.Append(buffer[:0]))
}

// plainLeaves returns those of a batch's casts. No office has kept the salts, so they are zero.
func (b *Box) plainLeaves(l *lane) (leaves []merkle.Hash) {
	for plain := range slices.Chunk(l.plain, plainSize) {
		c := Cast{Ballot: Ballot{Run: l.Run, Referendum: b.seal.Referendum}}
		c.readPlain(wire.NewReader(plain))
		leaves = append(leaves, c.leaf())
	}
	return leaves
}

// ReadCast reads what Append wrote.
func ReadCast(r *wire.Reader) Cast {
	c := Cast{Ballot: ReadBallot(r)}
	if c.Encrypted == "" {
		r.Fill(c.Salt[:])
	}
	return c
}

// Issue adds a batch whose plain ballots are yet to come, unless the box has its run already.
func (b *Box) Issue(batch Batch) {
	if b.runs[batch.Run] == nil {
		b.issue(batch, 0)
	}
}

// CheckPlain reports false if the box has no such batch, token or option, or has a
// ballot of that token.
func (b *Box) CheckPlain(ballot *Ballot) bool {
	l, _, fresh := b.placePlain(ballot)
	return fresh && l.Polynomial.IsRoot(ballot.plainTag())
}

// AddPlain keeps a plain ballot if it is its token's first. The caller has verified the
// signature, and that the token was issued.
func (b *Box) AddPlain(ballot *Ballot) {
	if l, at, fresh := b.placePlain(ballot); fresh {
		l.plain = slices.Insert(l.plain, at*plainSize, ballot.appendPlain(make([]byte, 0, plainSize))...)
		l.leaves = slices.Insert(l.leaves, at, ballot.leaf())
		b.seal.Count(ballot.Plain.Choice)
		b.saved++
	}
}

// placePlain finds where a ballot belongs. Plain ballots are in the order of their tags.
func (b *Box) placePlain(ballot *Ballot) (l *lane, at int, fresh bool) {
	l = b.runs[ballot.Run]
	if l == nil || ballot.Referendum != b.seal.Referendum || ballot.Plain.Choice < 0 || ballot.Plain.Choice >= b.choices {
		return nil, 0, false
	}
	tag := ballot.plainTag()
	at, found := sort.Find(l.len(), func(i int) int {
		return compareTags(tag, shuffle.TagOf(l.Run, ballot.Referendum, sig.PublicKey(l.plain[i*plainSize:])))
	})
	return l, at, !found
}
