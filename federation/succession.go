package federation

import (
	"errors"
	"fmt"
	"slices"

	"referendum/sig"
	"referendum/wire"
)

const purposeSuccession sig.Purpose = "succession"

// A Succession gives one seat of a [Board] a new key. Two of that board's officials sign it.
//
// An office with only two cannot, once it has lost one. There the official who stays signs, with the backing of two of the parent's
// officials, or at the top of the organiser. Backers can do nothing without that official, so they cannot take an office over.
type Succession struct {
	Seat     int
	Old, New sig.PublicKey

	own, backing []OfficialSignature // by ascending seat
	backers      *Board              // the parent's, unless that is the manifest's
}

// Draft returns the board's next succession, which nobody has signed yet.
func (b *Board) Draft(old, successor sig.PublicKey) (Succession, error) {
	seat := slices.Index(b.Keys, old)
	switch {
	case b.m.Version < LodgingVersion:
		return Succession{}, fmt.Errorf("no official can be replaced under a manifest of version %d", b.m.Version)
	case seat < 0:
		return Succession{}, fmt.Errorf("the old key is not that of a present official of %s", b.id())
	case b.hasHad(successor): // or one person would have two seats, or a stolen key would come back
		return Succession{}, fmt.Errorf("the new key is or was that of an official of %s, so make another", b.id())
	case len(b.Successions) == MaxSuccessions:
		return Succession{}, fmt.Errorf("%s has replaced %d officials, which is the limit", b.id(), MaxSuccessions)
	}
	return Succession{Seat: seat, Old: old, New: successor}, nil
}

// digest covers the succession's number, so that a draft is void once another has been logged.
func (b *Board) digest(s *Succession) sig.Digest {
	place := wire.AppendU8(wire.AppendU32(nil, b.Office), len(b.Successions))
	return sig.Hash(b.m.Hash, purposeSuccession, slices.Concat(place, s.Old[:], s.New[:]))
}

// backersOf returns who may back a succession, and how many of them must.
func (b *Board) backersOf(s *Succession) (keys []sig.PublicKey, quorum int) {
	switch {
	case len(b.Keys) > OfficialsQuorum:
		return nil, OfficialsQuorum
	case b.m.Offices[b.Office].Parent < 0:
		return []sig.PublicKey{b.m.Organiser}, 1
	}
	return b.backingBoard(s).Keys, OfficialsQuorum
}

func (b *Board) backingBoard(s *Succession) *Board {
	if s.backers != nil {
		return s.backers
	}
	return b.m.FirstBoard(b.m.Offices[b.Office].Parent)
}

// Sign adds the signature of an official or a backer to a draft of this board. A backer who is a successor brings the parent's board among the others.
func (b *Board) Sign(s *Succession, key *sig.PrivateKey, others ...*Board) error {
	if seat := slices.Index(b.Keys, key.Public()); seat >= 0 {
		s.own = AddSignature(s.own, OfficialSignature{seat, key.Sign(b.digest(s))})
		return nil
	}
	if b.m.Offices[b.Office].Parent >= 0 {
		latest, err := b.backingBoard(s).Latest(s.backing, others...)
		if err != nil {
			return err
		}
		if len(latest.Successions) > 0 {
			s.backers = latest
		}
	}
	backers, _ := b.backersOf(s)
	seat := slices.Index(backers, key.Public())
	if seat < 0 || b.hasHad(key.Public()) {
		return fmt.Errorf("the key cannot sign for this: %s", b.Needs())
	}
	s.backing = AddSignature(s.backing, OfficialSignature{seat, key.Sign(b.digest(s))})
	return nil
}

// AddSignature returns some signatures with one more in its place, unless they have one of that seat.
func AddSignature(signatures []OfficialSignature, s OfficialSignature) []OfficialSignature {
	at, signed := slices.BinarySearchFunc(signatures, s, func(a, b OfficialSignature) int { return a.Official - b.Official })
	if signed {
		return signatures
	}
	return slices.Insert(slices.Clip(signatures), at, s)
}

// Needs says in words who must sign the board's next succession.
func (b *Board) Needs() string {
	two := "it takes two present officials of " + b.id()
	switch parent := b.m.Offices[b.Office].Parent; {
	case len(b.Keys) > OfficialsQuorum:
		return two
	case parent < 0:
		return two + ", or the one who stays and the organiser"
	default:
		return two + ", or the one who stays and two other officials of " + b.m.Offices[parent].ID
	}
}

