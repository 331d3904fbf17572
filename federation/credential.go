package federation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"referendum/merkle"
	"referendum/sig"
)

// A credential's code is its office's id, then a secret and a checksum in
// Crockford's base 32, which has no I, L, O or U.
const (
	codeAlphabet    = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	secretSymbols   = 20  // 100 bits
	checksumSymbols = 4   // one typing error in a million passes
	maxReadings     = 256 // of an office's id; enough for its last six doubtful characters
	maxTypedBytes   = 400
	classMark       = "X"    // and one symbol follow the id, for any class but the roll's first
	testMark        = "TEST" // follows the id in a test code
	testClass       = MaxClasses
)

var (
	// ErrMistyped means that a code is not one that any office handed out.
	ErrMistyped = errors.New("the code is mistyped")
	// ErrForeignCredential means that a code's office is not in the manifest.
	ErrForeignCredential = errors.New("the code is from an office that takes no part in this vote")
	// ErrNoTest means that a code is a test code, and the manifest has none for its office.
	ErrNoTest = errors.New("this is a test code, and this vote has no test at its office")

	errNoChecksum = fmt.Errorf("%w: compare each character with your letter", ErrMistyped)
)

// A Credential is the secret that proves a voter to be on a roll. It has no
// String method, so that its code is only ever written out on purpose.
type Credential struct {
	office string // folded id
	secret [secretSymbols]byte
	// class is a position among the classes of the roll that it was drawn for. The code
	// holds it, so a voter's device knows its questions without taking a server's word.
	class int
}

// NewCredential draws a credential for the office with the given id.
func NewCredential(officeID string, random io.Reader) (Credential, error) {
	var drawn [secretSymbols]byte
	if _, err := io.ReadFull(random, drawn[:]); err != nil {
		return Credential{}, fmt.Errorf("drawing a credential: %w", err)
	}
	c := Credential{office: FoldID(officeID)}
	spell(c.secret[:], drawn[:])
	return c, nil
}

// NewClassCredential is [NewCredential] for a voter whose class has a position in [Label].Classes.
func NewClassCredential(officeID string, class int, random io.Reader) (Credential, error) {
	if class < 0 || class >= MaxClasses {
		return Credential{}, fmt.Errorf("drawing a credential: %q can have no class number %d", officeID, class)
	}
	return drawMarked(officeID, class, random)
}

// NewTestCredential is [NewCredential] for a test code, as in M0001-TEST-7Q2M-X0AD-93KE-WZ4T-B8HC-5RNF.
func NewTestCredential(officeID string, random io.Reader) (Credential, error) {
	return drawMarked(officeID, testClass, random)
}

// IsTest reports whether the code says that it is a test code. It is the key's place on the roll that gives it its rights.
func (c Credential) IsTest() bool { return c.class == testClass }

func drawMarked(officeID string, class int, random io.Reader) (Credential, error) {
	if err := CheckID(officeID); err != nil {
		return Credential{}, fmt.Errorf("drawing a credential: %w", err)
	}
	for {
		c, err := NewCredential(officeID, random)
		if err != nil || class == 0 {
			return c, err
		}
		// By a rare chance the checksum also fits another reading of the code, which would come first.
		c.class = class
		if read, err := ParseCredential(c.Code()); err == nil && read == c {
			return c, nil
		}
	}
}

// ParseCredential reads a code as a person typed it. It ignores case, spaces,
// punctuation and the width of letters, and takes O for 0, and I and L for 1.
func ParseCredential(code string) (Credential, error) {
	if len(code) > maxTypedBytes {
		return Credential{}, fmt.Errorf("%w: it is too long", ErrMistyped)
	}
	typed := FoldID(strings.Map(plainSymbol, code))
	split := len(typed) - secretSymbols - checksumSymbols
	if split < 1 {
		return Credential{}, fmt.Errorf("%w: it is too short; type all of it, from the first character", ErrMistyped)
	}
	symbols := strings.Map(readLookalike, typed[split:])
	if strings.Trim(symbols, codeAlphabet) != "" {
		return Credential{}, errNoChecksum
	}
	c, found := matchChecksum(typed[:split], 0, symbols)
	if office, class := cutClass(typed[:split]); !found && class > 0 {
		c, found = matchChecksum(office, class, symbols)
	}
	if !found {
		return Credential{}, errNoChecksum
	}
	return c, nil
}

// cutClass reads what stands before a code's secret as an id and a class. An id may
// itself end like a class, so only the checksum tells which was meant.
func cutClass(start string) (office string, class int) {
	if office, marked := strings.CutSuffix(start, testMark); marked {
		return office, testClass
	}
	office, marked := strings.CutSuffix(start[:len(start)-1], classMark)
	if !marked {
		return start, 0
	}
	return office, strings.IndexRune(codeAlphabet[:MaxClasses], readLookalike(rune(start[len(start)-1])))
}

