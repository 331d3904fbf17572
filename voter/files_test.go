package voter_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

var homeKeys = recordtest.KeySet(lanvale, home)

func configOf(place int) voter.Config {
	config := must.Get(voter.NewConfig(lanvale.Manifest, lanvale.Credentials[home][place]))
	config.Keys = homeKeys
	return config
}

// someWallet has one saved ballot, and waits for the end of a run.
func someWallet() *voter.Wallet {
	config, receipt := configOf(0), receiptOf(lanvale, home, yes)
	return &voter.Wallet{
		Owner: config.WalletID(), Ticket: protocol.Ticket{Lanes: 3, Asked: 1},
		Others: []voter.Token{{Ballot: recordtest.Ballot(lanvale, home, shuffle.RunID{}, park, 1, 0), Secret: receipt.Secret}},
		Tokens: []voter.Token{
			{Ballot: receipt.Cast.Ballot, Secret: receipt.Secret, Issued: true, Choice: yes, Receipt: receipt},
			{Ballot: recordtest.Ballot(lanvale, home, shuffle.RunID{2}, park, 0, 0), Secret: receipt.Secret, Choice: voter.NoAnswer, Position: 3},
		},
	}
}

// oldWallet has one saved ballot, and a token without a choice.
func oldWallet(owner voter.Config) *voter.Wallet {
	token := new(sig.NewKey(oldSeed)).Public()
	saved := record.Ballot{Referendum: rail, Token: token}
	return &voter.Wallet{Owner: owner.WalletID(), Tokens: []voter.Token{
		{Ballot: saved, Issued: true, Choice: yes, Receipt: must.Get(record.ParseReceipt((&record.Receipt{Cast: record.Cast{Ballot: saved}}).Encode()))},
		{Ballot: record.Ballot{Run: shuffle.RunID{2}, Referendum: park, Token: token}, Issued: true, Choice: voter.NoChoice},
	}}
}

func TestAWalletFromBeforeEncryptedBallotsAsksForItsReceipt(t *testing.T) {
	old := lanvaleUnder(federation.MixVersion - 1)
	config := must.Get(voter.NewConfig(old.Manifest, old.Credentials[home][0]))
	wallet := oldWallet(config)
	wallet.Tokens[0].Receipt = nil
	s := must.Get(voter.NewSession(config, olderVersion(4, wallet)))
	if s.Start(0); s.Done() && s.Results()[0].State == voter.NotKnown {
		t.Error("it asks no office")
	}
}

var oldSeed = [32]byte{7}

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

// A damaged wallet must never pass for an empty one: its voter would send a second
// vector without a proof, and a new wallet would be saved over the tokens.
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

