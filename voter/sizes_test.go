package voter_test

import (
	"testing"

	"referendum/federation"
	"referendum/record"
	"referendum/voter"
)

// Each of a voter's receipts names every earlier run of its batch, in all lanes.
func TestTheLongestReceiptsFitTheirFiles(t *testing.T) {
	const rest = 16 << 10 // of a receipt, with its ballot and secret
	bundle := record.Bundle{Earlier: make([]record.Earlier, record.MaxEarlier)}
	receipt := &record.Receipt{Statement: federation.Statement{Body: append(bundle.Body(), make([]byte, rest)...)}}
	var wallet voter.Wallet
	var results []voter.Result
	for range federation.MaxLanes {
		wallet.Tokens, results = append(wallet.Tokens, voter.Token{Receipt: receipt}), append(results, voter.Result{Receipt: receipt})
	}
	if size := len(wallet.Encode()); size > voter.MaxWalletSize {
		t.Errorf("a wallet has %d bytes", size)
	}
	c := voter.Config{Manifest: lanvale.Manifest, Key: lanvale.Credentials[home][0].Key()}
	if size := len(c.LockReceipts(voter.EncodeReceipts(c.Manifest, results))); size > voter.MaxReceiptsSize {
		t.Errorf("a file of receipts has %d bytes", size)
	}
}
