package voter

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/pem"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/sig"
)

const (
	receiptBlock    = "REFERENDUM RECEIPT"
	amendmentsBlock = "REFERENDUM AMENDMENTS"
	lockedBlock     = "REFERENDUM LOCKED RECEIPTS"
	manifestHeader  = "Manifest"

	purposeReceiptsKey sig.Purpose = "receipts key"

	// MaxReceiptsSize bounds a file of receipts.
	MaxReceiptsSize = 16 << 20
)

var (
	// ErrReceipt means that a file is not a set of valid receipts of this vote.
	ErrReceipt = errors.New("not a valid receipt")
	// ErrLocked means that a file of receipts needs [Config.UnlockReceipts].
	ErrLocked = errors.New("the receipts are locked with the voter's code")
	// ErrOtherCode means that a locked file did not open.
	ErrOtherCode = errors.New("the receipts were locked with another code, or the file is damaged")

	errSeveralFiles = fmt.Errorf("%w: the file holds more than its locked receipts; check each download by itself", ErrReceipt)
)

// EncodeReceipts returns a file with the receipts among results, or nothing if
// there are none. It is PEM text, so that it survives being mailed or printed. It shows
// whatever choices the results have, so a file that is stored should come from [ReceiptsToKeep].
func EncodeReceipts(m *federation.Manifest, results []Result) []byte {
	var receipts []*record.Receipt
	for _, result := range results {
		if result.Receipt != nil {
			receipts = append(receipts, result.Receipt)
		}
	}
	return encodeReceipts(m, receipts)
}

// EncodeEvidence returns a file of receipts for others to see. It proves as much against
// the office, and shows no choice unless the vote's ballots are in plain text.
func EncodeEvidence(m *federation.Manifest, receipts []*record.Receipt) []byte {
	var evidence []*record.Receipt
	for _, receipt := range receipts {
		evidence = append(evidence, receipt.Evidence())
	}
	return encodeReceipts(m, evidence)
}

// encodeReceipts puts the amendments that an office's receipts may need before the first of them.
func encodeReceipts(m *federation.Manifest, receipts []*record.Receipt) (file []byte) {
	lastOffice := -1
	for _, receipt := range receipts {
		office := receipt.Statement.Office
		if amendments := amendmentsFor(m, office); amendments != nil && office != lastOffice {
			file = append(file, pem.EncodeToMemory(newBlock(m, amendmentsBlock, amendments))...)
		}
		file, lastOffice = appendReceipt(file, m, receipt), office
	}
	return file
}

func newBlock(m *federation.Manifest, kind string, content []byte) *pem.Block {
	return &pem.Block{Type: kind, Headers: map[string]string{manifestHeader: m.Fingerprint()}, Bytes: content}
}

func appendReceipt(file []byte, m *federation.Manifest, receipt *record.Receipt) []byte {
	block := newBlock(m, receiptBlock, receipt.Encode())
	if m.IsTest(receipt.Cast.Referendum) {
		block.Headers["Note"] = m.Referenda[receipt.Cast.Referendum].Question
	}
	return append(file, pem.EncodeToMemory(block)...)
}

// OpenReceipts decodes what EncodeReceipts made, and checks each receipt and its
// secret. The manifest learns the file's amendments. A locked file of this vote gives [ErrLocked].
func OpenReceipts(m *federation.Manifest, file []byte) ([]*record.Receipt, error) {
	if len(file) > MaxReceiptsSize {
		return nil, fmt.Errorf("%w: the file is too large", ErrReceipt)
	}
	// Decode skips a damaged block, and a voter must not take the rest for all.
	blocks := countBlocks(file)
	if block, _ := pem.Decode(file); block != nil && block.Type == lockedBlock {
		if blocks > 1 {
			return nil, errSeveralFiles
		}
		if err := checkBlock(m, block, lockedBlock); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrReceipt, err)
		}
		return nil, ErrLocked
	}
	var receipts []*record.Receipt
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == amendmentsBlock {
			if err := cmp.Or(checkBlock(m, block, amendmentsBlock), m.Amend(block.Bytes)); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrReceipt, err)
			}
			blocks--
			continue
		}
		receipt, err := openReceipt(m, block)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrReceipt, err)
		}
		receipts = append(receipts, receipt)
	}
	if len(receipts) == 0 || len(receipts) != blocks {
		return nil, fmt.Errorf("%w: the file is damaged, or holds something else", ErrReceipt)
	}
	return receipts, nil
}

// countBlocks also counts a block of which only the first or the last line is whole.
func countBlocks(file []byte) int {
	return max(bytes.Count(file, []byte("-----BEGIN ")), bytes.Count(file, []byte("-----END ")))
}

func openReceipt(m *federation.Manifest, block *pem.Block) (*record.Receipt, error) {
	if err := checkBlock(m, block, receiptBlock); err != nil {
		return nil, err
	}
	receipt, err := record.ParseReceipt(block.Bytes)
	if err != nil {
		return nil, err
	}
	if err := receipt.Check(m, nil); err != nil || receipt.Secret == nil {
		return receipt, err
	}
	_, err = receipt.Choice(m)
	return receipt, err
}

func checkBlock(m *federation.Manifest, block *pem.Block, kind string) error {
	if block.Type != kind {
		return fmt.Errorf("the file holds a %.40q", block.Type)
	}
	if vote := block.Headers[manifestHeader]; vote != m.Fingerprint() {
		return fmt.Errorf("it is from another vote, whose manifest has the fingerprint %.50q", vote)
	}
	return nil
}

// LockReceipts encrypts a file of receipts under the voter's code, so that it
// can lie where others may read it. Text may be put before the result.
func (c *Config) LockReceipts(file []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{
		Type:    lockedBlock,
		Headers: map[string]string{manifestHeader: c.Manifest.Fingerprint(), "Version": "1"},
		Bytes:   c.Cipher(purposeReceiptsKey).Seal(nil, nil, file, nil),
	})
}

// Owns reports whether a checked receipt proves that its ballot is this voter's own. It fails with
// [ErrReceipt] and [record.ErrNotOwn] if the receipt is somebody else's; see [record.Receipt.IsOwn].
func (c *Config) Owns(receipt *record.Receipt) (bool, error) {
	own, err := receipt.IsOwn(c.Manifest, c.Office, &c.Key)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrReceipt, err)
	}
	return own, nil
}

// UnlockReceipts undoes LockReceipts. A cheating device can lock anybody's receipts under the
// voter's code, so it fails as [Config.Owns] does if one of them is somebody else's.
func (c *Config) UnlockReceipts(locked []byte) ([]byte, error) {
	block, _ := pem.Decode(locked)
	if block == nil || block.Headers["Version"] != "1" {
		return nil, fmt.Errorf("%w: it is not a locked file of version 1", ErrReceipt)
	}
	if countBlocks(locked) > 1 {
		return nil, errSeveralFiles
	}
	file, err := c.Cipher(purposeReceiptsKey).Open(nil, nil, block.Bytes, nil)
	if err != nil {
		return nil, ErrOtherCode
	}
	receipts, _ := OpenReceipts(c.Manifest, file) // the caller's own call reports any damage
	for _, receipt := range receipts {
		if _, err := c.Owns(receipt); err != nil {
			return nil, err
		}
	}
	return file, nil
}

// Cipher returns AES-256-GCM under a key that only the code gives, and that
// differs for each vote and purpose. It draws its own nonces.
func (c *Config) Cipher(purpose sig.Purpose) cipher.AEAD {
	seed := c.Key.Seed()
	key := sig.Hash(c.Manifest.Hash, purpose, seed[:])
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))
}
