package shuffle

import (
	"encoding/hex"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A Join asks for a place in one run.
type Join struct {
	Credential sig.PublicKey
	// Pad and Mail are fresh. They are two keys so that rebuilding a dropout's
	// pad key does not open the shares that were dealt to it.
	Pad, Mail sig.ExchangeKey
	Term      uint64
	Nonce     [8]byte // the office's, so that a join cannot be replayed to it
	Signature sig.Signature
}

// JoinSize is the size in bytes of an encoded Join.
const JoinSize = 3*32 + 8 + 8 + len(sig.Signature{})

// ParseJoin decodes a join and refuses weak keys. It does not check the signature.
func ParseJoin(body []byte) (Join, error) {
	r := wire.NewReader(body)
	j := readJoin(r)
	if err := r.Done(); err != nil {
		return Join{}, fmt.Errorf("reading a join: %w", err)
	}
	return j, nil
}

// Encode encodes j.
func (j *Join) Encode() []byte { return j.append(make([]byte, 0, JoinSize)) }

// Check returns an error unless the credential signed j for that office.
func (j *Join) Check(m *federation.Manifest, office int) error {
	if !j.Credential.Verify(j.digest(m, office), j.Signature) {
		return invalid("the join's signature is false")
	}
	return nil
}

// AddTo queues in a batch the one claim that Check checks.
func (j *Join) AddTo(batch *sig.Batch, m *federation.Manifest, office int) {
	batch.Add(j.Credential, j.digest(m, office), j.Signature)
}

func (j *Join) digest(m *federation.Manifest, office int) sig.Digest {
	var buffer [JoinSize]byte
	return sig.Hash(m.Hash, "join", j.appendUnsigned(wire.AppendU32(buffer[:0], office)))
}

func (j *Join) leaf() merkle.Hash {
	var buffer [JoinSize]byte
	return merkle.LeafHash(j.append(buffer[:0]))
}

func (j *Join) appendUnsigned(b []byte) []byte {
	b = append(append(append(b, j.Credential[:]...), j.Pad[:]...), j.Mail[:]...)
	return append(wire.AppendU64(b, j.Term), j.Nonce[:]...)
}

func (j *Join) append(b []byte) []byte { return append(j.appendUnsigned(b), j.Signature[:]...) }

func readJoin(r *wire.Reader) (j Join) {
	r.Fill(j.Credential[:])
	r.Fill(j.Pad[:])
	r.Fill(j.Mail[:])
	j.Term = r.U64()
	r.Fill(j.Nonce[:])
	r.Fill(j.Signature[:])
	if weak(j.Pad) || weak(j.Mail) || j.Pad == j.Mail {
		r.Fail("a join's key is weak or repeated")
	}
	return j
}

// smallOrder holds the keys below 2²⁵⁵ − 20 with which every secret agrees on zero.
var smallOrder = func() []sig.ExchangeKey {
	keys := []sig.ExchangeKey{{0}, {1}}
	for _, text := range []string{
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		b, _ := hex.DecodeString(text)
		keys = append(keys, sig.ExchangeKey(b))
	}
	return keys
}()

// weak reports whether a key has small order, or is 2²⁵⁵ − 20 or more, which is
// either of small order or a second spelling of another key. It costs no curve
// operation, and any agreement with a key that passes it succeeds.
func weak(key sig.ExchangeKey) bool {
	full := !slices.ContainsFunc(key[1:31], func(b byte) bool { return b != 0xff })
	return key[31] > 0x7f || key[31] == 0x7f && full && key[0] >= 0xec || slices.Contains(smallOrder, key)
}

// checkJoins returns an error unless the joins are all of one term and share no
// credential or key. Otherwise one colluder could fill a whole neighbourhood.
func checkJoins(joins []Join, term uint64) error {
	seen := make(map[[32]byte]struct{}, 3*len(joins))
	for i := range joins {
		j := &joins[i]
		if j.Term != term {
			return invalid("a join of term %d is in a roster of term %d", j.Term, term)
		}
		seen[j.Credential], seen[j.Pad], seen[j.Mail] = struct{}{}, struct{}{}, struct{}{}
	}
	if len(seen) != 3*len(joins) {
		return invalid("two joins share a credential or a key")
	}
	return nil
}
