package keeping

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const purposeTestimony sig.Purpose = "keeper testimony"

// A Testimony is a keeper's signed memory, for a process that cannot reach it. It names that
// process's random number, so the peer that carries it can neither change it nor show an older one.
type Testimony struct {
	Keeper      int    // its number in the panel
	Incarnation uint64 // of the process that has asked
	Memory      Memory
	Signature   sig.Signature
}

func (t Testimony) appendSigned(b []byte) []byte {
	return t.Memory.Append(wire.AppendU64(wire.AppendU8(b, t.Keeper), t.Incarnation))
}

func (t Testimony) body(office int) []byte { return t.appendSigned(wire.AppendU32(nil, office)) }

// SignTestimony signs what a keeper remembers of an office's log.
func SignTestimony(keeper *federation.Signer, office int, t Testimony) Testimony {
	t.Signature = keeper.Sign(purposeTestimony, t.body(office))
	return t
}

// Append appends the encoding.
func (t Testimony) Append(b []byte) []byte { return append(t.appendSigned(b), t.Signature[:]...) }

// ReadTestimony is the inverse of [Testimony.Append]. It does not check the signature.
func ReadTestimony(in *wire.Reader) Testimony {
	t := Testimony{Keeper: in.U8(), Incarnation: in.U64(), Memory: ReadMemory(in)}
	in.Fill(t.Signature[:])
	return t
}

// CheckTestimony returns an error unless the keeper that a testimony names has signed it.
func (c Checker) CheckTestimony(t Testimony) error {
	if keepers := c.Manifest.KeeperReplicas(c.Office); t.Keeper < len(keepers) {
		id := keepers[t.Keeper]
		if c.Manifest.SignedBy(id, c.Manifest.StatementDigest(purposeTestimony, id.Office, t.body(c.Office)), t.Signature, c.Memo) {
			return nil
		}
	}
	return fmt.Errorf("a keeper's testimony %w", federation.ErrNotSigned)
}
