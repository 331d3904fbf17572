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
	// MaxReasonBytes bounds the reason that a document gives.
	MaxReasonBytes = 1000
	// MaxDocumentSize bounds a document with all its signatures.
	MaxDocumentSize = 4096
)

// ErrNotOfficial means that a key is not one of those that may sign a document.
var ErrNotOfficial = errors.New("the key is not that of an official")

// A Document is the part that a [Declaration] and an [Order] share: a text for
// officials to read, sign and hand on until enough have signed.
type Document struct {
	Signers    int                 // the office whose officials sign
	Signatures []OfficialSignature // by ascending official

	desk    *sig.PublicKey // if set, it signs alone, in place of the officials
	purpose sig.Purpose
	body    []byte
}

// An OfficialSignature is one official's signature of a document.
type OfficialSignature = federation.OfficialSignature

// Hash identifies the document, whoever signed it.
func (d *Document) Hash() merkle.Hash { return sha256.Sum256(d.body) }

// Sign adds an official's signature, unless it is there already.
func (d *Document) Sign(m *federation.Manifest, key *sig.PrivateKey) error {
	official := slices.Index(d.keys(m), key.Public())
	if official < 0 {
		return fmt.Errorf("%w of %s", ErrNotOfficial, m.Offices[d.Signers].ID)
	}
	at, signed := slices.BinarySearchFunc(d.Signatures, official, func(s OfficialSignature, i int) int { return s.Official - i })
	if !signed {
		d.Signatures = slices.Insert(d.Signatures, at, OfficialSignature{Official: official, Signature: key.Sign(d.digest(m))})
	}
	return nil
}

// Complete reports whether enough officials have signed.
func (d *Document) Complete() bool { return len(d.Signatures) >= d.quorum() }

func (d *Document) keys(m *federation.Manifest) []sig.PublicKey {
	if d.desk != nil {
		return []sig.PublicKey{*d.desk}
	}
	return m.Offices[d.Signers].Officials
}

func (d *Document) quorum() int {
	if d.desk != nil {
		return 1
	}
	return federation.OfficialsQuorum
}

// Encode returns the document's text, with a line for each signature.
func (d *Document) Encode() []byte {
	text := slices.Clone(d.body)
	for _, s := range d.Signatures {
		text = fmt.Appendf(text, "signature %d %s\n", s.Official, base64.StdEncoding.EncodeToString(s.Signature[:]))
	}
	return text
}

// ErrOtherDocument means that a text is not the document that was expected.
var ErrOtherDocument = errors.New("it says something else")

// TakeSignatures replaces the document's signatures with those of an encoded
// copy of it, however few they are. It checks each.
func (d *Document) TakeSignatures(m *federation.Manifest, text []byte) error {
	rest, same := bytes.CutPrefix(text, d.body)
	if !same {
		return fmt.Errorf("%w: %w", ErrMalformed, ErrOtherDocument)
	}
	p := &textParser{m: m, what: string(d.purpose), rest: string(rest)}
	officials, digest := d.keys(m), d.digest(m)
	d.Signatures = nil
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
			return fmt.Errorf("%w of official %d of %s", ErrSignature, official, m.Offices[d.Signers].ID)
		}
		d.Signatures, next = append(d.Signatures, OfficialSignature{Official: int(official), Signature: signature}), official+1
	}
	if !bytes.Equal(d.Encode(), text) {
		p.fail("its signatures are not in canonical form")
	}
	return p.err
}

// open is TakeSignatures for a document that must be complete.
func (d *Document) open(m *federation.Manifest, text []byte) error {
	if err := d.TakeSignatures(m, text); err != nil {
		return err
	}
	if !d.Complete() {
		return fmt.Errorf("%w: it takes %d officials, and %d signed", ErrSignature, d.quorum(), len(d.Signatures))
	}
	return nil
}

func (d *Document) digest(m *federation.Manifest) sig.Digest {
	return sig.Hash(m.Hash, d.purpose, d.body)
}

func newDocumentParser(m *federation.Manifest, what string, text []byte) *textParser {
	return newBoundedParser(m, what, text, MaxDocumentSize)
}

// newBoundedParser refuses a text that is too large before anything is read.
func newBoundedParser(m *federation.Manifest, what string, text []byte, limit int) *textParser {
	p := &textParser{m: m, what: what}
	if len(text) > limit {
		p.fail("%d bytes are over the limit of %d", len(text), limit)
	} else {
		p.rest = string(text)
	}
	return p
}

func appendReason(body []byte, reason string) ([]byte, error) {
	if err := federation.CheckText("reason", reason, MaxReasonBytes); err != nil {
		return nil, malformed("%v", err)
	}
	return fmt.Appendf(body, "reason %s\n", reason), nil
}
