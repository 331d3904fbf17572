package lodging

import (
	"slices"

	"referendum/wire"
)

// A holder knows whose each envelope is, and can have a voter deposit a copy of one. If the copy
// were opened, a ballot would show twice, and the holder would know whose it is. So an envelope
// is opened once in a lane, in the first batch that has it. An altered copy is spoilt, since its
// maker's proof is false.

// A Repeat is an envelope that an earlier batch has opened.
type Repeat struct {
	Index int // among the faces of the holder's mix
	First int // that earlier batch's [Batch.First]
}

// Opened is the envelopes that a lane's batches have opened, each with its batch's [Batch.First].
type Opened map[Stub]int

// Repeats returns the envelopes of a holder's mix that must stay shut. All earlier batches must have been added.
func (o Opened) Repeats(deposits *Mix) []Repeat {
	return deposits.Repeats(func(stub Stub) (first int, opened bool) {
		first, opened = o[stub]
		return first, opened
	})
}

// Repeats is [Opened.Repeats] for whoever keeps the opened envelopes in another form.
func (m *Mix) Repeats(openedBy func(Stub) (first int, opened bool)) (repeats []Repeat) {
	for i, face := range m.Faces {
		var stub Stub
		copy(stub[:], face) // the mix may be unchecked
		if first, opened := openedBy(stub); opened {
			repeats = append(repeats, Repeat{i, first})
		}
	}
	return repeats
}

// Add notes the envelopes that a checked transcript has opened.
func (o Opened) Add(t *Transcript) {
	for _, stub := range t.Opens() {
		o[stub] = t.Batch.First
	}
}

// Opens returns the envelopes that a checked transcript has opened.
func (t *Transcript) Opens() (stubs []Stub) {
	for _, i := range t.fresh() {
		stubs = append(stubs, Stub(t.Deposits.Faces[i]))
	}
	return stubs
}

// Earlier returns the first positions of the batches that the repeats name, in ascending order.
func (t *Transcript) Earlier() (firsts []int) {
	for _, r := range t.Repeats {
		firsts = append(firsts, r.First)
	}
	slices.Sort(firsts)
	return slices.Compact(firsts)
}

func appendRepeat(b []byte, r Repeat) []byte {
	return wire.AppendU32(wire.AppendU16(b, r.Index), r.First)
}

func readRepeat(r *wire.Reader) Repeat { return Repeat{r.U16(), r.U32()} }
