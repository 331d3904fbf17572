package voter

import (
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

const (
	walletVersion = 9
	// The earlier versions that brought a deposit's key, its fingerprint, the token beside its seed, the seat, and encrypted ballots.
	walletWithDeposit, walletWithFingerprint, walletWithToken, walletWithSeat, walletWithSecrets = 2, 3, 4, 5, 6
	// The one that brought lodgements, attempts and amendments.
	walletWithLodgements = 7
	// The one that brought the origin of each seed.
	walletWithOrigins = 9
	// MaxWalletSize fits the longest receipts in every lane.
	MaxWalletSize = 16 << 20
	// maxOthersRead allows for a wallet of 0.8.0, which kept most of them without their ballots.
	maxOthersRead = 72

	// NoChoice marks a token that was never given a choice. Only wallets of version 4
	// or earlier have such.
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
	// Ticket is the office's word on when the voter first asked.
	Ticket protocol.Ticket
	// Tokens has at most one for each referendum: the one that is issued, or that of a run
	// whose end the voter has yet to hear.
	Tokens []Token
	// Others count only if the office's receipts say so, the newest last. They are of a run that
	// the office said had given the voter nothing. Release 0.7.0 also kept those that it offered in
	// a join, which have no run, and may have answered one all the same.
	Others []Token
	// Lodgements are all that may have left the device, the last sent last. Each choice has at most one that is not doubted.
	// Once one has a receipt that is not doubted, it is all that the wallet has of its referendum.
	Lodgements []Lodgement
	// Attempts has at most one for each referendum.
	Attempts []Attempt
	// Amendments are those that its receipts may need, as [federation.Manifest.Amend] takes them, or nil.
	Amendments []byte
}

// A Token is the voter's own copy of a ballot. One from a wallet of version 5 or
// earlier has no secret, and its ballot is plain. Any other without a secret has the choice [Forgotten].
type Token struct {
	record.Ballot
	Secret   *record.Secret
	Choice   int
	Position int // in its run, which is zero until the token has answered one
	// Issued is false while the token's run has no known outcome.
	Issued  bool
	Receipt *record.Receipt // once the ballot is saved
	Refused protocol.Code   // once the office has refused it for good
}

// Encode encodes the wallet, with a checksum.
func (w *Wallet) Encode() []byte {
	b := append(wire.AppendU8(nil, walletVersion), w.Owner[:]...)
	b = wire.AppendList(wire.AppendList(w.Ticket.Append(b), w.Tokens, appendToken), w.Others, appendToken)
	b = wire.AppendList(wire.AppendList(b, w.Lodgements, appendLodgement), w.Attempts, appendAttempt)
	b = append(b, w.Amendments...)
	checksum := sig.Hash([32]byte{}, purposeChecksum, b)
	return append(b, checksum[:]...)
}

func appendToken(b []byte, t Token) []byte {
	if b = wire.AppendBool(t.Append(b), t.Secret != nil); t.Secret != nil {
		b = record.AppendOrigin(t.Secret.Append(b), t.Secret.Origin)
	}
	b = wire.AppendU8(wire.AppendBool(wire.AppendU8(wire.AppendU16(b, t.Position), max(t.Choice, NoAnswer)-NoAnswer), t.Issued), int(t.Refused))
	if t.Receipt == nil {
		return wire.AppendBytes(b, nil)
	}
	return wire.AppendBytes(b, t.Receipt.Encode())
}

// ParseWallet decodes what Encode made.
func ParseWallet(b []byte) (*Wallet, error) { return parseWallet(b, nil) }

// parseWallet also makes the unanswered ballots of an old wallet again, if it is given their manifest.
func parseWallet(b []byte, m *federation.Manifest) (*Wallet, error) {
	if len(b) > MaxWalletSize {
		return nil, fmt.Errorf("%w: it is larger than any wallet", ErrWallet)
	}
	w := new(Wallet)
	r := wire.NewReader(b)
	version := r.VersionUpTo(walletVersion)
	r.Fill(w.Owner[:])
	if version < walletWithSeat {
		r.Bytes(MaxWalletSize) // its keys in a run, which only a relay of that release could finish
	} else if w.Ticket = protocol.ReadTicket(r); version == walletWithSeat {
		r.Take(16) // the stamp that tickets had
		if r.Bool() {
			r.Take(32 + 2 + 1 + 32) // its run, place, relay and escrow key
		}
	}
	read := func(r *wire.Reader) Token { return readToken(r, version, m) }
	if w.Tokens = wire.ReadList(r, federation.MaxLanes, read); version >= walletWithSecrets {
		w.Others = wire.ReadList(r, federation.MaxLanes*maxOthersRead, read)
	}
	if version >= walletWithLodgements {
		w.Lodgements = wire.ReadList(r, maxLodgements, func(r *wire.Reader) Lodgement { return readLodgement(r, version) })
		w.Attempts = wire.ReadList(r, federation.MaxLanes, readAttempt)
		if size := r.Len() - len(sig.Digest{}); size > 0 {
			w.Amendments = r.Take(size)
		}
	}
	body := b[:len(b)-r.Len()]
	var checksum sig.Digest
	r.Fill(checksum[:])
	if checksum != sig.Hash([32]byte{}, purposeChecksum, body) {
		r.Fail("wrong checksum")
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWallet, err)
	}
	return w, nil
}

