package voter

import (
	"errors"
	"maps"
	"slices"

	"referendum/protocol"
	"referendum/record"
)

// Besides the office's [protocol.Refusal], these are why a ballot is not saved.
var (
	// ErrNotOffered means that the office had tokens only for other referenda.
	ErrNotOffered = errors.New("the office offered no token: voting is not open, or this credential has had its token")
	// ErrAnotherVisit means that the voter must come again for a token. Asking by
	// name just as a late ballot arrives would tell the office whose it is.
	ErrAnotherVisit = errors.New("this visit finished an earlier one; come back a little later for this referendum")
	// ErrUnsafe means that a majority of the office signed an outcome that breaks the
	// shuffle's rules. The voter drops its tokens, but the relay may have sent the deposit.
	ErrUnsafe = errors.New("the office broke the rules that keep a ballot secret")
	// ErrWithheld means that the ballot and its batch were parted, which takes a server
	// that lies, or many members who cheat. Another visit tries again, and may send it alone.
	ErrWithheld = errors.New("the ballot was parted from its batch, and was then kept back because a server could have guessed whose it is")
)

// A State says what became of a ballot.
type State uint8

const (
	// NotSaved means that the ballot does not count: it was refused, or its run gave no token.
	NotSaved State = iota
	// NotKnown means that the ballot may count, and no answer has come.
	// Voting again with the same wallet finds out, even after the close.
	NotKnown
	// Saved means that a majority of the office's replicas signed a receipt.
	Saved
)

// String returns the words that the user is shown.
func (s State) String() string {
	return [...]string{"not saved", "not known yet", "saved"}[s]
}

// A Result is what became of the voter's ballot in one referendum.
type Result struct {
	Referendum int
	// Choice is the option on the ballot. While a ballot may count it
	// cannot be changed, so this can differ from the choice last asked for.
	Choice  int
	State   State
	Receipt *record.Receipt // if Saved
	Err     error           // why it is NotSaved, or ErrWithheld; nil if the visit was cut short
}

// Results says what has become of each ballot so far, in manifest order.
func (s *Session) Results() []Result {
	var results []Result
	for _, referendum := range slices.Sorted(maps.Keys(s.choices)) {
		result := Result{Referendum: referendum, Choice: s.choices[referendum], Err: s.denied[referendum]}
		switch t := s.wallet.token(referendum); {
		case t == nil || !t.Issued && !t.deposited():
		case t.Receipt != nil:
			result.State, result.Receipt = Saved, t.Receipt
		case t.Refused != 0:
			result.Err = protocol.Refusal{Code: t.Refused, Subject: t.Key.Public()}
		default:
			result.State = NotKnown
		}
		results = append(results, result)
	}
	return results
}
