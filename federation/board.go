package federation

import (
	"errors"
	"fmt"
	"slices"

	"referendum/sig"
	"referendum/wire"
)

// An office's officials have numbered seats. A succession gives one seat a new key, so nobody gains a second voice by it.
//
// Two questions are kept apart. Whether a key has ever held a seat is proved by the officials' signatures alone, and a document
// carries that proof, so it stays good for all time. Whether the key still holds it is for an office's log to say, as it takes the document.

const (
	// PurposeBoard labels the replicas' word that their office has logged its own board.
	PurposeBoard sig.Purpose = "board"
	// MaxSuccessions is how many of one office's officials can be replaced in a vote.
	MaxSuccessions = 16
	// MaxBoardBytes bounds the encoding of a board.
	MaxBoardBytes = 6000

	boardVersion = 1
)

var (
	// ErrReplaced means that a signature is by a key that no longer holds its seat.
	ErrReplaced = errors.New("the key of an official who signed has been replaced")
	// ErrUnheardOf means that signatures rest on a succession which is not known to have been logged.
	ErrUnheardOf = errors.New("it has not heard that an official was replaced")
)

// A Board is the officials of one office, with the successions that have led there from the manifest. It never changes.
type Board struct {
	Office      int
	Keys        []sig.PublicKey // by seat
	Successions []Succession

	m *Manifest
}

// FirstBoard returns the officials whom the manifest names.
func (m *Manifest) FirstBoard(office int) *Board {
	return &Board{Office: office, Keys: m.Offices[office].Officials, m: m}
}

func (b *Board) id() string { return b.m.Offices[b.Office].ID }

// Follows reports whether the board is an earlier one, or has come from it.
func (b *Board) Follows(earlier *Board) bool {
	same := func(s, t Succession) bool { return s.Seat == t.Seat && s.New == t.New }
	shared := min(len(b.Successions), len(earlier.Successions))
	return b.Office == earlier.Office && slices.EqualFunc(b.Successions[:shared], earlier.Successions, same)
}

// Supersedes reports whether the board has come from an earlier one by at least one succession.
func (b *Board) Supersedes(earlier *Board) bool {
	return b.Follows(earlier) && len(b.Successions) > len(earlier.Successions)
}

// Successor returns the key that now holds the seat of one that has been replaced.
func (b *Board) Successor(old sig.PublicKey) (_ sig.PublicKey, replaced bool) {
	for _, s := range b.Successions {
		if s.Old == old {
			return b.Keys[s.Seat], true
		}
	}
	return old, false
}

func (b *Board) hasHad(key sig.PublicKey) bool {
	_, replaced := b.Successor(key)
	return replaced || slices.Contains(b.Keys, key)
}

// CheckSeated makes sure that each signature, which is true by another board, is by a key that holds its seat in this one.
func (b *Board) CheckSeated(signedBy *Board, signatures []OfficialSignature) error {
	replaced := func(s OfficialSignature) bool { return b.Keys[s.Official] != signedBy.Keys[s.Official] }
	switch {
	case signedBy.Supersedes(b):
		return fmt.Errorf("%w at %s", ErrUnheardOf, b.id())
	case !b.Follows(signedBy), slices.ContainsFunc(signatures, replaced):
		return fmt.Errorf("%w at %s", ErrReplaced, b.id())
	}
	return nil
}

// Latest returns the latest of this board and those others that are of its office. It fails if one who has signed by this board has no seat in that.
func (b *Board) Latest(signatures []OfficialSignature, others ...*Board) (*Board, error) {
	latest := b
	for _, other := range others {
		if other.Supersedes(latest) {
			latest = other
		}
	}
	return latest, latest.CheckSeated(b, signatures)
}

// Audience lists, in ascending order, the offices that may be handed something which the board has signed:
// those above its own, those at or beneath it, and the keepers and holders of the latter.
// From manifest 6 on it also has the keepers of the former, since they stamp the returns that are handed in there.
func (b *Board) Audience() []int {
	audience := b.m.Ancestors(b.Office)
	for office := range b.m.Offices {
		if b.m.Covers(b.Office, office) || b.m.Version >= LineageVersion && b.m.Covers(office, b.Office) {
			audience = append(append(audience, office), b.m.Offices[office].Keepers...)
		}
	}
	slices.Sort(audience)
	return slices.Compact(audience)
}

// Encode returns the successions with their signatures.
func (b *Board) Encode() []byte {
	return wire.AppendList(wire.AppendU32([]byte{boardVersion}, b.Office), b.Successions, appendSuccession)
}

// OpenBoard reads what [Board.Encode] wrote of a board with one succession or more, and checks each.
func (m *Manifest) OpenBoard(encoded []byte) (*Board, error) {
	r := wire.NewReader(encoded)
	r.Version(boardVersion)
	office, count := r.U32(), r.Count(MaxSuccessions)
	if len(encoded) > MaxBoardBytes || r.Err() != nil || !m.HasOffice(office) || count == 0 {
		return nil, errors.New("this is not a record of replaced officials")
	}
	b := m.FirstBoard(office)
	for range count {
		s, err := b.readSuccession(r)
		if err != nil {
			return nil, err
		}
		if b, err = b.After(s); err != nil {
			return nil, err
		}
	}
	return b, r.Done()
}

// OpenBoardOf is [Manifest.OpenBoard] for the board of a known office.
func (m *Manifest) OpenBoardOf(office int, encoded []byte) (*Board, error) {
	r := wire.NewReader(encoded)
	if r.Version(boardVersion); r.U32() != office {
		return nil, errors.New("the replaced officials are those of another office")
	}
	return m.OpenBoard(encoded)
}

// A LoggedBoard has the word of a majority of its office's replicas that their log has it. That
// log takes one succession after another, so of two rivals only one ever gets this far.
type LoggedBoard struct {
	*Board
	Statement Statement
}

// OpenLoggedBoard checks the signatures of the replicas and of the officials. The memo may be nil.
func (m *Manifest) OpenLoggedBoard(s Statement, memo *sig.Memo) (LoggedBoard, error) {
	if err := m.CheckMajority(PurposeBoard, s, memo); err != nil {
		return LoggedBoard{}, err
	}
	b, err := m.OpenBoardOf(s.Office, s.Body)
	return LoggedBoard{b, s}, err
}

// ParseLoggedBoard is [Manifest.OpenLoggedBoard] for an encoded statement, of which the result has its own copy.
func (m *Manifest) ParseLoggedBoard(encoded []byte, memo *sig.Memo) (LoggedBoard, error) {
	r := wire.NewReader(slices.Clone(encoded))
	s := ReadStatement(r)
	if err := r.Done(); err != nil {
		return LoggedBoard{}, err
	}
	return m.OpenLoggedBoard(s, memo)
}
