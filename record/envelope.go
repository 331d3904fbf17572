package record

import (
	"referendum/elgamal"
	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
)

// envelopeContext makes an envelope count only at its own office and in its own referendum.
func envelopeContext(m *federation.Manifest, office, referendum int) sig.Digest {
	return sig.Hash(elgamal.Scope(m.Hash, office, referendum), "ballot envelope")
}

// Envelope seals an encrypted ballot for its office, so that the relay does not see
// its token. The sealer is for the office's gateway key, which comes from the manifest,
// so that an office cannot hand each voter a key of their own.
func (b *Ballot) Envelope(m *federation.Manifest, office int, sealer sig.Sealer) shuffle.Envelope {
	return sealer.Seal(envelopeContext(m, office, b.Referendum), []byte(b.Encrypted))
}

// OpenEnvelope returns the ballot in an envelope. It reports false if the cipher does
// not open it to a ballot's length, and checks nothing else.
func OpenEnvelope(m *federation.Manifest, office, referendum int, envelope shuffle.Envelope, cipher sig.Cipher) (elgamal.Ballot, bool) {
	plain, ok := cipher.Open(envelopeContext(m, office, referendum), envelope)
	return plain, ok && len(plain) == elgamal.BallotSize(Choices(m, referendum))
}
