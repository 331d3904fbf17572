package shuffle

import (
	"fmt"

	"referendum/sig"
	"referendum/wire"
)

// A Commit fixes a member's vector before anyone has seen another's, and deals
// its pad key to its neighbours.
type Commit struct {
	Run        RunID
	Place      int
	VectorHash sig.Digest
	Shares     []DealtShare // by slot
	Signature  sig.Signature
}

// ParseCommit decodes a commit. It does not check the signature.
func ParseCommit(body []byte) (*Commit, error) {
	r, c := wire.NewReader(body), new(Commit)
	r.Fill(c.Run[:])
	c.Place = r.U16()
	r.Fill(c.VectorHash[:])
	c.Shares = make([]DealtShare, r.U8())
	for i := range c.Shares {
		r.Fill(c.Shares[i].Sealed[:])
		r.Fill(c.Shares[i].Hash[:])
	}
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
	return c.encode()
}

func (c *Commit) encode() []byte { return append(c.unsigned(), c.Signature[:]...) }

func (c *Commit) digest() sig.Digest { return sig.Hash(c.Run, "commit", c.unsigned()[len(c.Run):]) }

func (c *Commit) unsigned() []byte {
	b := append(make([]byte, 0, 32+2+32+1+len(c.Shares)*2*elementSize+64), c.Run[:]...)
	b = wire.AppendU8(append(wire.AppendU16(b, c.Place), c.VectorHash[:]...), len(c.Shares))
	for i := range c.Shares {
		b = append(append(b, c.Shares[i].Sealed[:]...), c.Shares[i].Hash[:]...)
	}
	return b
}

// check returns an error unless c has the form of a commit from that place.
func (c *Commit) check(s shape, place int) error {
	if c.Run != s.run || c.Place != place || len(c.Shares) != degree(s.size) {
		return invalid("the commit is not for place %d of this run", place)
	}
	return nil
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
	hashes := make([]byte, 0, committed.Len()*len(sig.Digest{}))
	for place := range committed.All() {
		hash := hashOf(place)
		hashes = append(hashes, hash[:]...)
	}
	return list{run, committed, sig.Hash(run, "commitments", hashes)}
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
