package voter

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"referendum/api"
	"referendum/protocol"
	"referendum/record"
)

// Besides the office's [protocol.Refusal], these are why a ballot is not saved.
var (
	// ErrNoReceipt means that a majority of the office signed receipts for the voter's
	// batch, and left this ballot out. No honest majority does that.
	ErrNoReceipt = errors.New("the office gave receipts for your batch, but none for this ballot")
	// ErrHeldElsewhere comes with the refusal [protocol.Served], if another device has lodged for the
	// credential and that ballot is [Held].
	ErrHeldElsewhere = errors.New("the office holds that ballot until enough others have voted")
	// ErrNotRecast means that the office has no receipt for a ballot of an earlier visit, and that this
	// visit had no choice in its referendum. Only the close can prove that it does not count.
	ErrNotRecast = errors.New("the office has no receipt for the ballot that you sent earlier; give your choice again to cast a new one")
	// ErrNoLongerHeld is [ErrNotRecast] for a ballot that was [Held].
	ErrNoLongerHeld = errors.New("the office no longer holds your ballot, as happens when officials cancel a code and undo that; give your choice again to cast a new one")
	// ErrOldVote means that the manifest is of a version under which this release takes no ballots.
	ErrOldVote = errors.New("this vote was set up for an earlier release, and can only be checked with this one")
)

// isLate reports whether an error is a refusal after which a voter may leave a notice.
func isLate(err error) bool {
	refusal, _ := errors.AsType[protocol.Refusal](err)
	return refusal.Code == protocol.Closed || refusal.Code == protocol.Unheard || refusal.Code == protocol.HardStop
}

// A State says what became of a ballot.
type State uint8

const (
	// NotSaved means that the ballot does not count: it was never sent, or at least two replicas have signed that.
	NotSaved State = iota
	// NotKnown means that the ballot may count, and no final answer has come.
	// Voting again with the same wallet finds out, even after the close.
	NotKnown
	// Saved means that a majority of the office's replicas signed a receipt.
	Saved
	// Held means that a majority has signed that it holds the voter's lodgement, in a pool that is still below its
	// floor. The ballot is saved once enough others have lodged, whether or not the voter comes back.
	Held
)

// String returns the words that the user is shown.
func (s State) String() string {
	return [...]string{"not saved", "not known yet", "saved", "held"}[s]
}

// A Result is what became of the voter's ballot in one referendum.
type Result struct {
	Referendum int
	// Choice is the option on the ballot, NoAnswer or Forgotten. While a ballot may count it
	// cannot be changed, so this can differ from the choice last asked for.
	Choice int
	State  State
	// Receipt is set if the ballot is Saved or Held, or was held before the office denied it. Its Lodged is nil for a ballot of a run.
	Receipt *record.Receipt
	Err     error  // why it is not Saved; nil if it is Held, or the visit was cut short
	Notice  Notice // of a voter who began in time, and was kept out
	// Unconfirmed says that the visit has a choice here, and has not got as far as its answer. Either only the wallet calls the
	// ballot Held, and an order may have withdrawn it. Or Err has yet to be put to a second replica, and to lead to any notice.
	Unconfirmed bool
}

// Unfinished reports whether the visit has not got as far as this ballot's answer.
func (r Result) Unfinished() bool {
	return r.State != Saved && r.State != Held && r.Err == nil || r.Unconfirmed
}

// NeedsChoice reports whether the choice must be kept for another visit, which casts it or leaves its notice.
func (r Result) NeedsChoice() bool { return r.Unfinished() || r.Notice == NoticeUnconfirmed }

func (s *Session) whyNot(referendum int) error {
	why := cmp.Or(s.taken[referendum], s.denied[referendum], s.doubted[referendum])
	if g := s.wallet.lodgement(referendum); why == nil && g != nil && g.Refused != 0 {
		return protocol.Refusal{Code: g.Refused}
	}
	return why
}

// Results says what has become of each ballot so far, in manifest order: those of the config's choices, and
// all that the wallet has. It may be called before Start.
func (s *Session) Results() []Result {
	var results []Result
	for _, referendum := range slices.Sorted(maps.Keys(s.choices)) {
		result := Result{Referendum: referendum, Choice: s.choices[referendum], Err: s.whyNot(referendum)}
		if s.wallet.MayCount(referendum) {
			result.State = NotKnown
		}
		_, chosen := s.config.Choices[referendum]
		notRecast := s.asked&s.config.office().LanesOf(referendum) != 0 && !chosen
		switch t, g := s.wallet.token(referendum), s.wallet.lodgement(referendum); {
		case g != nil && g.Refused != 0:
			result.Receipt = g.Receipt.Receipt()
		case g != nil && g.held() && errors.Is(result.Err, api.ErrOtherVote): // which may correct this one
			result.Receipt = g.Receipt.Receipt()
		case g != nil && g.held():
			result.State, result.Receipt, result.Err = Held, g.Receipt.Receipt(), nil
			result.Unconfirmed = chosen && s.pooled&s.config.office().LanesOf(referendum) == 0
		case g != nil && g.final():
			result.State, result.Receipt, result.Err = Saved, g.Receipt.Receipt(), nil
		case g != nil && g.Doubt != Undoubted:
			if result.Receipt = g.Receipt.Receipt(); notRecast {
				result.Err = cmp.Or(result.Err, ErrNoLongerHeld)
			}
		case t == nil && notRecast:
			result.Err = cmp.Or(result.Err, ErrNotRecast)
		case t == nil || t.Choice == NoChoice:
		case t.Receipt != nil:
			result.State, result.Receipt, result.Err = Saved, t.Receipt, nil
		case t.Refused != 0:
			result.Err = protocol.Refusal{Code: t.Refused}
		case t.Issued && !s.config.Manifest.TakesVoters():
			result.Err = ErrOldVote
		case t.Issued:
			result.Err = ErrNoReceipt
		}
		if isLate(result.Err) {
			result.Notice = s.noticeIn(referendum)
		}
		if chosen && result.Err != nil && !s.done {
			result.Unconfirmed = true
		}
		results = append(results, result)
	}
	return results
}
