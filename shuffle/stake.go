package shuffle

import (
	"io"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A Stake is what a voter puts into one lane of one run: a tag, an envelope, and a
// commitment to both. It needs no roster, so it is made before the voter joins, and
// nearly all of it before the voter has chosen.
//
// It answers one roster. An office that had seen its commitment could seat it again
// beside a voter of its own, whose commitment would cancel it.
type Stake struct {
	manifest *federation.Manifest
	memo     *sig.Memo
	slip     slip
	done     int // entries that are in fixed; the checksum's never are
	fixed    curve.RistrettoPoint

	envelope   Envelope
	commitment Commitment
	shown      bool
}

// NewStake begins the stake of a token that has never been in a run. The memo is nil,
// unless many simulated voters share the process. They need not hide their work's timing.
func NewStake(m *federation.Manifest, tag Tag, rand io.Reader, memo *sig.Memo) *Stake {
	s := &Stake{manifest: m, memo: memo, slip: make(slip, slipLength(m))}
	for i := range s.slip.blind() {
		random := sig.Random(rand)
		s.slip[i] = elementOf(random[:]).whole()
	}
	s.slip.fill(elementOf(tag[:]), sig.Digest{})
	s.fixed.Identity()
	return s
}

// stepLength is how many entries one Step commits to. It takes a slow phone about 30 ms.
const stepLength = 24

// Step does a little of the work that waits for no choice, and reports whether any is left.
func (s *Stake) Step() bool {
	if s.memo != nil {
		return false // Enclose commits to all at once
	}
	first, end := s.done, min(len(s.slip), s.done+stepLength)
	if first == 0 {
		end = blindWidth
	}
	if first < end {
		s.fixed.Add(&s.fixed, s.slip.commitSecret(first, end))
	}
	s.done = max(end, blindWidth+checksumWidth)
	return s.done < len(s.slip)
}

// Enclose finishes the stake with the envelope of its token's ballot. A voter who
// changes their mind may call it again, for as long as no join has promised the stake.
func (s *Stake) Enclose(envelope Envelope) {
	for s.Step() {
	}
	s.envelope = envelope
	copy(s.slip.checksum(), exactChecksum(envelopeHash(s.manifest, envelope)))
	if s.memo != nil {
		s.commitment = s.slip.commitPublic()
		return
	}
	total := s.slip.commitSecret(blindWidth, blindWidth+checksumWidth)
	(*curve.CompressedRistretto)(&s.commitment).SetRistrettoPoint(total.Add(total, &s.fixed))
}

// A PackedStake is a finished stake that no join has promised, less what is quick to work out again.
type PackedStake struct {
	blind      [blindWidth]whole
	tag        element
	envelope   Envelope
	commitment Commitment
}

// Pack takes the place of a stake that has its envelope. The stake must not be used again.
func (s *Stake) Pack() PackedStake {
	return PackedStake{[blindWidth]whole(s.slip.blind()), s.slip.powers()[0].element(), s.envelope, s.commitment}
}

// Unpack undoes [Stake.Pack], and must be called once.
func (p *PackedStake) Unpack(m *federation.Manifest, memo *sig.Memo) *Stake {
	s := &Stake{manifest: m, memo: memo, slip: make(slip, slipLength(m)), envelope: p.envelope, commitment: p.commitment}
	copy(s.slip.blind(), p.blind[:])
	s.slip.fill(p.tag, envelopeHash(m, p.envelope))
	s.fixed.Identity()
	return s
}

// Shown reports whether the stake has answered a roster, and so can answer no other.
func (s *Stake) Shown() bool { return s.shown }

// A Promise is the hash of a credential and its commitments. A roster fixes all its
// promises before any commitment is shown. Otherwise the last voter to answer could,
// with the office's help, commit to whatever replaces all the others' tokens.
type Promise = sig.Digest

// commitments are those of one voter.
type commitments struct {
	promised federation.Lanes
	points   []Commitment // for each of those lanes
}

func (c *commitments) in(lane int) Commitment { return c.points[rank(c.promised, lane)] }

// rank returns how many of some lanes come before one.
func rank(lanes federation.Lanes, lane int) int { return (lanes & (federation.Lane(lane) - 1)).Len() }

func (c *commitments) promise(m *federation.Manifest, credential sig.PublicKey) Promise {
	return sig.Hash(m.Hash, "promise", credential[:], c.append(nil))
}

func (c *commitments) append(b []byte) []byte {
	return appendBlocks(wire.AppendU32(slices.Grow(b, 4+32*len(c.points)), int(c.promised)), c.points)
}

func readCommitments(r *wire.Reader) commitments {
	promised := federation.Lanes(r.U32())
	return commitments{promised, readBlocks(r, promised.Len())}
}
