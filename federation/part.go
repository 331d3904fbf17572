package federation

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"slices"

	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/wire"
)

// A manifest's file ends with the Merkle root of its records, and then the signature. SHA-256 reads a file
// from its start, so its state just before that root is enough to finish the file's hash. Another root that
// led to the same hash, from any state, would be a collision in SHA-256's compression function, on which the
// hash rests anyway. So a few records prove that they belong to a fingerprint, which sha256sum still shows.

const (
	// trailerMark cannot stand before the signature of an older manifest, where there is a count of
	// zero, a percentage or UTF-8. So no text at the end of such a file passes for a root.
	trailerMark = 0xff
	trailerSize = len(merkle.Hash{}) + 1
	// hashStateSize is that of SHA-256's state, as its MarshalBinary writes it.
	hashStateSize = 108
)

// A resumableHash is what [sha256.New] promises to return.
type resumableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func newResumableHash() resumableHash { return sha256.New().(resumableHash) }

func trailer(root merkle.Hash) []byte { return append(root[:], trailerMark) }

// A Part is as much of a manifest as the voters of one office need to cast a ballot.
type Part struct {
	Office int
	// Manifest has the hash and the indexes of the whole. It holds the office, its referenda, and the offices
	// that it must trust: those above it, its holders, those of its relays, and their signers above. All others are zero, so no
	// signature of theirs counts. It cannot be encoded, and knows nobody's keepers but by their indexes.
	Manifest *Manifest
}

// Parts cuts one manifest into parts. It may be used by several goroutines at once.
type Parts struct {
	manifest *Manifest
	tree     *merkle.Tree
	state    []byte
}

// Parts prepares to cut a whole manifest.
func (m *Manifest) Parts() (*Parts, error) {
	if m.Version < LodgingVersion {
		return nil, fmt.Errorf("a manifest of version %d has no parts", m.Version)
	}
	file, start := m.Encode(), newResumableHash()
	start.Write(file[:len(file)-trailerSize-len(m.signature)])
	return &Parts{manifest: m, tree: m.recordTree(), state: must.Get(start.MarshalBinary())}, nil
}

// Encode returns one office's part, for [ParsePart].
func (p *Parts) Encode(office int) []byte {
	m := p.manifest
	b, leaves := wire.AppendU16(m.headRecord(), office), []int{0}
	b = wire.AppendList(b, m.officesInPart(office), func(b []byte, i int) []byte {
		leaves = append(leaves, officeLeaf(i))
		return m.appendOfficeRecord(wire.AppendU16(b, i), i)
	})
	for _, i := range m.Offices[office].Referenda {
		b, leaves = m.appendReferendum(b, m.Referenda[i]), append(leaves, m.referendumLeaf(i))
	}
	return slices.Concat(p.tree.AppendMultiproof(b, leaves), p.state, m.signature[:])
}

// officesInPart adds those on whose officials the amendments of each trusted office can rest.
func (m *Manifest) officesInPart(office int) []int {
	offices := m.trustedBy(office)
	for _, trusted := range offices {
		offices = append(offices, m.signersAbove(trusted)...)
	}
	slices.Sort(offices)
	return slices.Compact(offices)
}

// signersAbove lists an office's parent, and then each office whose officials can back a succession at the last.
// The depth is bounded because nobody has checked the tree of a part that is being read.
func (m *Manifest) signersAbove(office int) (above []int) {
	for len(above) < MaxDepth && m.HasOffice(office) && m.HasOffice(m.Offices[office].Parent) {
		office = m.Offices[office].Parent
		if above = append(above, office); len(m.Offices[office].Officials) > OfficialsQuorum {
			break
		}
	}
	return above
}

// trustedBy lists the offices whose replicas' signatures an office's voters meet, in ascending order.
func (m *Manifest) trustedBy(office int) []int {
	trusted := append(m.Helpers(office), office)
	// The depth is bounded here because nobody has checked the tree of a part that is being read.
	above := m.Offices[office].Parent
	for depth := 1; depth < MaxDepth && m.HasOffice(above); depth++ {
		trusted, above = append(trusted, above), m.Offices[above].Parent
	}
	slices.Sort(trusted)
	return slices.Compact(trusted)
}

// ParsePart reads a part of the manifest with a given hash. A part cannot show that the whole keeps
// a manifest's rules, so the hash must be one that the offices run under: they have checked them.
func ParsePart(data []byte, manifest [32]byte) (*Part, error) {
	part, err := parsePart(data)
	if err != nil {
		return nil, fmt.Errorf("reading an office's part of the manifest: %w", err)
	}
	if part.Manifest.Hash != manifest {
		return nil, fmt.Errorf("this is a part of the manifest %s, not of %s", part.Manifest.Fingerprint(), Fingerprint(manifest))
	}
	return part, nil
}

