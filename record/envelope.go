package record

import (
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// envelopeContext makes an envelope count only in its own run and referendum.
func envelopeContext(run shuffle.RunID, referendum int) sig.Digest {
	return sig.Hash(run, "ballot envelope", wire.AppendU32(nil, referendum))
}

// Envelope seals the cast for its office. The sealer is for the office's gateway
// key, which comes from the manifest, so that an office cannot hand each voter a
// key of their own. All envelopes have one size.
func (c *Cast) Envelope(sealer sig.Sealer) shuffle.Envelope {
	plain := wire.AppendU8(append(make([]byte, 0, shuffle.EnvelopeSize), c.Token[:]...), c.Choice)
	plain = append(append(plain, c.Signature[:]...), c.Salt[:]...)
	return shuffle.Envelope(sealer.Seal(envelopeContext(c.Run, c.Referendum), plain))
}

// OpenEnvelope returns the cast in an envelope of that run and referendum. It
// reports false if the cipher does not open it, and checks nothing else.
func OpenEnvelope(run shuffle.RunID, referendum int, envelope *shuffle.Envelope, cipher sig.Cipher) (Cast, bool) {
	plain, ok := cipher.Open(envelopeContext(run, referendum), envelope[:])
	if !ok {
		return Cast{}, false
	}
	r, c := wire.NewReader(plain), Cast{Ballot: Ballot{Run: run, Referendum: referendum}}
	r.Fill(c.Token[:])
	c.Choice = r.U8()
	r.Fill(c.Signature[:])
	r.Fill(c.Salt[:])
	return c, true
}
