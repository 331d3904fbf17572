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
	committed, members Places
	places             []placeV1
}

type joinV1 struct {
	credential sig.PublicKey
	pad, mail  sig.ExchangeKey
}

// A placeV1 is what one place said.
type placeV1 struct {
	joinV1
	vector                partV2
	shares                []dealtShare // by slot
	openedPad, openedMail *sig.Exchange
	spoilt                []share
}

// checkEvidenceV1 decodes evidence in which every message is signed, and in its place.
func checkEvidenceV1(m *federation.Manifest, r *wire.Reader) (*evidenceV1, error) {
	e, err := parseRosterV1(m, r.Bytes(r.Len()))
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", cmp.Or(r.Err(), err))
	}
	var batch sig.Batch
	e.committed = e.readSection(r, AllPlaces(e.size), func(in *wire.Reader, place int) { e.readCommit(in, place, &batch) })
	list := newList(e.run, e.committed, func(place int) sig.Digest { return e.places[place].vector.hash }).digest()
	e.members = e.readSection(r, e.committed, func(in *wire.Reader, place int) { e.readVector(in, place, list, &batch) })
	e.readSection(r, e.committed, e.readOpening)
	e.readSection(r, e.committed, func(in *wire.Reader, place int) {
		p := &e.places[place]
		if p.spoilt = readSpoilt(in, place); in.Err() == nil && !p.provesSpoilt(e.run, place) {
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
	e := &evidenceV1{office: signed.Office, places: make([]placeV1, h.size)}
	leaves, seen := make([]merkle.Hash, h.size), map[[32]byte]bool{}
	for place := range e.places {
		join := r.Take(joinSize)
		in, j := wire.NewReader(join), &e.places[place].joinV1
		in.Fill(j.credential[:])
		if j.pad, j.mail = ReadKey(in), ReadKey(in); in.U64() != h.term || in.Err() != nil {
			r.Fail("the join of place %d has a weak key or another term", place)
		}
		leaves[place], seen[j.credential], seen[j.pad], seen[j.mail] = merkle.LeafHash(join), true, true, true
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

// readSection reads a byte string for each place, and returns the places where it
// is not empty. Those must be among the allowed.
func (e *evidenceV1) readSection(r *wire.Reader, allowed Places, read func(in *wire.Reader, place int)) Places {
	present := Places{size: e.size}
	for place := range e.size {
		item := r.Bytes(r.Len())
		if len(item) == 0 {
			continue
		}
		if !allowed.Has(place) {
			r.Fail("the evidence lacks the commit of place %d", place)
			break
		}
		in := wire.NewReader(item)
		read(in, place)
		if in.Done() != nil {
			r.Fail("place %d: %v", place, in.Err())
		}
		present.add(place)
	}
	return present
}

func (e *evidenceV1) readRunAndPlace(r *wire.Reader, place int) {
	var run RunID
	r.Fill(run[:])
	if run != e.run || r.U16() != place {
		r.Fail("the message is of another run or place")
	}
}

func (e *evidenceV1) readCommit(r *wire.Reader, place int, batch *sig.Batch) {
	p := &e.places[place]
	e.readRunAndPlace(r, place)
	r.Fill(p.vector.hash[:])
	if r.U8() != degree(e.size) {
		r.Fail("the commit has the wrong number of shares")
	}
	content := wire.AppendU8(append(wire.AppendU16(nil, place), p.vector.hash[:]...), degree(e.size))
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

func (e *evidenceV1) readVector(r *wire.Reader, place int, list sig.Digest, batch *sig.Batch) {
	v := &e.places[place].vector
	var listed sig.Digest
	e.readRunAndPlace(r, place)
	r.Fill(listed[:])
	v.given, v.data = readBlocks(r, r.U8()), r.Bytes(maxVectorSize)
	r.Fill(v.signature[:])
	if listed != list || len(v.given) != len(e.committed.others().near(place)) ||
		len(v.data) != e.vectorSize() || vectorHash(e.run, place, v.data) != v.hash {
		r.Fail("the vector is not the one that was committed to, for this list")
	}
	batch.Add(e.places[place].credential, vectorDigestV1(e.run, place, list, v), v.signature)
}

// readOpening needs no signature: only a join's owner knows its keys' secrets.
func (e *evidenceV1) readOpening(r *wire.Reader, place int) {
	p := &e.places[place]
	var secret [32]byte
	at, pad := r.U16(), padKeyV1(p.credential, readElement(r))
	r.Fill(secret[:])
	mail := sig.NewExchange(secret)
	if at != place || sig.Clamp(secret) != secret || pad.Public != p.pad || mail.Public != p.mail {
		r.Fail("the opening is not of its keys")
	}
	p.openedPad, p.openedMail = &pad, &mail
}