func parsePart(data []byte) (*Part, error) {
	if len(data) > MaxManifestBytes {
		return nil, fmt.Errorf("it is larger than %d bytes", MaxManifestBytes)
	}
	r, version := readHeader(data, manifestHeader, Version)
	m := readHead(r, version)
	m.Offices, m.Referenda = make([]Office, r.Count(MaxOffices)), make([]Referendum, r.Count(MaxReferenda))
	m.offices, m.referenda = map[string]int{}, map[string]int{}
	in := partReader{r: r, m: m, leaves: []merkle.Leaf{{Index: 0, Hash: merkle.LeafHash(m.headRecord())}}}
	office, listed := r.U16(), wire.ReadList(r, MaxDepth*(1+MaxHolders+MaxRelays), in.office)
	if err := r.Err(); err != nil {
		return nil, err
	}
	if !m.HasOffice(office) || !slices.Equal(listed, m.officesInPart(office)) {
		return nil, errors.New("it must hold just the offices that its own must trust")
	}
	for _, referendum := range m.Offices[office].Referenda {
		in.referendum(referendum)
	}
	root := merkle.ReadMultiproof(r, m.referendumLeaf(len(m.Referenda)), in.leaves)
	unsigned := readHashState(r)
	r.Fill(m.signature[:])
	if err := r.Done(); err != nil {
		return nil, err
	}
	m.linkSections(office)
	unsigned.Write(trailer(root))
	return &Part{Office: office, Manifest: m}, m.finishHash(unsigned)
}

// A partReader fills in some of a manifest's records, and collects their leaves.
type partReader struct {
	r      *wire.Reader
	m      *Manifest
	leaves []merkle.Leaf // ascending
}

func (in *partReader) office(r *wire.Reader) int {
	index := r.U16()
	if !in.m.HasOffice(index) {
		r.Fail("it has no office %d", index)
		return index
	}
	o := in.m.readOffice(r)
	electorate := r.U64()
	if len(o.Relays) > 0 && electorate != o.Electorate {
		r.Fail("office %d has two electorates", index)
	}
	o.Electorate, o.Children, o.Referenda = electorate, readIndexes(r, MaxOffices), readIndexes(r, MaxLanes)
	for range in.m.Classes {
		o.byClass = append(o.byClass, r.U64())
	}
	in.m.Offices[index], in.m.offices[FoldID(o.ID)] = o, index
	for _, place := range o.Places {
		in.m.offices[FoldID(place.ID)] = index
	}
	if o.Parent < 0 {
		in.m.Top = index
	}
	in.addLeaf(officeLeaf(index), in.m.appendOfficeRecord(nil, index))
	return index
}

func (in *partReader) referendum(index int) {
	if index >= len(in.m.Referenda) {
		in.r.Fail("it has no referendum %d", index)
		return
	}
	ref := in.m.readReferendum(in.r)
	in.m.Referenda[index], in.m.referenda[FoldID(ref.ID)] = ref, index
	in.addLeaf(in.m.referendumLeaf(index), in.m.appendReferendum(nil, ref))
}

func (in *partReader) addLeaf(index int, record []byte) {
	if index <= in.leaves[len(in.leaves)-1].Index {
		in.r.Fail("its records are out of order")
		return
	}
	in.leaves = append(in.leaves, merkle.Leaf{Index: index, Hash: merkle.LeafHash(record)})
}

// readHashState refuses a state with bits that SHA-256 would ignore, so that a part has one encoding.
func readHashState(r *wire.Reader) hash.Hash {
	state, h := r.Take(hashStateSize), newResumableHash()
	if err := h.UnmarshalBinary(state); err != nil {
		r.Fail("%v", err)
		return h
	}
	hashed := wire.NewReader(state[hashStateSize-8:]).U64()
	if hashed > MaxManifestBytes || !bytes.Equal(state, must.Get(h.MarshalBinary())) {
		r.Fail("the state of its hash is malformed")
	}
	return h
}

// recordTree has the head as its first leaf, then the offices, and then the referenda.
func (m *Manifest) recordTree() *merkle.Tree {
	record := m.headRecord()
	leaves := append(make([]merkle.Hash, 0, m.referendumLeaf(len(m.Referenda))), merkle.LeafHash(record))
	for i := range m.Offices {
		record = m.appendOfficeRecord(record[:0], i)
		leaves = append(leaves, merkle.LeafHash(record))
	}
	for _, ref := range m.Referenda {
		record = m.appendReferendum(record[:0], ref)
		leaves = append(leaves, merkle.LeafHash(record))
	}
	return merkle.New(leaves)
}

func officeLeaf(office int) int { return 1 + office }

func (m *Manifest) referendumLeaf(referendum int) int { return officeLeaf(len(m.Offices)) + referendum }

func (m *Manifest) headRecord() []byte {
	return wire.AppendU32(wire.AppendU32(m.encodeHead(), len(m.Offices)), len(m.Referenda))
}

// appendOfficeRecord adds what only the whole manifest shows of an office, so that a part can hide no question.
func (m *Manifest) appendOfficeRecord(b []byte, office int) []byte {
	o := m.Offices[office]
	b = wire.AppendU64(m.appendOffice(b, o), o.Electorate)
	b = wire.AppendList(wire.AppendList(b, o.Children, wire.AppendU16), o.Referenda, wire.AppendU16)
	for _, voters := range o.byClass {
		b = wire.AppendU64(b, voters)
	}
	return b
}