// Completes reports whether enough have signed a draft of this board.
func (b *Board) Completes(s Succession) bool {
	if len(s.own) >= OfficialsQuorum {
		return true
	}
	_, quorum := b.backersOf(&s)
	stayerSigned := len(s.own) == 1 && s.own[0].Official != s.Seat
	return stayerSigned && len(s.backing) >= quorum
}

// After returns the board that a draft of this one leads to.
func (b *Board) After(s Succession) (*Board, error) {
	next := &Board{Office: b.Office, Keys: slices.Clone(b.Keys), Successions: append(slices.Clip(b.Successions), s), m: b.m}
	next.Keys[s.Seat] = s.New
	switch backers, _ := b.backersOf(&s); {
	case !b.Completes(s):
		return nil, fmt.Errorf("the replacement of an official is %w: %s", ErrNotSigned, b.Needs())
	case len(s.own) < OfficialsQuorum && slices.Contains(backers, s.New): // or the backers could replace the other official by themselves
		return nil, errors.New("one who can back the replacement cannot be the successor")
	case len(next.Encode()) > MaxBoardBytes:
		return nil, fmt.Errorf("the record of the officials whom %s has replaced is full", b.id())
	}
	return next, nil
}

// CheckBackers makes sure that any who backed the board's last succession hold their seats in the parent's board.
func (b *Board) CheckBackers(parent *Board) error {
	last := &b.Successions[len(b.Successions)-1]
	return parent.CheckSeated(b.backingBoard(last), last.backing)
}

// Encode returns a draft with the signatures that it has so far.
func (s Succession) Encode() []byte { return appendSuccession(nil, s) }

func appendSuccession(b []byte, s Succession) []byte {
	b = append(wire.AppendU8(b, s.Seat), s.New[:]...)
	b = wire.AppendList(wire.AppendList(b, s.own, appendOfficialSignature), s.backing, appendOfficialSignature)
	if s.backers == nil {
		return wire.AppendBytes(b, nil)
	}
	return wire.AppendBytes(b, s.backers.Encode())
}

// OpenDraft reads what [Succession.Encode] wrote of a draft of this board, and checks its signatures, however few they are.
func (b *Board) OpenDraft(encoded []byte) (Succession, error) {
	r := wire.NewReader(encoded)
	s, err := b.readSuccession(r)
	if err != nil {
		return s, err
	}
	return s, r.Done()
}

func (b *Board) readSuccession(r *wire.Reader) (Succession, error) {
	seat, successor := r.U8(), readKey(r)
	own, backing := wire.ReadList(r, MaxOfficials, readOfficialSignature), wire.ReadList(r, MaxOfficials, readOfficialSignature)
	backers := r.Bytes(MaxBoardBytes)
	hasNeedlessBackers := len(backers) > 0 && len(b.Keys) > OfficialsQuorum // whom a part of the manifest could not check
	if r.Err() != nil || seat >= len(b.Keys) || hasNeedlessBackers {
		return Succession{}, errors.New("the replacement of an official is damaged")
	}
	s, err := b.Draft(b.Keys[seat], successor)
	if err == nil && len(backers) > 0 {
		s.backers, err = b.m.OpenBoardOf(b.m.Offices[b.Office].Parent, backers)
	}
	if err != nil {
		return s, err
	}
	s.own, s.backing = own, backing
	if !b.isTrulySigned(&s) {
		return s, fmt.Errorf("the replacement of an official of %s is %w", b.id(), ErrNotSigned)
	}
	return s, nil
}

func (b *Board) isTrulySigned(s *Succession) bool {
	backers, _ := b.backersOf(s)
	// One person may sit on both boards, and then counts only as the office's own.
	isOwn := func(backing OfficialSignature) bool { return b.hasHad(backers[backing.Official]) }
	return signedBySeats(b.Keys, b.digest(s), s.own) && signedBySeats(backers, b.digest(s), s.backing) && !slices.ContainsFunc(s.backing, isOwn)
}

// signedBySeats reports whether each signature is true, and of a later seat than the one before it, so that nobody counts twice.
func signedBySeats(keys []sig.PublicKey, digest sig.Digest, signatures []OfficialSignature) bool {
	next := 0
	for _, s := range signatures {
		if s.Official < next || s.Official >= len(keys) || !keys[s.Official].Verify(digest, s.Signature) {
			return false
		}
		next = s.Official + 1
	}
	return true
}

func appendOfficialSignature(b []byte, s OfficialSignature) []byte {
	return append(wire.AppendU8(b, s.Official), s.Signature[:]...)
}

func readOfficialSignature(r *wire.Reader) OfficialSignature {
	s := OfficialSignature{Official: r.U8()}
	r.Fill(s.Signature[:])
	return s
}
