package lodging

import (
	"bytes"
	"slices"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/sig"
	"referendum/wire"
)

// A Mix is the public record of taking one layer off a list of parcels. Every
// parcel either opens or is provably spoilt, so no voter can make a mix fail.
type Mix struct {
	Spoilt []Spoilt // by ascending index
	// Faces are those of all other parcels' contents, sorted. The face of an envelope
	// is its stub, and that of a ballot is the ballot.
	Faces [][]byte
	Proof []byte // that the other parcels' commitments hold just these faces
}

// mix also returns the contents, in the order of their faces.
func (l *layer) mix(secret *Secret, batch sig.Digest, inputs []input, parcels []Parcel) (m Mix, contents []Parcel, _ error) {
	if secret.public != l.public {
		return Mix{}, nil, invalid("the secret is not that of the lodging key")
	}
	if !slices.EqualFunc(parcels, inputs, func(p Parcel, in input) bool { return l.fits(p, in.stub) }) {
		return Mix{}, nil, invalid("the parcels are not those of the stubs")
	}
	openings, spoilt := l.openAll(secret, inputs, parcels)
	m.Spoilt = spoilt
	byFace := func(a, b opening) int { return bytes.Compare(a.face, b.face) }
	for _, o := range slices.SortedFunc(slices.Values(openings), byFace) {
		m.Faces, contents = append(m.Faces, o.face), append(contents, o.content)
	}
	m.Proof = proveShuffle(l.context(batch, inputs, &m), openings)
	return m, contents, nil
}

// openAll returns the openings of the sound parcels, and the others as spoilt, both in order.
func (l *layer) openAll(secret *Secret, inputs []input, parcels []Parcel) (sound []opening, spoilt []Spoilt) {
	var indexes []int // of those whose makers' proofs are true
	var made []Parcel
	for i, forged := range l.forged(inputs, parcels) {
		if forged {
			spoilt = append(spoilt, Spoilt{Index: i, Parcel: parcels[i]})
		} else {
			indexes, made = append(indexes, i), append(made, parcels[i])
		}
	}
	openings, terms := make([]opening, len(made)), make([][]bulk.Multiple, len(made))
	for n, shared := range agreeAll(&secret.number, made) {
		openings[n] = l.decrypt(inputs[indexes[n]].owner, made[n], shared[:])
		terms[n] = commitment(&openings[n].value, &openings[n].blinder)
	}
	for n, committed := range bulk.CombineSecret(terms...) {
		if p := made[n]; committed == p.commitment() {
			sound = append(sound, openings[n])
		} else {
			spoilt = append(spoilt, Spoilt{indexes[n], p, l.disclose(secret, p)})
		}
	}
	slices.SortFunc(spoilt, func(a, b Spoilt) int { return a.Index - b.Index })
	return sound, spoilt
}

// check verifies that each input is either proven spoilt or among the faces.
func (l *layer) check(batch sig.Digest, inputs []input, m *Mix) error {
	var commitments []byte
	spoilt := m.Spoilt
	for i, in := range inputs {
		if len(spoilt) == 0 || spoilt[0].Index != i {
			commitments = append(commitments, in.stub[:group.Size]...)
			continue
		}
		if !l.blames(spoilt[0], in) {
			return invalid("parcel %d is called spoilt without proof", i)
		}
		spoilt = spoilt[1:]
	}
	if len(spoilt) > 0 {
		return invalid("the spoilt parcels are out of order, or not of the batch")
	}
	values := make([]group.Number, len(m.Faces))
	for i, face := range m.Faces {
		if len(face) != l.faceSize {
			return invalid("face %d has the wrong size", i)
		}
		values[i] = l.value(face)
	}
	if !slices.IsSortedFunc(m.Faces, bytes.Compare) {
		return invalid("the faces are not sorted")
	}
	if !checkShuffle(l.context(batch, inputs, m), commitments, values, m.Proof) {
		return invalid("the faces are not those of the sound parcels")
	}
	return nil
}

// context fixes all that a mix claims, before any challenge is drawn.
func (l *layer) context(batch sig.Digest, inputs []input, m *Mix) sig.Digest {
	claim := wire.AppendList(nil, inputs, func(b []byte, in input) []byte { return append(b, in.stub[:]...) })
	claim = wire.AppendList(claim, m.Spoilt, func(b []byte, s Spoilt) []byte { return wire.AppendU16(b, s.Index) })
	return sig.Hash(l.scope, "lodging mix", batch[:], wire.AppendList(claim, m.Faces, wire.AppendBytes))
}

// Append appends the mix.
func (m *Mix) Append(b []byte) []byte {
	b = wire.AppendList(wire.AppendList(b, m.Spoilt, appendSpoilt), m.Faces, wire.AppendBytes)
	return wire.AppendBytes(b, m.Proof)
}

// ReadMix reads what Append wrote, and goes on using those bytes.
func ReadMix(r *wire.Reader) Mix {
	return Mix{
		Spoilt: wire.ReadList(r, MaxBatch, readSpoilt),
		Faces:  wire.ReadList(r, MaxBatch, func(r *wire.Reader) []byte { return readParcel(r) }),
		Proof:  r.Bytes(shuffleProofSize(MaxBatch)),
	}
}
