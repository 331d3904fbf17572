package record

import (
	"bytes"
	"encoding/base32"
	"errors"
	"slices"

	"referendum/federation"
	"referendum/sig"
)

const (
	checkCodeSymbols, checksumSymbols = 24, 4

	purposeCodeChecksum sig.Purpose = "check code checksum"
)

// ErrMistypedCheckCode means that no device can have shown a text as a check code.
var ErrMistypedCheckCode = errors.New("the check code is mistyped")

func crockford() *base32.Encoding { return base32.NewEncoding(federation.CodeAlphabet) }

// Text returns the code as a voter sees it: seven groups of four symbols, of which the last
// catches typing mistakes. A CheckCode has no String method, so it is only written out on purpose.
func (c CheckCode) Text() string {
	return string(bytes.Join(slices.Collect(slices.Chunk(c.symbols(), 4)), []byte("-")))
}

func (c CheckCode) symbols() []byte {
	checksum := sig.Hash(sig.Digest{}, purposeCodeChecksum, c[:])
	return crockford().AppendEncode(nil, append(c[:], checksum[:]...))[:checkCodeSymbols+checksumSymbols]
}

// ParseCheckCode reads a check code as a person typed it. It forgives what [federation.ParseCredential] does.
func ParseCheckCode(typed string) (c CheckCode, _ error) {
	symbols := []byte(federation.ReadSymbols(typed))
	if len(symbols) != checkCodeSymbols+checksumSymbols {
		return c, ErrMistypedCheckCode
	}
	if _, err := crockford().Decode(c[:], symbols[:checkCodeSymbols]); err != nil || !bytes.Equal(c.symbols(), symbols) {
		return CheckCode{}, ErrMistypedCheckCode
	}
	return c, nil
}

// CheckCode returns the code with which a second device finds the receipt's ballot, if the receipt has it.
func (r *Receipt) CheckCode() (CheckCode, bool) {
	if secret := r.secret(); secret != nil && secret.Origin != nil {
		return secret.Origin.Code, true
	}
	return CheckCode{}, false
}

// secret returns that of a run's receipt or of a lodged one, or nil.
func (r *Receipt) secret() *Secret {
	if r.Lodged != nil && r.Lodged.Secret != nil {
		return &r.Lodged.Secret.Secret
	}
	return r.Secret
}
