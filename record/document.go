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
	// MaxDocumentSize bounds a document with all its signatures, their board and its stamp.
	MaxDocumentSize = 4096 + maxBoardLine + maxStampLine

	boardKey     = "board "
	maxBoardLine = 8192 // room for federation.MaxBoardBytes in base64
)

// ErrNotOfficial means that a key is not one of those that may sign a document.
var ErrNotOfficial = errors.New("the key is not that of an official")

// A Document is the part that a [Declaration] and an [Order] share: a text for
// officials to read, sign and hand on until enough have signed.
type Document struct {
	Signers    int                 // the office whose officials sign
	Signatures []OfficialSignature // by ascending official

	board   *federation.Board // that of the signers, unless it is the manifest's
	desk    *sig.PublicKey    // if set, it signs alone, in place of the officials
	stamp   []byte            // which the office that took it has added, or nil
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
	d.Signatures = federation.AddSignature(d.Signatures, OfficialSignature{Official: official, Signature: key.Sign(d.digest(m))})
	return nil
}

// Board returns the officials by whose keys the document is signed.
func (d *Document) Board(m *federation.Manifest) *federation.Board {
	if d.board != nil {
		return d.board
	}
	return m.FirstBoard(d.Signers)
}

// UseBoard lets the officials of the latest of some boards sign. It passes over those of other offices.
func (d *Document) UseBoard(m *federation.Manifest, boards ...*federation.Board) error {
	if d.desk != nil {
		return nil
	}
	latest, err := d.Board(m).Latest(d.Signatures, boards...)
	if err == nil && len(latest.Successions) > 0 {
		d.board = latest
	}
	return err
}

// CheckSeated makes sure that all who signed hold their seats in a board of the signers' office. To open
// a document shows only that they once did. A desk holds no seat, and its key is good until it is revoked.
func (d *Document) CheckSeated(m *federation.Manifest, present *federation.Board) error {
	if d.desk != nil {
		return nil
	}
	return present.CheckSeated(d.Board(m), d.Signatures)
}

// Complete reports whether enough officials have signed.
func (d *Document) Complete() bool { return len(d.Signatures) >= d.quorum() }

func (d *Document) keys(m *federation.Manifest) []sig.PublicKey {
	if d.desk != nil {
		return []sig.PublicKey{*d.desk}
	}
	return d.Board(m).Keys
}

func (d *Document) quorum() int {
	if d.desk != nil {
		return 1
	}
	return federation.OfficialsQuorum
}

// Encode returns the document's text, with a line for each signature, and one each for any board and stamp.
func (d *Document) Encode() []byte {
	text := slices.Clone(d.body)
	for _, s := range d.Signatures {
		text = fmt.Appendf(text, "signature %d %s\n", s.Official, base64.StdEncoding.EncodeToString(s.Signature[:]))
	}
	if d.board != nil {
		text = fmt.Appendf(text, "%s%s\n", boardKey, base64.StdEncoding.EncodeToString(d.board.Encode()))
	}
	return d.appendStamp(text)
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
	rest, err := d.takeStamp(m, rest)
	if err == nil {
		rest, err = d.takeBoard(m, rest)
	}
	if err != nil {
		return err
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

// takeBoard reads any board at the end of a document's signatures, and returns those.
func (d *Document) takeBoard(m *federation.Manifest, text []byte) (signatures []byte, err error) {
	d.board = nil
	signatures, line, found := bytes.Cut(text, []byte(boardKey))
	if !found || d.desk != nil {
		return text, nil
	}
	encoded, err := base64.StdEncoding.AppendDecode(nil, line)
	if err == nil {
		d.board, err = m.OpenBoardOf(d.Signers, encoded)
	}
	if err != nil {
		return nil, malformed("%s: %v", d.purpose, err)
	}
	return signatures, nil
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
