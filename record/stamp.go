package record

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A signature does not show when it was made, so a replaced official could go on signing for an office that lies.
// A stamp dates a document. It is the word of a keeper office that the signed document existed while that keeper knew
// of no more than a stated number of replacements among the signers. The office that takes the document asks for it.
//
// For example, the second replacement takes the seat of an official. An order with that official's signature counts
// if its stamp says 0 or 1. Once the keepers have heard of that replacement, they sign no stamp that says less than 2.

const (
	// PurposeStamp labels a keeper's signature of a [StampBatch].
	PurposeStamp sig.Purpose = "stamp"
	// MaxStamped is how many documents one batch can have.
	MaxStamped = 256

	stampKey     = "stamp "
	maxStampLine = 2048 // room for a majority's signatures and a path, in base64
)

// ErrUndated means that a document lacks a true stamp from a keeper of the office that took it.
var ErrUndated = errors.New("no keeper has stamped it")

// A StampBatch is what a keeper signs for some documents that one office is about to take from one board of officials.
type StampBatch struct {
	Taker, Signers int
	Replacements   int // the keeper knows of no more than these among the signers
	Size           int
	Root           merkle.Hash // of the documents' [Document.StampLeaf]
}

// Encode returns the body that is signed.
func (b StampBatch) Encode() []byte {
	body := wire.AppendU32(wire.AppendU32([]byte{1}, b.Taker), b.Signers)
	return append(wire.AppendU16(wire.AppendU8(body, b.Replacements), b.Size), b.Root[:]...)
}

// ParseStampBatch reads what Encode wrote.
func ParseStampBatch(body []byte) (StampBatch, error) {
	r := wire.NewReader(body)
	r.Version(1)
	b := StampBatch{Taker: r.U32(), Signers: r.U32(), Replacements: r.U8(), Size: r.U16()}
	r.Fill(b.Root[:])
	return b, r.Done()
}

// EncodeStamp returns the stamp of one document in a batch that a majority of a keeper office has signed.
func EncodeStamp(signed federation.Statement, batch *merkle.Tree, index int) []byte {
	return merkle.AppendProof(wire.AppendU16(signed.Append(nil), index), batch.Prove(index))
}

// StampLeaf stands for the document in a batch. It covers the signatures, so it cannot be
// made before they are, and a keeper cannot guess from it what the document says.
func (d *Document) StampLeaf() merkle.Hash {
	bare := d.WithStamp(nil)
	return merkle.LeafHash(bare.Encode())
}

// WithStamp returns a copy of the document that has this stamp in place of any other.
func (d *Document) WithStamp(stamp []byte) Document {
	with := *d
	with.stamp = stamp
	return with
}

// NeedsStamp reports whether an office may take the document only with a stamp. A desk holds no seat
// that could be replaced, and the only office of a federation has no keeper to ask.
func (d *Document) NeedsStamp(m *federation.Manifest, taker int) bool {
	return m.Version >= federation.LineageVersion && d.desk == nil && len(m.Offices[taker].Keepers) > 0
}

// Stamped checks the document's stamp, and returns the number of replacements that it states.
func (d *Document) Stamped(m *federation.Manifest, taker int, memo *sig.Memo) (replacements int, _ error) {
	if d.stamp == nil {
		return 0, ErrUndated
	}
	r := wire.NewReader(d.stamp)
	signed, index, path := federation.ReadStatement(r), r.U16(), merkle.ReadProof(r)
	batch, err := ParseStampBatch(signed.Body)
	if err != nil || r.Done() != nil || batch.Taker != taker || batch.Signers != d.Signers ||
		!slices.Contains(m.Offices[taker].Keepers, signed.Office) || merkle.Check(path, batch.Size, batch.Root, index, d.StampLeaf()) != nil {
		return 0, fmt.Errorf("%w: its stamp is damaged, or is for another document or office", ErrUndated)
	}
	if err := m.CheckMajority(PurposeStamp, signed, memo); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUndated, err)
	}
	return batch.Replacements, nil
}

// CheckSignedInTime makes sure that a document was stamped before a board, which follows its own, replaced any of its signers.
func (d *Document) CheckSignedInTime(m *federation.Manifest, taker int, logged *federation.Board) error {
	stated, err := d.Stamped(m, taker, nil)
	if err != nil {
		return err
	}
	tookASignersSeat := func(s federation.Succession) bool {
		return slices.ContainsFunc(d.Signatures, func(o OfficialSignature) bool { return o.Official == s.Seat })
	}
	before := logged.Successions[:min(stated, len(logged.Successions))]
	if since := min(len(d.Board(m).Successions), len(before)); slices.ContainsFunc(before[since:], tookASignersSeat) {
		return errors.New("its stamp is from after that replacement")
	}
	return nil
}

func (d *Document) appendStamp(text []byte) []byte {
	if d.stamp == nil {
		return text
	}
	return fmt.Appendf(text, "%s%s\n", stampKey, base64.StdEncoding.EncodeToString(d.stamp))
}

// takeStamp reads any stamp at the end of a document, without checking it, and returns what stands before it.
func (d *Document) takeStamp(m *federation.Manifest, text []byte) (before []byte, err error) {
	d.stamp = nil
	before, line, found := bytes.Cut(text, []byte(stampKey))
	if !found || d.desk != nil || m.Version < federation.LineageVersion {
		return text, nil
	}
	if d.stamp, err = base64.StdEncoding.AppendDecode(nil, line); err != nil || len(d.stamp) == 0 || len(line) > maxStampLine {
		return nil, malformed("%s: its stamp is empty, too long or not in base64", d.purpose)
	}
	return before, nil
}
