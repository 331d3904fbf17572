package shuffle

import (
	"fmt"

	"referendum/sig"
	"referendum/wire"
)

// An Escrow is a pad secret, sealed to the run's escrow key. The relay opens it
// if its owner sends no vector, and anyone can once the run is jammed.
type Escrow [32 + sig.SealOverhead]byte

// escrowContext ties an escrow to its owner, so that nobody can have another's
// opened by committing it as their own and vanishing.
func escrowContext(run RunID, place int, credential sig.PublicKey) sig.Digest {
	return sig.Hash(run, "escrow", wire.AppendU16(nil, place), credential[:])
}

// open returns the pad key in the escrow of a place. It reports false if that is
// not the one on the roster.
func (e *Escrow) open(key *sig.Exchange, r *Roster, place int, credential sig.PublicKey) (*sig.Exchange, bool) {
	secret, ok := key.Open(escrowContext(r.Run, place, credential), e[:])
	if !ok {
		return nil, false
	}
	pad := sig.NewExchange([32]byte(secret))
	return &pad, pad.Public == r.Pads[place]
}

// A Commit fixes a member's vector before anyone has seen another's.
type Commit struct {
	Run        RunID
	Place      int
	VectorHash sig.Digest
	Escrow     Escrow
	Signature  sig.Signature
}

// ParseCommit decodes a commit. It does not check the signature.
func ParseCommit(body []byte) (*Commit, error) {
	r, c := wire.NewReader(body), new(Commit)
	r.Fill(c.Run[:])
	c.Place = r.U16()
	r.Fill(c.VectorHash[:])
	r.Fill(c.Escrow[:])
	r.Fill(c.Signature[:])
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a commit: %w", err)
	}
	return c, nil
}

// Bind makes c a commitment to a vector's data.
func (c *Commit) Bind(data []byte) { c.VectorHash = vectorHash(c.Run, c.Place, data) }

// Sign signs c and returns its encoding.
func (c *Commit) Sign(credential *sig.PrivateKey) []byte {
	c.Signature = credential.Sign(c.digest())
	b := append(wire.AppendU16(append([]byte(nil), c.Run[:]...), c.Place), c.VectorHash[:]...)
	return append(append(b, c.Escrow[:]...), c.Signature[:]...)
}

func (c *Commit) digest() sig.Digest {
	return sig.Hash(c.Run, "commit", wire.AppendU16(nil, c.Place), c.VectorHash[:], c.Escrow[:])
}

const purposeList sig.Purpose = "list"

// A list closes the commit step. Every vector is signed over it, so a
// transcript proves that all its members saw the same commitments fixed, and
// the same neighbours gone, before they showed anything.
type list struct {
	run         RunID
	committed   Places
	commitments sig.Digest
}

// newList returns the list of the given places, whose vector hashes hashOf knows.
func newList(run RunID, committed Places, hashOf func(place int) sig.Digest) list {
	hashes := make([]sig.Digest, 0, committed.Len())
	for place := range committed.All() {
		hashes = append(hashes, hashOf(place))
	}
	return list{run, committed, sig.Hash(run, "commitments", appendBlocks(nil, hashes))}
}

func (l list) encode() []byte { return append(l.committed.Append(l.run[:]), l.commitments[:]...) }

func (l list) digest() sig.Digest { return sig.Hash(l.run, "list hash", l.encode()[len(l.run):]) }

func parseList(body []byte) (l list, err error) {
	r := wire.NewReader(body)
	r.Fill(l.run[:])
	l.committed = ReadPlaces(r)
	r.Fill(l.commitments[:])
	return l, r.Done()
}
