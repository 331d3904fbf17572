package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

const (
	declarationLabel               = "referendum failure v1"
	purposeDeclaration sig.Purpose = "failure"

	// MaxReasonBytes bounds the reason that a declaration gives.
	MaxReasonBytes = 1000
	// MaxDeclarationSize bounds a declaration with all its signatures.
	MaxDeclarationSize = 4096
)

// ErrNotOfficial means that a key is not one of the parent office's officials.
var ErrNotOfficial = errors.New("the key is not that of an official of the parent office")

// A Declaration is the word of a parent's officials that one of its children
// has failed, so that a referendum's total goes on without that child. It is
// text, for officials to read and hand on until enough have signed.
type Declaration struct {
	Referendum int
	Office     int // the office that failed
	Reason     string
	Signatures []OfficialSignature // by ascending official

	body []byte
}

// An OfficialSignature is the signature of one of the parent's officials.
type OfficialSignature struct {
	Official  int // position in the manifest's list
	Signature sig.Signature
}

// NewDeclaration returns a declaration that nobody has signed yet.
func NewDeclaration(m *federation.Manifest, referendum, office int, reason string) (*Declaration, error) {
	if err := checkHolds(m, office, referendum); err != nil {
		return nil, err
	}
	if office == m.Referenda[referendum].District {
		return nil, malformed("%s publishes the total of %s, so no office above it can record it as failed",
			m.Offices[office].ID, m.Referenda[referendum].ID)
	}
	if err := federation.CheckText("reason", reason, MaxReasonBytes); err != nil {
		return nil, malformed("%v", err)
	}
	body := fmt.Appendf(heading(m, declarationLabel, referendum, office), "reason %s\n", reason)
	return &Declaration{Referendum: referendum, Office: office, Reason: reason, body: body}, nil
}

// Hash identifies the declaration, whoever signed it.
func (d *Declaration) Hash() merkle.Hash { return sha256.Sum256(d.body) }

// Sign adds an official's signature, unless it is there already.
func (d *Declaration) Sign(m *federation.Manifest, key *sig.PrivateKey) error {
	official := slices.Index(d.officials(m), key.Public())
	if official < 0 {
		return ErrNotOfficial
	}
	at, signed := slices.BinarySearchFunc(d.Signatures, official, func(s OfficialSignature, i int) int { return s.Official - i })
	if !signed {
		d.Signatures = slices.Insert(d.Signatures, at, OfficialSignature{official, key.Sign(d.digest(m))})
	}
	return nil
}

// Complete reports whether enough officials have signed.
func (d *Declaration) Complete() bool { return len(d.Signatures) >= federation.OfficialsQuorum }

// Encode returns the declaration's text, with a line for each signature.
func (d *Declaration) Encode() []byte {
	text := slices.Clone(d.body)
	for _, s := range d.Signatures {
		text = fmt.Appendf(text, "signature %d %s\n", s.Official, base64.StdEncoding.EncodeToString(s.Signature[:]))
	}
	return text
}

// ParseDeclaration reads a declaration and checks the signatures that it has,
// however few they are.
func ParseDeclaration(m *federation.Manifest, text []byte) (*Declaration, error) {
	if len(text) > MaxDeclarationSize {
		return nil, malformed("a declaration of %d bytes, over the limit of %d", len(text), MaxDeclarationSize)
	}
	p := &textParser{m: m, what: "declaration", rest: string(text)}
	referendum, office := p.heading(declarationLabel)
	reason := p.key("reason").until("\n")
	if p.err != nil {
		return nil, p.err
	}
	d, err := NewDeclaration(m, referendum, office, reason)
	if err != nil {
		return nil, err
	}
	if err := d.readSignatures(p); err != nil {
		return nil, err
	}
	if !bytes.Equal(d.Encode(), text) {
		return nil, malformed("the declaration is not in canonical form")
	}
	return d, nil
}

// OpenDeclaration is ParseDeclaration for one that must be complete.
func OpenDeclaration(m *federation.Manifest, text []byte) (*Declaration, error) {
	d, err := ParseDeclaration(m, text)
	if err != nil {
		return nil, err
	}
	if !d.Complete() {
		return nil, fmt.Errorf("%w: the declaration needs %d officials and has %d",
			ErrSignature, federation.OfficialsQuorum, len(d.Signatures))
	}
	return d, nil
}

func (d *Declaration) readSignatures(p *textParser) error {
	officials, digest := d.officials(p.m), d.digest(p.m)
	// Each official comes after the last, so nobody is counted twice.
	for next := uint64(0); p.more(); {
		official := p.key("signature").number()
		var signature sig.Signature
		if signature.UnmarshalText([]byte(p.word())) != nil || official < next || official >= uint64(len(officials)) {
			p.fail("a signature line is damaged, repeated or out of order")
		}
		if p.err != nil {
			break
		}
		if !officials[official].Verify(digest, signature) {
			return fmt.Errorf("%w of official %d on the declaration", ErrSignature, official)
		}
		d.Signatures, next = append(d.Signatures, OfficialSignature{int(official), signature}), official+1
	}
	return p.err
}

func (d *Declaration) officials(m *federation.Manifest) []sig.PublicKey {
	return m.Offices[m.Offices[d.Office].Parent].Officials
}

func (d *Declaration) digest(m *federation.Manifest) sig.Digest {
	return sig.Hash(m.Hash, purposeDeclaration, d.body)
}
