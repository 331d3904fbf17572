package record

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const (
	// NoticeTime is how long after closing a referendum an office takes the notices of those who were kept out.
	NoticeTime = 24 * time.Hour

	purposeKeptOut sig.Purpose = "kept out"
)

// A KeptOut is a voter's signed notice that it began to vote in some lanes by last call, and got
// through only after the close. It holds no ballot, and nobody can check that it is true.
type KeptOut struct {
	Credential sig.PublicKey
	Lanes      federation.Lanes
	Signature  sig.Signature
}

// SignKeptOut returns the notice of a credential at an office.
func SignKeptOut(m *federation.Manifest, office int, credential *sig.PrivateKey, lanes federation.Lanes) KeptOut {
	k := KeptOut{Credential: credential.Public(), Lanes: lanes}
	k.Signature = credential.Sign(k.digest(m, office))
	return k
}

func (k KeptOut) digest(m *federation.Manifest, office int) sig.Digest {
	return sig.Hash(m.Hash, purposeKeptOut, wire.AppendU32(wire.AppendU32(nil, office), int(k.Lanes)), k.Credential[:])
}

// AppendKeptOut appends a notice's encoding.
func AppendKeptOut(b []byte, k KeptOut) []byte {
	return append(wire.AppendU32(append(b, k.Credential[:]...), int(k.Lanes)), k.Signature[:]...)
}

// ReadKeptOut reads what AppendKeptOut wrote. It checks no signature.
func ReadKeptOut(r *wire.Reader) (k KeptOut) {
	r.Fill(k.Credential[:])
	k.Lanes = federation.Lanes(r.U32())
	r.Fill(k.Signature[:])
	return k
}

// SignedKeptOut returns those of some notices that their credentials have signed for an office.
func SignedKeptOut(m *federation.Manifest, office int, notices []KeptOut) []KeptOut {
	var batch sig.Batch
	for _, k := range notices {
		batch.Add(k.Credential, k.digest(m, office), k.Signature)
	}
	signed := slices.Clone(notices)
	for _, forged := range slices.Backward(batch.Verify()) {
		signed = slices.Delete(signed, forged, forged+1)
	}
	return signed
}
