//go:build !casting

package voter

import (
	"referendum/federation"
	"referendum/protocol"
	"referendum/sig"
	"referendum/wire"
)

// This file reads the tokens in wallets of release 0.6.0 or earlier, whose ballots are plain.

func readPlainToken(r *wire.Reader, version int, m *federation.Manifest) (t Token) {
	var seed, salt [32]byte
	r.Fill(t.Run[:])
	t.Referendum = r.U32()
	r.Fill(seed[:])
	r.Fill(salt[:])
	t.Choice, t.Issued, t.Refused = r.U8()+NoAnswer, r.Bool(), protocol.Code(r.U8())
	if version < walletWithSeat {
		t.Choice += NoChoice - NoAnswer
		skipDeposit(r, version)
	}
	if version >= walletWithToken {
		r.Fill(t.Token[:])
	} else {
		t.Token = new(sig.NewKey(seed)).Public()
	}
	if t.readReceipt(r); m != nil && t.mayCount() && t.Referendum < len(m.Referenda) {
		t.SignPlain(m, seed, t.number(m))
		t.Issued = false // its release fetched the receipt in a later step, and this one takes both at once
	}
	return t
}

// skipDeposit passes over what an old wallet kept in order to read a relay's reply.
func skipDeposit(r *wire.Reader, version int) {
	if version >= walletWithDeposit {
		r.Bytes(MaxWalletSize)
	}
	if version >= walletWithFingerprint {
		r.Take(16 + 1)
	}
}
