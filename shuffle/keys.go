package shuffle

import (
	"encoding/hex"
	"io"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A RelaySignature is the word of one of an office's relays, about that office.
type RelaySignature struct {
	Relay     int // position among the office's relays
	Signature sig.Signature
}

// SignAsRelay signs a body for an office that lists the signer as a relay.
func SignAsRelay(signer *federation.Signer, office int, purpose sig.Purpose, body []byte) RelaySignature {
	m, key := signer.Manifest(), signer.Key()
	return RelaySignature{slices.Index(m.Offices[office].Relays, signer.ID()), key.Sign(m.StatementDigest(purpose, office, body))}
}

// Check returns an error unless that relay of the office signed body. The memo may be nil.
func (s RelaySignature) Check(m *federation.Manifest, office int, purpose sig.Purpose, body []byte, memo *sig.Memo) error {
	relays := m.Offices[office].Relays
	if s.Relay < 0 || s.Relay >= len(relays) ||
		!m.SignedBy(relays[s.Relay], m.StatementDigest(purpose, office, body), s.Signature, memo) {
		return invalid("no relay of the office signed the %s", purpose)
	}
	return nil
}

// Append appends the relay's position and its signature.
func (s RelaySignature) Append(b []byte) []byte {
	return append(wire.AppendU8(b, s.Relay), s.Signature[:]...)
}

// ReadRelaySignature reads what Append wrote.
func ReadRelaySignature(r *wire.Reader) (s RelaySignature) {
	s.Relay = r.U8()
	r.Fill(s.Signature[:])
	return s
}

const purposeRunKey sig.Purpose = "run key"

// A RunKey is what a relay makes for one run. Deposits are sealed to it. With its
// secret the relay gives the envelopes or the pad secrets, and never both.
type RunKey struct {
	Mix sig.ExchangeKey
	By  RelaySignature
}

// A RunSecret is the relay's side of a [RunKey]. It belongs in memory only.
type RunSecret struct {
	mix sig.Exchange
	// These are set once the relay has replied.
	run     RunID
	members Positions
	// These take the key's place once it has given the pads.
	office              int
	envelopes, openings []byte
}

// NewRunKey makes the key of one run of an office, as its relay.
func NewRunKey(signer *federation.Signer, office int, rand io.Reader) (RunKey, *RunSecret) {
	secret := &RunSecret{mix: sig.NewExchange(sig.Random(rand))}
	return RunKey{secret.mix.Public, SignAsRelay(signer, office, purposeRunKey, secret.mix.Public[:])}, secret
}

// Check returns an error unless a relay of the office made the key. The memo may be nil.
func (k *RunKey) Check(m *federation.Manifest, office int, memo *sig.Memo) error {
	return k.By.Check(m, office, purposeRunKey, k.Mix[:], memo)
}

// Append appends the key and the relay's signature.
func (k *RunKey) Append(b []byte) []byte { return k.By.Append(append(b, k.Mix[:]...)) }

// ReadRunKey reads what Append wrote. It checks no signature.
func ReadRunKey(r *wire.Reader) RunKey { return RunKey{ReadKey(r), ReadRelaySignature(r)} }

// ReadKey reads an X25519 key, and refuses a weak one.
func ReadKey(r *wire.Reader) (key sig.ExchangeKey) {
	r.Fill(key[:])
	if weak(key) {
		r.Fail("a key has small order or a second spelling")
	}
	return key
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