func TestNoLostCharacterHidesAReceipt(t *testing.T) {
	file := someReceipts()
	for i := range file {
		if got, err := voter.OpenReceipts(lanvale.Manifest, append(file[:i:i], file[i+1:]...)); err == nil && len(got) != 2 {
			t.Fatalf("without byte %d, the file passes with %d receipts", i, len(got))
		}
	}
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

func TestEvidenceShowsNoChoice(t *testing.T) {
	own := must.Get(voter.OpenReceipts(lanvale.Manifest, someReceipts()))
	evidence := must.Get(voter.OpenReceipts(lanvale.Manifest, voter.EncodeEvidence(lanvale.Manifest, own)))
	if _, err := evidence[1].Choice(lanvale.Manifest); !errors.Is(err, record.ErrNoSecret) || must.Get(own[1].Choice(lanvale.Manifest)) != yes {
		t.Errorf("the evidence gave %v", err)
	}
}

func withChecksum(body []byte) []byte {
	checksum := sig.Hash([32]byte{}, "wallet checksum", body)
	return append(bytes.Clone(body), checksum[:]...)
}

// olderVersion encodes a wallet as versions 1 to 4 did. The second brought the key of
// a deposit, the third its fingerprint, and the fourth the token beside its seed.
func olderVersion(version byte, w *voter.Wallet) []byte {
	b := wire.AppendBytes(append([]byte{version}, w.Owner[:]...), []byte("keys in a run"))
	return withChecksum(wire.AppendList(b, w.Tokens, func(b []byte, t voter.Token) []byte {
		salt, receipt := [32]byte{9}, []byte(nil)
		if t.Receipt != nil {
			receipt = t.Receipt.Encode()
		}
		b = append(append(wire.AppendU32(append(b, t.Run[:]...), t.Referendum), oldSeed[:]...), salt[:]...)
		b = wire.AppendU8(wire.AppendBool(wire.AppendU8(b, t.Choice+1), t.Issued), int(t.Refused))
		if version >= 2 {
			b = wire.AppendBytes(b, []byte("a deposit's key"))
		}
		if version >= 3 {
			b = wire.AppendBool(append(b, "its fingerprint."...), true)
		}
		if version >= 4 {
			b = append(b, t.Token[:]...)
		}
		return wire.AppendBytes(b, receipt)
	}))
}

// beforeOrigins encodes a wallet without attempts as the versions 6 to 8 did.
func beforeOrigins(version byte, w *voter.Wallet) []byte {
	token := func(b []byte, t voter.Token) []byte {
		var receipt []byte
		if t.Receipt != nil {
			receipt = t.Receipt.Encode()
		}
		b = wire.AppendU16(t.Secret.Append(wire.AppendBool(t.Append(b), true)), t.Position)
		return wire.AppendBytes(wire.AppendU8(wire.AppendBool(wire.AppendU8(b, t.Choice+2), t.Issued), int(t.Refused)), receipt)
	}
	b := wire.AppendList(wire.AppendList(w.Ticket.Append(append([]byte{version}, w.Owner[:]...)), w.Tokens, token), w.Others, token)
	if version == 6 {
		return withChecksum(b)
	}
	b = wire.AppendList(b, w.Lodgements, func(b []byte, g voter.Lodgement) []byte {
		if b = wire.AppendBool(g.Secret.Append(append(wire.AppendU32(b, g.Referendum), g.Stub[:]...)), g.Receipt != nil); g.Receipt == nil {
			return b
		}
		if b = wire.AppendU8(g.Receipt.Evidence().Append(b), int(g.Refused)); version == 7 {
			return b
		}
		return wire.AppendU8(b, int(g.Doubt))
	})
	return withChecksum(wire.AppendU32(b, 0))
}

func TestWalletsOfEveryVersionOpenWhole(t *testing.T) {
	if got := must.Get(voter.ParseWallet(someWallet().Encode())); !reflect.DeepEqual(got, someWallet()) {
		t.Errorf("the present version reads as %+v", got)
	}
	if got := must.Get(voter.ParseWallet(lodgersWallet())); len(got.Lodgements) != 2 || !bytes.Equal(got.Encode(), lodgersWallet()) {
		t.Errorf("a lodger's reads as %+v", got)
	}
	for version := byte(6); version <= 8; version++ {
		want := someWallet()
		if version >= 7 {
			want.Lodgements = must.Get(voter.ParseWallet(lodgersWallet())).Lodgements
			for _, g := range want.Lodgements {
				g.Secret.Origin = nil
			}
		}
		if got := must.Get(voter.ParseWallet(beforeOrigins(version, want))); !reflect.DeepEqual(got, want) {
			t.Errorf("version %d reads as %+v", version, got)
		}
	}
	old := lanvaleUnder(federation.MixVersion - 1)
	config := must.Get(voter.NewConfig(old.Manifest, old.Credentials[home][0]))
	want := oldWallet(config)
	config.Choices[park] = yes
	for version := byte(1); version <= 4; version++ {
		saved := olderVersion(version, want)
		if got := must.Get(voter.ParseWallet(saved)); !reflect.DeepEqual(got, want) {
			t.Errorf("version %d reads as %+v", version, got)
		}
		s := must.Get(voter.NewSession(config, saved))
		effects, results := s.Start(0), s.Results()
		if len(effects) > 0 || !s.Done() || results[0].State != voter.Saved || results[1].State != voter.NotSaved {
			t.Errorf("version %d: a visit did %+v, and gave %+v", version, effects, results)
		}
	}
	s := must.Get(voter.NewSession(config, nil))
	if s.Start(0); !s.Done() || !errors.Is(s.Results()[0].Err, voter.ErrOldVote) {
		t.Errorf("a new voter under an old manifest got %+v", s.Results())
	}
	if _, err := voter.ParseWallet(olderVersion(10, want)); !errors.Is(err, voter.ErrWallet) {
		t.Errorf("a later version gave %v", err)
	}
}

func TestAWalletMustFitItsVote(t *testing.T) {
	for name, spoil := range map[string]func(*voter.Wallet){
		"an unknown referendum":         func(w *voter.Wallet) { w.Tokens[0].Referendum = 9 },
		"an unknown option":             func(w *voter.Wallet) { w.Tokens[0].Choice = 9 },
		"two tokens in a referendum":    func(w *voter.Wallet) { w.Tokens[1].Referendum = rail },
		"an old token of no referendum": func(w *voter.Wallet) { w.Others[0].Referendum = 9 },
	} {
		w := someWallet()
		spoil(w)
		if _, err := voter.NewSession(configOf(0), w.Encode()); !errors.Is(err, voter.ErrWallet) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// FuzzParseWallet adds the checksum itself, or no change would get past that.
func FuzzParseWallet(f *testing.F) {
	seeds := [][]byte{someWallet().Encode(), new(voter.Wallet).Encode(), lodgersWallet()}
	for version := range byte(4) {
		seeds = append(seeds, olderVersion(version+1, oldWallet(configOf(0))))
	}
	for _, b := range seeds {
		f.Add(b[:len(b)-len(sig.Digest{})])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		b := withChecksum(body)
		w, err := voter.ParseWallet(b)
		if err != nil {
			return
		}
		if again := w.Encode(); again[0] == b[0] && !bytes.Equal(again, b) {
			t.Error("a wallet has two encodings")
		}
		if s, err := voter.NewSession(configOf(0), b); err == nil {
			s.Start(0) // neither may panic
			s.Results()
		}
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

// FuzzFrames sends two frames to a new or a returning voter.
func FuzzFrames(f *testing.F) {
	f.Add(false, protocol.Ticket{Lanes: 1}.Frame(), protocol.Frame(protocol.KindInvitation, []byte{1}))
	f.Add(false, protocol.Queued{}.Frame(), protocol.Void{}.Frame())
	f.Add(true, protocol.Frame(protocol.KindAgain, nil), protocol.ReceiptsFrame(&record.Receipts{Bundle: record.NewBundle(shuffle.RunID{2}, bothLanes, shuffle.AllPositions(batch))}))
	f.Add(true, protocol.Void{Jammed: true}.Frame(), protocol.Frame(protocol.KindRefusal, nil))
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
		if s.Timer(time.Minute); s.Done() || s.Results()[len(s.Results())-1].State == voter.Saved {
			t.Errorf("frames that nobody signed ended a visit or saved a ballot: %+v", s.Results())
		}
	})
}
