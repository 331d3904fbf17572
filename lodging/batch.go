package lodging

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A Batch is the lodgements at consecutive positions of a pool.
type Batch struct {
	First   int      // the lowest of those positions
	Members []Member // by ascending credential, which says nothing of who came first
}

// NextCut returns the size of the batch that is due when so many lodgements wait
// uncut, or 0. Until the close it leaves a floor behind, so the last batch has one too.
func NextCut(mixing federation.Mixing, waiting int, closed bool) int {
	switch {
	case waiting >= mixing.Batch+mixing.Floor:
		return mixing.Batch
	case closed && waiting >= mixing.Floor:
		return waiting
	}
	return 0
}

// CutOf returns the batch in which NextCut puts a position, if the pool closes
// with a total of lodgements that is above the position and no less than the floor.
func CutOf(mixing federation.Mixing, total, position int) (first, size int) {
	first = min(position, total-mixing.Floor) / mixing.Batch * mixing.Batch
	return first, NextCut(mixing, total-first, true)
}

// NewBatch returns the batch of some lodgements, and their deposits in the order of its members.
func NewBatch(first int, lodgements []Lodgement) (b Batch, deposits []Parcel) {
	b.First = first
	byCredential := func(g, h Lodgement) int { return compareCredentials(g.Credential, h.Credential) }
	for _, g := range slices.SortedFunc(slices.Values(lodgements), byCredential) {
		b.Members, deposits = append(b.Members, g.Member()), append(deposits, g.Deposit)
	}
	return b, deposits
}

func compareCredentials(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Equal reports whether both batches have the same members at the same positions.
func (b Batch) Equal(other Batch) bool {
	return b.First == other.First && slices.Equal(b.Members, other.Members)
}

// Credentials returns those of the members.
func (b Batch) Credentials() []sig.PublicKey {
	credentials := make([]sig.PublicKey, len(b.Members))
	for i, m := range b.Members {
		credentials[i] = m.Credential
	}
	return credentials
}

func (b Batch) inputs() []input {
	inputs := make([]input, len(b.Members))
	for i, m := range b.Members {
		inputs[i] = m.input()
	}
	return inputs
}

// BatchID covers the lane and all of the batch.
func (l *Lane) BatchID(b Batch) sig.Digest { return sig.Hash(l.id, "lodging batch", b.Append(nil)) }

// CheckBatch verifies that a batch is a crowd: at least a floor of distinct credentials,
// each of which has signed. Whether they are entitled is for the caller to check.
func (l *Lane) CheckBatch(b Batch) error {
	mixing := l.manifest.Mixing
	if n, most := len(b.Members), mixing.Batch+mixing.Floor-1; n < mixing.Floor || n > most {
		return invalid("a batch of %d lodgements is not between %d and %d", n, mixing.Floor, most)
	}
	for i := 1; i < len(b.Members); i++ {
		if compareCredentials(b.Members[i-1].Credential, b.Members[i].Credential) >= 0 {
			return invalid("member %d is repeated or out of order", i)
		}
	}
	if bad := l.unsigned(b.Members); bad != nil {
		return invalid("the signature of member %d is false", bad[0])
	}
	return nil
}

// Append appends the batch.
func (b Batch) Append(to []byte) []byte {
	return wire.AppendList(wire.AppendU32(to, b.First), b.Members, func(to []byte, m Member) []byte { return m.Append(to) })
}

// ReadBatch reads what Append wrote.
func ReadBatch(r *wire.Reader) Batch { return Batch{r.U32(), wire.ReadList(r, MaxBatch, ReadMember)} }
