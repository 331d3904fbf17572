package protocol

import (
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const purposeCheck sig.Purpose = "check"

// A Check asks a replica for all that its office has signed about one credential's ballots. It follows an
// [Enquiry], in place of a join. It holds nothing that depends on a token, a choice or a check code.
type Check struct {
	Credential sig.PublicKey
	Signature  sig.Signature
}

// NewCheck returns the check of a credential.
func NewCheck(m *federation.Manifest, credential *sig.PrivateKey) Check {
	c := Check{Credential: credential.Public()}
	c.Signature = credential.Sign(c.digest(m))
	return c
}

// The digest has a purpose of its own, so nobody can pass a check off as the request of a voter who waited.
func (c Check) digest(m *federation.Manifest) sig.Digest {
	return sig.Hash(m.Hash, purposeCheck, c.Credential[:])
}

// Signed reports whether the holder of the credential has made the check.
func (c Check) Signed(m *federation.Manifest) bool {
	return c.Credential.Verify(c.digest(m), c.Signature)
}

// Frame encodes c.
func (c Check) Frame() []byte { return append(Frame(KindCheck, c.Credential[:]), c.Signature[:]...) }

// ParseCheck decodes the body of a frame. It does not check the signature.
func ParseCheck(body []byte) (c Check, err error) {
	r := wire.NewReader(body)
	r.Fill(c.Credential[:])
	r.Fill(c.Signature[:])
	return c, r.Done()
}

// CheckedFrame ends the answer to a check. It names the lanes in which the credential has a ballot, saved or held.
func CheckedFrame(cast federation.Lanes) []byte {
	return wire.AppendU32([]byte{byte(KindChecked)}, int(cast))
}

// ParseChecked decodes the body of a frame.
func ParseChecked(body []byte) (federation.Lanes, error) {
	r := wire.NewReader(body)
	cast := federation.Lanes(r.U32())
	return cast, r.Done()
}