func matchChecksum(typedOffice string, class int, symbols string) (Credential, bool) {
	if CheckID(typedOffice) != nil {
		return Credential{}, false
	}
	for _, office := range readings(typedOffice) {
		c := Credential{office: office, secret: [secretSymbols]byte([]byte(symbols)), class: class}
		if checksum := c.checksum(); symbols[secretSymbols:] == string(checksum[:]) {
			return c, true
		}
	}
	return Credential{}, false
}

// readings lists the ids that a typed one may stand for, itself first. An id can
// hold both O and 0, so only the checksum tells which was meant.
func readings(typed string) []string {
	all := []string{typed}
	for i := len(typed) - 1; i >= 0 && len(all) < maxReadings; i-- {
		for _, id := range all {
			for _, other := range "O0IL1" {
				if c := rune(typed[i]); other != c && readLookalike(other) == readLookalike(c) {
					all = append(all, id[:i]+string(other)+id[i+1:])
				}
			}
		}
	}
	return all
}

// Code returns the credential as it is printed for the voter, as in
// M0001-7Q2M-X0AD-93KE-WZ4T-B8HC-5RNF.
func (c Credential) Code() string {
	checksum := c.checksum()
	start := c.office
	if c.IsTest() {
		start += "-" + testMark
	} else if c.class > 0 {
		start += "-" + classMark + codeAlphabet[c.class:][:1]
	}
	return start + "-" + strings.Join(groupsOfFour(string(c.secret[:])+string(checksum[:])), "-")
}

// Issuer returns the folded id of the office or place with which the code starts.
func (c Credential) Issuer() string { return c.office }

// Key derives the key whose public half is on the roll. The office is part of
// the derivation, so one guess at a secret is a guess at one roll only.
func (c Credential) Key() sig.PrivateKey {
	return sig.NewKey(c.digest("referendum credential key 1\n"))
}

// PublicKeys derives the public keys of many credentials, on all cores.
func PublicKeys(credentials []Credential) []sig.PublicKey {
	keys := make([]sig.PublicKey, len(credentials))
	merkle.Spread(len(keys), func(from, to int) {
		for i := from; i < to; i++ {
			key := credentials[i].Key()
			keys[i] = key.Public()
		}
	})
	return keys
}

// OfficeOf returns the municipal office that takes a credential's votes: the one
// that handed it out, or the one that counts its place.
func (m *Manifest) OfficeOf(c Credential) (int, error) {
	office, found := m.offices[c.office]
	if !found || !m.Offices[office].Municipal() {
		return 0, fmt.Errorf("%w (%s)", ErrForeignCredential, c.office)
	}
	if c.IsTest() && m.Offices[office].TestCodes == 0 {
		return 0, ErrNoTest
	}
	if _, found := m.Offices[office].cohortOf(c); !found && !c.IsTest() {
		return 0, fmt.Errorf("%w (%s has no such class)", ErrForeignCredential, c.office)
	}
	return office, nil
}

func (c Credential) checksum() (symbols [checksumSymbols]byte) {
	label := "referendum credential checksum 1\n"
	if c.class > 0 {
		label += "class " + strconv.Itoa(c.class) + "\n"
	}
	digest := c.digest(label)
	spell(symbols[:], digest[:])
	return symbols
}

func (c Credential) digest(label string) [32]byte {
	text := append(make([]byte, 0, 128), label...)
	text = append(append(text, c.office...), '\n')
	return sha256.Sum256(append(text, c.secret[:]...))
}

// spell fills symbols from the low five bits of each byte.
func spell(symbols, from []byte) {
	for i := range symbols {
		symbols[i] = codeAlphabet[from[i]%32]
	}
}

// plainSymbol drops spaces, punctuation such as the full stop that a phone makes of two
// spaces, and the soft hyphens and zero-width spaces that come with a code pasted from a
// word processor. It narrows the full-width letters and digits of East Asian keyboards,
// which are ASCII at a fixed distance.
func plainSymbol(c rune) rune {
	switch {
	case unicode.IsSpace(c) || unicode.In(c, unicode.Punct, unicode.Dash, unicode.Cf) || c == 'ー': // a Japanese keyboard's dash key
		return -1
	case '！' <= c && c <= '～':
		return c - '！' + '!'
	}
	return c
}

func readLookalike(c rune) rune {
	switch c {
	case 'O':
		return '0'
	case 'I', 'L':
		return '1'
	}
	return c
}
