package cosign

import (
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

const (
	version         = 1
	maxPurposeBytes = 64
	maxBodyBytes    = record.MaxSealSize // the largest thing that a majority signs
)

// A message carries its sender's signature. One that asks for the receiver's
// also carries the body, so that the receiver can hold it against its state.
type message struct {
	digest    sig.Digest
	signature sig.Signature
	asks      bool
	purpose   sig.Purpose
	body      []byte
}

func (m *message) encode() []byte {
	b := make([]byte, 0, 128+len(m.purpose)+len(m.body))
	b = append(append(append(b, version), m.digest[:]...), m.signature[:]...)
	if b = wire.AppendBool(b, m.asks); m.asks {
		b = wire.AppendBytes(wire.AppendBytes(b, []byte(m.purpose)), m.body)
	}
	return b
}

func parseMessage(b []byte) (m message, err error) {
	r := wire.NewReader(b)
	r.Version(version)
	r.Fill(m.digest[:])
	r.Fill(m.signature[:])
	if m.asks = r.Bool(); m.asks {
		m.purpose, m.body = sig.Purpose(r.Bytes(maxPurposeBytes)), r.Bytes(maxBodyBytes)
	}
	return m, r.Done()
}
