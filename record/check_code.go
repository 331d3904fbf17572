package record

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/sig"
)

const (
	checkCodeSymbols, checksumSymbols = 24, 4

	purposeCodeChecksum sig.Purpose = "check code checksum"
)

// ErrMistypedCheckCode means that no device can have shown a text as a check code.
var ErrMistypedCheckCode = errors.New("the check code is mistyped")

// Text returns the code as a voter sees it: seven groups of four symbols, of which the last
// catches typing mistakes. A CheckCode has no String method, so it is only written out on purpose.
func (c CheckCode) Text() string {
	var text []byte
	for i, symbol := range c.symbols() {
		if i > 0 && i%4 == 0 {
			text = append(text, '-')
		}
		text = append(text, symbol)
	}
	return string(text)
}

// symbols spells five bits each. Importing encoding/base32 would add its tables to every voter's page.
func (c CheckCode) symbols() []byte {
	checksum := sig.Hash(sig.Digest{}, purposeCodeChecksum, c[:])
	bits, symbols := slices.Concat(c[:], checksum[:]), make([]byte, checkCodeSymbols+checksumSymbols)
	for i := range symbols {
		pair := int(bits[5*i/8])<<8 | int(bits[5*i/8+1])
		symbols[i] = federation.CodeAlphabet[pair>>(11-5*i%8)&31]
	}
	return symbols
}

// ParseCheckCode reads a check code as a person typed it. It forgives what [federation.ParseCredential] does.
func ParseCheckCode(typed string) (c CheckCode, _ error) {
	symbols := []byte(federation.ReadSymbols(typed))
	if len(symbols) != checkCodeSymbols+checksumSymbols {
		return c, ErrMistypedCheckCode
	}
	for bit := range 8 * len(c) {
		value := strings.IndexByte(federation.CodeAlphabet, symbols[bit/5])
		c[bit/8] = c[bit/8]<<1 | byte(value>>(4-bit%5)&1)
	}
	if !bytes.Equal(c.symbols(), symbols) { // which also refuses a character that is no symbol
		return CheckCode{}, ErrMistypedCheckCode
	}
	return c, nil
}

// ParseCheckCodes reads the check codes of one or more visits, which stand one after another.
func ParseCheckCodes(typed string) (codes []CheckCode, _ error) {
	const mostCodes = federation.MaxLanes // each ballot has one
	symbols := []byte(federation.ReadSymbols(typed))
	for one := range slices.Chunk(symbols, checkCodeSymbols+checksumSymbols) {
		code, err := ParseCheckCode(string(one))
		if err != nil || len(codes) == mostCodes {
			return nil, ErrMistypedCheckCode
		}
		codes = append(codes, code)
	}
	if codes == nil {
		return nil, ErrMistypedCheckCode
	}
	return codes, nil
}

// CheckCode returns the code with which a second device finds the receipt's ballot, if the receipt has it.
func (r *Receipt) CheckCode() (CheckCode, bool) {
	if secret := r.secret(); secret != nil && secret.Origin != nil {
		return secret.Origin.Code, true
	}
	return CheckCode{}, false
}

// FollowsFrom reports whether one of a voter's check codes gives the token of the receipt's ballot. A token counts
// once, so that ballot is hers and nobody else's. This needs no secret in the receipt, and says nothing of the choice.
func FollowsFrom(m *federation.Manifest, r *Receipt, voter *sig.PrivateKey, codes []CheckCode) bool {
	token := r.Cast.Token
	if r.Lodged != nil {
		if r.Lodged.ballot == nil {
			return false
		}
		token = r.Lodged.ballot.Token()
	}
	for _, code := range codes {
		for try := range Tries {
			if (SeedOrigin{code, try}).Seed(m, voter, r.Cast.Referendum, r.Lodged != nil).Token() == token {
				return true
			}
		}
	}
	return false
}

// ShowsChoice reports whether the receipt has a secret or a plain ballot, from which [Receipt.Choice] reads the choice.
func (r *Receipt) ShowsChoice() bool {
	return r.secret() != nil || r.Lodged == nil && r.Cast.Encrypted == ""
}

// secret returns that of a run's receipt or of a lodged one, or nil.
func (r *Receipt) secret() *Secret {
	if r.Lodged != nil && r.Lodged.Secret != nil {
		return &r.Lodged.Secret.Secret
	}
	return r.Secret
}