func readToken(r *wire.Reader, version int, m *federation.Manifest) (t Token) {
	if version < walletWithSecrets {
		return readPlainToken(r, version, m)
	}
	if t.Ballot = record.ReadBallot(r); r.Bool() {
		if t.Secret = record.ReadSecret(r); version >= walletWithOrigins {
			t.Secret.Origin = record.ReadOrigin(r)
		}
	}
	t.Position, t.Choice, t.Issued, t.Refused = r.U16(), r.U8()+NoAnswer, r.Bool(), protocol.Code(r.U8())
	if t.Secret == nil && t.Encrypted != "" && version >= walletWithOrigins && t.Issued {
		t.Choice = Forgotten
	}
	t.readReceipt(r)
	return t
}

func (t *Token) readReceipt(r *wire.Reader) {
	if receipt := r.Bytes(MaxWalletSize); len(receipt) > 0 {
		var err error
		if t.Receipt, err = record.ParseReceipt(receipt); err != nil {
			r.Fail("%v", err)
		}
	}
}

// WalletID names the wallet of this credential in this vote.
func (c *Config) WalletID() sig.Digest { return walletID(c.Manifest, c.Key.Public()) }

func walletID(m *federation.Manifest, credential sig.PublicKey) sig.Digest {
	return sig.Hash(m.Hash, purposeOwner, credential[:])
}

// IsOf reports whether the wallet is a credential's in a vote.
func (w *Wallet) IsOf(m *federation.Manifest, credential sig.PublicKey) bool {
	return w.Owner == walletID(m, credential)
}

// OpenWallet decodes this voter's wallet, or starts one if saved is empty. The manifest learns its amendments.
func (c *Config) OpenWallet(saved []byte) (*Wallet, error) {
	if len(saved) == 0 {
		return &Wallet{Owner: c.WalletID()}, nil
	}
	w, err := parseWallet(saved, c.Manifest)
	if err != nil {
		return nil, err
	}
	if w.Owner != c.WalletID() {
		return nil, fmt.Errorf("%w: it belongs to another credential or another vote", ErrWallet)
	}
	if w.Amendments != nil {
		if err := c.Manifest.Amend(w.Amendments); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrWallet, err)
		}
	}
	for i, t := range slices.Concat(w.Tokens, w.Others) {
		if !c.office().Holds(t.Referendum) || t.Choice >= len(c.Manifest.Referenda[t.Referendum].Options) ||
			i < len(w.Tokens) && w.token(t.Referendum) != &w.Tokens[i] {
			return nil, fmt.Errorf("%w: a token does not fit the manifest", ErrWallet)
		}
	}
	for _, g := range w.Lodgements {
		if !c.office().Holds(g.Referendum) || g.Secret != nil && g.Secret.Choice > record.NoAnswer(c.Manifest, g.Referendum) {
			return nil, fmt.Errorf("%w: a lodgement does not fit the manifest", ErrWallet)
		}
	}
	return w, nil
}

// KeepReceipts puts receipts into a store's wallet that a visit of this voter got and could not keep;
// see [ErrNotKept]. It needs no office.
func (c *Config) KeepReceipts(store Store, receipts []*record.Receipt) error {
	saved, err := store.Load()
	if err != nil {
		return fmt.Errorf("loading the wallet: %w", err)
	}
	w, err := c.OpenWallet(saved)
	if err != nil {
		return err
	}
	for _, receipt := range receipts {
		choice, err := choiceIn(c.Manifest, receipt)
		if err == nil && choice == Forgotten && receipt.Lodged != nil && receipt.Lodged.KeptBallot() == nil {
			err = record.ErrNoSecret
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrReceipt, err)
		}
		if receipt.Lodged != nil {
			w.stand(receipt.Lodged)
			continue
		}
		w.settle(Token{Ballot: receipt.Cast.Ballot, Secret: receipt.Secret, Choice: choice, Issued: true, Receipt: receipt})
	}
	w.Amendments = amendmentsFor(c.Manifest, c.Office)
	if err := store.Save(w.Encode()); err != nil {
		return fmt.Errorf("%w: %w", ErrNotKept, err)
	}
	return nil
}
