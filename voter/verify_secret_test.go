package voter_test

import (
	"errors"
	"testing"

	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

func TestAReceiptWithAFalseSecretNeitherPassesNorAccuses(t *testing.T) {
	c := newCount()
	n, receipt := publictest.Start(t, c.Federation), c.receipts[0][0]
	liveCount{c, n}.sealAll()
	receipt.Secret = new(record.Secret)
	found, err := voter.Verify(t.Context(), c.Manifest, receipt, native.Transport{Manifest: c.Manifest, DialTCP: n.Dial}, nil)
	if !errors.Is(err, voter.ErrReceipt) || errors.Is(err, voter.ErrBroken) || found.Standing == voter.Counted {
		t.Errorf("the standing is %d: %v", found.Standing, err)
	}
}
