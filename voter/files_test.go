package voter_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

func configOf(place int) voter.Config {
	return must.Get(voter.NewConfig(lanvale.Manifest, lanvale.Credentials[home][place]))
}

func someWallet() *voter.Wallet {
	config := configOf(0)
	return &voter.Wallet{Owner: config.WalletID(), Tokens: []voter.Token{
		{Referendum: rail, Key: record.FirstTokenKey([32]byte{7}), Issued: true, Choice: yes, Receipt: receiptOf(lanvale, home, yes), Deposit: make([]byte, ohttp.PendingSize)},
		{Referendum: park, Key: record.FirstTokenKey([32]byte{8}), Issued: true, Choice: voter.NoChoice},
	}}
}

func TestChoose(t *testing.T) {
	config := configOf(0)
	if _, err := voter.NewSession(config, nil); !errors.Is(err, voter.ErrNoChoice) {
		t.Errorf("got %v with nothing chosen", err)
	}
	if err := config.Choose("rail", "no"); err != nil || config.Choices[rail] != no {
		t.Fatal(err, config.Choices)
	}
	for _, bad := range [][2]string{{"road", "yes"}, {"park", "maybe"}, {"rail", "yes"}} {
		if err := config.Choose(bad[0], bad[1]); !errors.Is(err, voter.ErrChoice) {
			t.Errorf("%v gave %v", bad, err)
		}
	}
	for _, bad := range []voter.Choices{{rail: 3}, {rail: -1}, {9: yes}} {
		config.Choices = bad
		if _, err := voter.NewSession(config, nil); !errors.Is(err, voter.ErrChoice) {
			t.Errorf("%v gave %v", bad, err)
		}
	}
}

// A damaged wallet must never pass for an empty one: its voter would come by
// name, and a new wallet would be saved over the tokens.
func TestUnusableWalletIsRefused(t *testing.T) {
	good := someWallet().Encode()
	must.Get(voter.NewSession(configOf(0), good))
	if _, err := voter.NewSession(configOf(1), good); !errors.Is(err, voter.ErrWallet) {
		t.Errorf("somebody else's wallet gave %v", err)
	}
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, good[:max(i, 1)]} {
			if _, err := voter.NewSession(configOf(0), damaged); !errors.Is(err, voter.ErrWallet) {
				t.Fatalf("damage at byte %d gave %v", i, err)
			}
		}
	}
}

func someReceipts() []byte {
	receipt := receiptOf(lanvale, home, yes)
	return voter.EncodeReceipts(lanvale.Manifest, []voter.Result{{Receipt: receipt}, {}, {Receipt: receipt}})
}

