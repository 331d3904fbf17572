package shuffle

import (
	"cmp"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// evidenceV1 is everything that was said in a jammed run of version 1.
type evidenceV1 struct {
	shape
	office             int
	committed, members Positions
	positions          []positionV1
}

type joinV1 struct {
	credential sig.PublicKey
	pad, mail  sig.ExchangeKey
}

// A positionV1 is what one position said.
type positionV1 struct {
	joinV1
	vector                partV2
	shares                []dealtShare // by slot
	openedPad, openedMail *sig.Exchange
	spoilt                []share
}

// checkEvidenceV1 decodes evidence in which every message is signed, and in its position.
func checkEvidenceV1(m *federation.Manifest, r *wire.Reader) (*evidenceV1, error) {
	e, err := parseRosterV1(m, r.Bytes(r.Len()))
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", cmp.Or(r.Err(), err))
	}
	var batch sig.Batch
	e.committed = e.readSection(r, AllPositions(e.size), func(in *wire.Reader, position int) { e.readCommit(in, position, &batch) })
	list := newList(e.run, e.committed, func(position int) sig.Digest { return e.positions[position].vector.hash }).digest()
	e.members = e.readSection(r, e.committed, func(in *wire.Reader, position int) { e.readVector(in, position, list, &batch) })
	e.readSection(r, e.committed, e.readOpening)
	e.readSection(r, e.committed, func(in *wire.Reader, position int) {
		p := &e.positions[position]
		if p.spoilt = readSpoilt(in, position); in.Err() == nil && !p.provesSpoilt(e.run, position) {
			in.Fail("the shares prove nothing")
		}
	})
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	if batch.Verify() != nil {
		return nil, invalid("the evidence holds a false signature")
	}
	return e, nil
}

func parseRosterV1(m *federation.Manifest, b []byte) (*evidenceV1, error) {
	const joinSize = 3*32 + 8 + 8 + len(sig.Signature{})
	r := wire.NewReader(b)
	r.Version(1)
	signed := federation.ReadStatement(r)
	body := wire.NewReader(signed.Body)
	h := readHeaderV1(body)
	e := &evidenceV1{office: signed.Office, positions: make([]positionV1, h.size)}
	leaves, seen := make([]merkle.Hash, h.size), map[[32]byte]bool{}
	for position := range e.positions {
		join := r.Take(joinSize)
		in, j := wire.NewReader(join), &e.positions[position].joinV1
		in.Fill(j.credential[:])
		if j.pad, j.mail = ReadKey(in), ReadKey(in); in.U64() != h.term || in.Err() != nil {
			r.Fail("the join of position %d has a weak key or another term", position)
		}
		leaves[position], seen[j.credential], seen[j.pad], seen[j.mail] = merkle.LeafHash(join), true, true, true
	}
	if err := cmp.Or(r.Done(), body.Done(), m.CheckSigned(purposeRoster, signed, nil)); err != nil {
		return nil, err
	}
	if len(seen) != 3*h.size || merkle.New(leaves).Root() != h.root {
		return nil, invalid("the joins share a key, or are not those of the signed roster")
	}
	var err error
	e.shape, err = h.shape(m, e.office)
	return e, err
}

// readSection reads a byte string for each position, and returns the positions where it
// is not empty. Those must be among the allowed.
func (e *evidenceV1) readSection(r *wire.Reader, allowed Positions, read func(in *wire.Reader, position int)) Positions {
	present := Positions{size: e.size}
	for position := range e.size {
		item := r.Bytes(r.Len())
		if len(item) == 0 {
			continue
		}
		if !allowed.Has(position) {
			r.Fail("the evidence lacks the commit of position %d", position)
			break
		}
		in := wire.NewReader(item)
		read(in, position)
		if in.Done() != nil {
			r.Fail("position %d: %v", position, in.Err())
		}
		present.add(position)
	}
	return present
}

func (e *evidenceV1) readRunAndPosition(r *wire.Reader, position int) {
	var run RunID
	r.Fill(run[:])
	if run != e.run || r.U16() != position {
		r.Fail("the message is of another run or position")
	}
}

func (e *evidenceV1) readCommit(r *wire.Reader, position int, batch *sig.Batch) {
	p := &e.positions[position]
	e.readRunAndPosition(r, position)
	r.Fill(p.vector.hash[:])
	if r.U8() != degree(e.size) {
		r.Fail("the commit has the wrong number of shares")
	}
	content := wire.AppendU8(append(wire.AppendU16(nil, position), p.vector.hash[:]...), degree(e.size))
	p.shares = make([]dealtShare, degree(e.size))
	for i := range p.shares {
		s := &p.shares[i]
		r.Fill(s.sealed[:])
		r.Fill(s.hash[:])
		content = append(append(content, s.sealed[:]...), s.hash[:]...)
	}
	var signature sig.Signature
	r.Fill(signature[:])
	batch.Add(p.credential, sig.Hash(e.run, "commit", content), signature)
}

func (e *evidenceV1) readVector(r *wire.Reader, position int, list sig.Digest, batch *sig.Batch) {
	v := &e.positions[position].vector
	var listed sig.Digest
	e.readRunAndPosition(r, position)
	r.Fill(listed[:])
	v.given, v.data = readBlocks(r, r.U8()), r.Bytes(maxVectorSize)
	r.Fill(v.signature[:])
	if listed != list || len(v.given) != len(e.committed.others().near(position)) ||
		len(v.data) != e.vectorSize() || vectorHash(e.run, position, v.data) != v.hash {
		r.Fail("the vector is not the one that was committed to, for this list")
	}
	batch.Add(e.positions[position].credential, vectorDigestV1(e.run, position, list, v), v.signature)
}

// readOpening needs no signature: only a join's owner knows its keys' secrets.
func (e *evidenceV1) readOpening(r *wire.Reader, position int) {
	p := &e.positions[position]
	var secret [32]byte
	at, pad := r.U16(), padKeyV1(p.credential, readElement(r))
	r.Fill(secret[:])
	mail := sig.NewExchange(secret)
	if at != position || sig.Clamp(secret) != secret || pad.Public != p.pad || mail.Public != p.mail {
		r.Fail("the opening is not of its keys")
	}
	p.openedPad, p.openedMail = &pad, &mail
}
