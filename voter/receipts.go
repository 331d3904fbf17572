package voter

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/record"
)

const (
	receiptBlock   = "REFERENDUM RECEIPT"
	manifestHeader = "Manifest"

	// MaxReceiptsSize bounds a file of receipts.
	MaxReceiptsSize = 1 << 20
)

// ErrReceipt means that a file is not a set of valid receipts of this vote.
var ErrReceipt = errors.New("not a valid receipt")

// EncodeReceipts returns a file with the receipts among results, or nothing if
// there are none. It is PEM text, so that it survives being mailed or printed.
func EncodeReceipts(m *federation.Manifest, results []Result) []byte {
	var file []byte
	for _, result := range results {
		if result.Receipt != nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{
				Type:    receiptBlock,
				Headers: map[string]string{manifestHeader: m.Fingerprint()},
				Bytes:   result.Receipt.Encode(),
			})...)
		}
	}
	return file
}

// OpenReceipts decodes what EncodeReceipts made, and checks each receipt.
func OpenReceipts(m *federation.Manifest, file []byte) ([]*record.Receipt, error) {
	if len(file) > MaxReceiptsSize {
		return nil, fmt.Errorf("%w: the file is too large", ErrReceipt)
	}
	// Decode skips a damaged block, and a voter must not take the rest for all.
	begun := bytes.Count(file, []byte("-----BEGIN "))
	var receipts []*record.Receipt
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		receipt, err := openReceipt(m, block)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrReceipt, err)
		}
		receipts = append(receipts, receipt)
	}
	if len(receipts) == 0 || len(receipts) != begun {
		return nil, fmt.Errorf("%w: the file is damaged, or holds something else", ErrReceipt)
	}
	return receipts, nil
}

func openReceipt(m *federation.Manifest, block *pem.Block) (*record.Receipt, error) {
	if block.Type != receiptBlock {
		return nil, fmt.Errorf("the file holds a %.40q", block.Type)
	}
	if vote := block.Headers[manifestHeader]; vote != m.Fingerprint() {
		return nil, fmt.Errorf("it is from another vote, whose manifest has the fingerprint %.50q", vote)
	}
	receipt, err := record.ParseReceipt(block.Bytes)
	if err != nil {
		return nil, err
	}
	return receipt, receipt.Check(m, nil)
}
