// Package public serves the HTTP API that every replica offers to anyone.
// Package api has its names and formats, and docs/api.md describes it.
package public

import (
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Source is the replica behind a Handler. Its methods are called under the
// process's one lock, so they return at once, and with values that never change
// afterwards. A referendum is always one of the office's own.
type Source interface {
	PoolSource
	PaperSource
	DeskSource
	SplitSource
	BoardSource

	// OnSeal is called once, before any other method. From then on the replica
	// calls notify, which does not block, whenever Seal may have a new answer:
	// when a seal gets its majority, and when the replica becomes ready.
	OnSeal(notify func())

	// Seal returns the office's seal with the signatures of a majority, or
	// ErrNotSealed or ErrNotReady.
	Seal(referendum int) (federation.Statement, error)

	// Checkpoint returns the C2SP checkpoint of a municipal office's sealed log,
	// signed by a majority, or ErrNotSealed or ErrNotReady.
	Checkpoint(referendum int) ([]byte, error)

	// Log returns a municipal office's sealed log, or ErrNotSealed or
	// ErrNotReady. It is called only after Seal or Closing has succeeded, and the handler
	// keeps the result.
	Log(referendum int) (*record.SealedLog, error)

	// Keys returns a municipal office's encoded key set, or ErrNotReady until it is
	// dealt and signed, or ErrNotFound under a manifest without keys.
	Keys() ([]byte, error)

	// Closing returns a municipal office's signed closing, or ErrNotSealed or ErrNotReady.
	Closing(referendum int) (*record.Closing, error)

	// Opening returns the opening behind a seal, or ErrNotSealed or ErrNotReady, or
	// ErrNotFound if the seal names no closing.
	Opening(referendum int) (*record.Opening, error)

	// Recover takes what [record.Recover] made. Nil means that it is true and on its way
	// into the log. Any error but ErrNotSealed and ErrNotReady is ErrRefused.
	Recover(referendum int, share []byte) error

	// Held returns the closing that the office has recorded as another's holder, or
	// ErrNotFound or ErrNotReady. The referendum need not be one of its own.
	Held(office, referendum int) (*record.Closing, error)

	// Transcript finds the encoded transcript of an issued run, or returns
	// ErrNotFound or ErrNotReady.
	Transcript(run shuffle.RunID) (Read, error)

	// Voted returns the referenda in which a credential has its token, or
	// ErrNotFound if it is not on the roll, or ErrNotReady.
	Voted(credential sig.PublicKey) ([]int, error)

	// Order reports whether a municipal office has carried out an order, and
	// otherwise tries to get it into the log. The error is ErrNotReady, or
	// record.ErrCannotAmend if the order does not fit the office's state.
	Order(order *record.Order) (done bool, err error)

	// Notify is like Order, for a holder of the announcement's office or an office above that.
	Notify(announcement record.Announcement) (done bool, err error)

	// Extension returns the order that keeps an office, or one beneath it, open longest,
	// or ErrNotFound or ErrNotReady. The referendum need not be one of its own.
	Extension(office, referendum int) (*record.Order, error)

	// Cancellation returns the order that cancelled a credential, or ErrNotFound
	// or ErrNotReady.
	Cancellation(credential sig.PublicKey) (*record.Order, error)

	// FinalOrders returns a municipal office's orders about residents and then its withdrawal,
	// or ErrNotFound before that, or ErrNotReady.
	FinalOrders() ([]*record.Order, error)

	// Verdicts returns the outcomes that ended a blame, in log order, or
	// ErrNotReady. A slice that is only ever appended to may be shared.
	Verdicts() ([]record.Outcome, error)

	// KeptOut returns the notices of a municipal office's voters, in log order, or ErrNotSealed before
	// the close, or ErrNotReady, or ErrNotFound under a manifest that takes no voters.
	KeptOut(referendum int) ([]record.KeptOut, error)

	// Blame finds the encoded evidence of a run, or returns ErrNotFound or
	// ErrNotReady.
	Blame(run shuffle.RunID) (Read, error)

	// Fillings returns what a parent office has recorded so far for each child, in
	// manifest order, or ErrNotReady.
	Fillings(referendum int) ([]record.Filling, error)

	// Conflicts returns the children's seals that a parent office kept as
	// evidence because their slot was already full, or ErrNotReady.
	Conflicts(referendum int) ([]federation.Statement, error)

	// Signed returns what the replica holds with a majority's signatures: the bodies of
	// receipts, and its seal and closing of a referendum.
	Signed(referendum int) []federation.Statement

	// Declare submits an encoded declaration of failure to a parent office's
	// log. Nil means that it is valid and on its way, not that it is committed.
	// Any error but ErrNotReady and ErrBusy is shown to the sender as a refusal.
	Declare(declaration []byte) error
}

// A Read fetches bytes from the disk. It is called outside the lock, on any
// goroutine.
type Read = func() ([]byte, error)