func TestReceiptsFile(t *testing.T) {
	file := someReceipts()
	mailed := append([]byte("My receipts:\r\n"), bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n"))...)
	if got, err := voter.OpenReceipts(lanvale.Manifest, mailed); err != nil || len(got) != 2 {
		t.Fatalf("got %d receipts, %v", len(got), err)
	}
	altered := bytes.Clone(file)
	altered[len(altered)-60] ^= 1
	for name, bad := range map[string][]byte{"empty": nil, "cut short": file[:len(file)-40], "altered": altered} {
		if _, err := voter.OpenReceipts(lanvale.Manifest, bad); !errors.Is(err, voter.ErrReceipt) {
			t.Errorf("a file that is %s gave %v", name, err)
		}
	}
	if _, err := voter.OpenReceipts(federationtest.New(federationtest.Flat(1, 1)).Manifest, file); !errors.Is(err, voter.ErrReceipt) {
		t.Errorf("another vote's receipts gave %v", err)
	}
}

func withChecksum(body []byte) []byte {
	checksum := sig.Hash([32]byte{}, "wallet checksum", body)
	return append(bytes.Clone(body), checksum[:]...)
}

// firstVersion encodes a wallet as version 1 did, which had no deposits.
func firstVersion(w *voter.Wallet) []byte { return olderVersion(1, w) }

// olderVersion also knows versions 2, which had no fingerprints, and 3, which had only a token's seed.
func olderVersion(version byte, w *voter.Wallet) []byte {
	b := wire.AppendBytes(append([]byte{version}, w.Owner[:]...), w.Member)
	return withChecksum(wire.AppendList(b, w.Tokens, func(b []byte, t voter.Token) []byte {
		seed, receipt := t.Key.Seed, []byte(nil)
		if t.Receipt != nil {
			receipt = t.Receipt.Encode()
		}
		b = append(append(wire.AppendU32(append(b, t.Run[:]...), t.Referendum), seed[:]...), t.Salt[:]...)
		b = wire.AppendU8(wire.AppendBool(wire.AppendU8(b, t.Choice+1), t.Issued), int(t.Refused))
		if version >= 2 {
			b = wire.AppendBytes(b, t.Deposit)
		}
		if version >= 3 {
			b = wire.AppendBool(append(b, t.Fingerprint[:]...), t.Withheld)
		}
		return wire.AppendBytes(b, receipt)
	}))
}

func TestADepositNeedsItsKey(t *testing.T) {
	for name, spoil := range map[string]func(*voter.Token){
		"a short key": func(t *voter.Token) { t.Deposit = t.Deposit[1:] },
		"a long key":  func(t *voter.Token) { t.Deposit = append(t.Deposit, 0) },
	} {
		w := someWallet()
		spoil(&w.Tokens[0])
		if _, err := voter.ParseWallet(w.Encode()); !errors.Is(err, voter.ErrWallet) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// FuzzParseWallet adds the checksum itself, or no change would get past that.
func FuzzParseWallet(f *testing.F) {
	for _, b := range [][]byte{someWallet().Encode(), new(voter.Wallet).Encode(), firstVersion(someWallet()), olderVersion(3, someWallet())} {
		f.Add(b[:len(b)-len(sig.Digest{})])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		b := withChecksum(body)
		w, err := voter.ParseWallet(b)
		if err != nil {
			return
		}
		if !bytes.Equal(w.Encode(), b) && !bytes.Equal(olderVersion(b[0], w), b) {
			t.Error("a wallet has two encodings of one version")
		}
		_, _ = voter.NewSession(configOf(0), b) // it must not panic
	})
}

func FuzzOpenReceipts(f *testing.F) {
	f.Add(someReceipts())
	want := receiptOf(lanvale, home, yes).Cast
	f.Fuzz(func(t *testing.T, file []byte) {
		receipts, _ := voter.OpenReceipts(lanvale.Manifest, file)
		for _, receipt := range receipts {
			if receipt.Cast != want {
				t.Error("a receipt was forged")
			}
		}
	})
}

// FuzzFrames sends two frames on whichever leg a new or a returning voter opens.
func FuzzFrames(f *testing.F) {
	f.Add(false, protocol.Hello{Term: 1}.Frame(), protocol.Frame(protocol.KindInvitation, []byte{1}))
	f.Add(false, protocol.Queued{}.Frame(), protocol.Frame(protocol.KindList, nil))
	f.Add(true, protocol.Frame(protocol.KindOutcome, nil), protocol.Parcel{}.Frame(protocol.KindReply))
	f.Add(true, protocol.Frame(protocol.KindStatus, nil), []byte{})
	f.Add(true, protocol.Frame(protocol.KindHeld, nil), protocol.Frame(protocol.KindWithheld, nil))
	f.Fuzz(func(t *testing.T, returning bool, first, second []byte) {
		config, wallet := configOf(0), []byte(nil)
		config.Choices, config.Rand = voter.Choices{park: yes}, rand.NewChaCha8([32]byte{})
		if returning {
			wallet = someWallet().Encode()
		}
		s := must.Get(voter.NewSession(config, wallet))
		s.Start(0)
		s.Connected(0, 1)
		s.Frame(0, 1, first)
		s.Frame(0, 1, second)
		if s.Timer(time.Minute); s.Done() {
			t.Errorf("frames that no office signed ended the visit with %+v", s.Results())
		}
	})
}
