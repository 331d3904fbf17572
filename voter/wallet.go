package voter

import (
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

const (
	walletVersion = 4
	// The versions that brought a token's Deposit, its Fingerprint and Withheld, and the token itself beside its seed.
	walletWithDeposit, walletWithFingerprint, walletWithToken = 2, 3, 4
	// MaxWalletSize is far more than a wallet with every lane in use takes.
	MaxWalletSize = 1 << 20

	// NoChoice marks a token that has not been given a choice.
	NoChoice = -1

	purposeOwner    sig.Purpose = "wallet owner"
	purposeChecksum sig.Purpose = "wallet checksum"
)

// ErrWallet means that a wallet is damaged, or is somebody else's.
var ErrWallet = errors.New("unusable wallet")

// A Wallet is all that a voter must remember between two visits. It ties the
// voter to their ballots, so it is as secret as the ballots themselves.
type Wallet struct {
	Owner sig.Digest // see [Config.WalletID]
	// Member is the saved state of a run whose vector may have been sent and
	// whose outcome is not known. It is empty if there is no such run.
	Member []byte
	Tokens []Token // at most one for each referendum
}

// A Token is a key that can sign one ballot.
type Token struct {
	Run        shuffle.RunID
	Referendum int
	Key        record.TokenKey
	Salt       record.Salt
	// Issued is false while the token's run has no known outcome.
	Issued bool
	// Choice may be NoChoice. Any other is fixed once the token is Issued or has a
	// Deposit, since the ballot may then count, and every retry must be of the same one.
	Choice int
	// Deposit is the key to the reply, if the ballot was left with the run's relay.
	// With NoChoice, a blank was left in its place.
	Deposit []byte
	// Fingerprint is that of the deposited envelope, or zero if it is not known.
	Fingerprint protocol.Fingerprint
	// Withheld says that the deposit was not in its batch's bundle.
	Withheld bool
	Receipt  *record.Receipt // once the ballot is saved
	Refused  protocol.Code   // once the office has refused it for good
}

// Encode encodes the wallet, with a checksum.
func (w *Wallet) Encode() []byte {
	b := append(wire.AppendU8(nil, walletVersion), w.Owner[:]...)
	b = wire.AppendList(wire.AppendBytes(b, w.Member), w.Tokens, appendToken)
	checksum := sig.Hash([32]byte{}, purposeChecksum, b)
	return append(b, checksum[:]...)
}

func appendToken(b []byte, t Token) []byte {
	b = wire.AppendU32(append(b, t.Run[:]...), t.Referendum)
	b = wire.AppendU8(append(append(b, t.Key.Seed[:]...), t.Salt[:]...), t.Choice-NoChoice)
	b = wire.AppendU8(wire.AppendBool(b, t.Issued), int(t.Refused))
	b = wire.AppendBool(append(wire.AppendBytes(b, t.Deposit), t.Fingerprint[:]...), t.Withheld)
	b = append(b, t.Key.Token[:]...)
	if t.Receipt == nil {
		return wire.AppendBytes(b, nil)
	}
	return wire.AppendBytes(b, t.Receipt.Encode())
}

// ParseWallet decodes what Encode made.
func ParseWallet(b []byte) (*Wallet, error) {
	if len(b) > MaxWalletSize {
		return nil, fmt.Errorf("%w: it is larger than any wallet", ErrWallet)
	}
	w := new(Wallet)
	r := wire.NewReader(b)
	version := r.VersionUpTo(walletVersion)
	r.Fill(w.Owner[:])
	w.Member = r.Bytes(MaxWalletSize)
	w.Tokens = wire.ReadList(r, federation.MaxLanes, func(r *wire.Reader) Token { return readToken(r, version) })
	body := b[:len(b)-r.Len()]
	var checksum sig.Digest
	if r.Fill(checksum[:]); checksum != sig.Hash([32]byte{}, purposeChecksum, body) {
		r.Fail("wrong checksum")
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWallet, err)
	}
	return w, nil
}

func readToken(r *wire.Reader, version int) (t Token) {
	r.Fill(t.Run[:])
	t.Referendum = r.U32()
	r.Fill(t.Key.Seed[:])
	r.Fill(t.Salt[:])
	t.Choice = r.U8() + NoChoice
	t.Issued, t.Refused = r.Bool(), protocol.Code(r.U8())
	if version >= walletWithDeposit {
		t.Deposit = r.Bytes(ohttp.PendingSize)
	}
	if version >= walletWithFingerprint {
		r.Fill(t.Fingerprint[:])
		t.Withheld = r.Bool()
	}
	if version >= walletWithToken {
		r.Fill(t.Key.Token[:])
	} else {
		t.Key = record.FirstTokenKey(t.Key.Seed)
	}
	if len(t.Deposit) != 0 && len(t.Deposit) != ohttp.PendingSize {
		r.Fail("a deposit without its key")
	}
	if receipt := r.Bytes(MaxWalletSize); len(receipt) > 0 {
		var err error
		if t.Receipt, err = record.ParseReceipt(receipt); err != nil {
			r.Fail("%v", err)
		}
	}
	return t
}

// WalletID names the wallet of this credential in this vote.
func (c *Config) WalletID() sig.Digest {
	credential := c.Key.Public()
	return sig.Hash(c.Manifest.Hash, purposeOwner, credential[:])
}

// OpenWallet decodes this voter's wallet, or starts one if saved is empty.
func (c *Config) OpenWallet(saved []byte) (*Wallet, error) {
	if len(saved) == 0 {
		return &Wallet{Owner: c.WalletID()}, nil
	}
	w, err := ParseWallet(saved)
	if err != nil {
		return nil, err
	}
	if w.Owner != c.WalletID() {
		return nil, fmt.Errorf("%w: it belongs to another credential or another vote", ErrWallet)
	}
	for i := range w.Tokens {
		t := &w.Tokens[i]
		if !c.office().Holds(t.Referendum) || t.Choice >= len(c.Manifest.Referenda[t.Referendum].Options) ||
			w.token(t.Referendum) != t || !t.Issued && len(w.Member) == 0 {
			return nil, fmt.Errorf("%w: a token does not fit the manifest", ErrWallet)
		}
	}
	return w, nil
}

func (w *Wallet) token(referendum int) *Token {
	i := slices.IndexFunc(w.Tokens, func(t Token) bool { return t.Referendum == referendum })
	if i < 0 {
		return nil
	}
	return &w.Tokens[i]
}

// burn forgets the tokens of the unfinished run.
func (w *Wallet) burn() {
	w.Tokens = slices.DeleteFunc(w.Tokens, func(t Token) bool { return !t.Issued })
}

func (t *Token) deposited() bool { return len(t.Deposit) > 0 && t.Choice != NoChoice }

// answered reports whether the office has had its last word on the token.
func (t *Token) answered() bool { return t.Receipt != nil || t.Refused != 0 }

// cast returns the token's ballot. Signing is deterministic, so it is the same
// on every visit.
func (t *Token) cast(m *federation.Manifest) record.Cast {
	return record.Cast{Ballot: record.NewBallot(m, t.Run, t.Referendum, &t.Key, t.Choice), Salt: t.Salt}
}
