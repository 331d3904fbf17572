package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/record"
	"referendum/sig"
)

// askAgainAfter is the pause between two looks for a total.
const askAgainAfter = time.Second

var (
	// ErrUnreachable means that no server gave an answer that could be checked.
	ErrUnreachable = errors.New("no answer")
	// ErrBroken means that an office has signed something that contradicts a
	// receipt or a seal. [EncodeEvidence] gives the proof.
	ErrBroken = errors.New("an office has broken its promise")
)

// A Standing says how far a saved ballot has come.
type Standing uint8

const (
	// Pending means that an office on the way up has not sealed yet.
	Pending Standing = iota
	// Counted means that the ballot is proven to be in the district's total.
	Counted
	// Uncounted means that the ballot's office, or one above it, was recorded
	// as failed, so that the total leaves the ballot out.
	Uncounted
	// Withdrawn means that officials cancelled the credential while its ballot was held, as they do for a paper ballot.
	Withdrawn
	// BelowFloor means that the ballot was held until the close, since too few others lodged to hide it among them.
	BelowFloor
)

// A Verification is what [Verify] could prove.
type Verification struct {
	Standing Standing
	// Office is the district if the ballot is Counted, the failed office if it
	// is Uncounted, and else the lowest office whose seal could not be had.
	Office int
	// Seals count the ballot, from its own office's upward.
	Seals []*record.SignedSeal
	// Proof can be checked offline. It is nil until the office has sealed.
	Proof *record.Proof
	// Closing is set if the office has no seal yet, but has signed a log that has the ballot.
	Closing *record.Closing
}

// A Finding is what [Verify] returns for one receipt.
type Finding struct {
	Verification
	Err error
}

// Verify follows a receipt's ballot up to the total of its referendum. It asks
// the voter's own office for the whole batch, and never names the token. The
// memo may be nil.
//
// With [ErrUnreachable] the Verification still holds what was proven.
// [api.ErrOtherVote] means that the servers have gone on to another vote, so
// that it takes [VerifyArchived].
//
// To check several receipts or to wait for the total, use [VerifyAll]. A program
// that asks again, or stops, because of what Verify found tells the office so.
func Verify(ctx context.Context, m *federation.Manifest, receipt *record.Receipt, web Web, memo *sig.Memo) (Verification, error) {
	found := VerifyAll(ctx, m, []*record.Receipt{receipt}, web, memo, 0)[0]
	return found.Verification, found.Err
}

// VerifyAll is [Verify] for all of a voter's receipts. It keeps asking for up to
// wait while a total is missing, and if that was in vain asks the offices above
// directly. It looks for the voter's ballots only after its last request, so no
// request, and no pause between two, depends on them.
func VerifyAll(ctx context.Context, m *federation.Manifest, receipts []*record.Receipt, web Web, memo *sig.Memo, wait time.Duration) []Finding {
	offices, until := onWeb{m, web, memo}, time.Now().Add(wait)
	return follow(m, receipts, memo, func(id batchID) count {
		c := fetchCount(ctx, offices, id)
		for wait > 0 && !c.Chain.Settled(m) && !errors.Is(c.missing, api.ErrOtherVote) {
			if !time.Now().Before(until) || pause.For(ctx, askAgainAfter) != nil {
				c.askEachAbove(ctx, offices)
				break
			}
			c = fetchCount(ctx, offices, id)
		}
		// No office is recorded as failed while the vote is open, and then too many voters ask.
		if wait > 0 || c.trouble() != nil || c.Range != nil || !time.Now().Before(m.Referenda[id.referendum].Closes) {
			c.askSlots(ctx, offices)
		}
		c.askUncounted(ctx, offices, id)
		return c
	})
}

// VerifyArchived is [VerifyAll] from an audit.Archive, with no network.
func VerifyArchived(ctx context.Context, archive api.Source, receipts []*record.Receipt) []Finding {
	return follow(archive.Manifest(), receipts, nil, func(id batchID) count { return readCount(ctx, archive, id) })
}

func follow(m *federation.Manifest, receipts []*record.Receipt, memo *sig.Memo, get func(batchID) count) []Finding {
	found, counts := make([]Finding, len(receipts)), make([]count, len(receipts))
	for i, receipt := range receipts {
		if err := receipt.Check(m, memo); err != nil {
			found[i].Err = fmt.Errorf("%w: %w", ErrReceipt, err)
			continue
		}
		for _, run := range receipt.Runs() {
			if c := get(batchID{receipt.Statement.Office, receipt.Cast.Referendum, run}); run == receipt.Cast.Run {
				counts[i] = c
			}
		}
	}
	for i, receipt := range receipts {
		if found[i].Err == nil {
			found[i].Verification, found[i].Err = counts[i].judge(m, receipt.Cast.Ballot, memo)
		}
		if failed := counts[i].failed; failed != nil && !errors.Is(found[i].Err, ErrBroken) {
			found[i].Standing, found[i].Office, found[i].Err = Uncounted, *failed, nil
		}
	}
	return found
}

func (c count) judge(m *federation.Manifest, ballot record.Ballot, memo *sig.Memo) (Verification, error) {
	failed, gap := c.Chain.Gap(m)
	switch {
	case c.Range == nil && failed != nil:
		return Verification{Standing: Uncounted, Office: gap.Office}, nil
	case c.Range == nil && c.closed.Range == nil:
		return Verification{Office: c.Chain.Offices[0]}, c.trouble()
	}
	inclusion, included := cmp.Or(c.Range, c.closed.Range).Prove(ballot.Token)
	if !included || inclusion.Ballot != ballot {
		return Verification{Office: c.Chain.Offices[0]}, fmt.Errorf("%w: its sealed log does not have the receipt's ballot", ErrBroken)
	}
	if c.Range == nil {
		return Verification{Office: c.Chain.Offices[0], Closing: c.closed.Closing}, nil
	}

	// The proof has the seals for as long as they follow each other, and then
	// the one that says why they do not.
	seals := c.Chain.Seals
	if missing := slices.Index(seals, nil); missing >= 0 {
		seals = seals[:missing:missing]
	}
	if failed != nil && !slices.Contains(seals, failed) {
		seals = append(seals, failed)
	}
	proof := &record.Proof{Inclusion: inclusion}
	for _, seal := range seals {
		proof.Seals = append(proof.Seals, seal.Statement)
	}
	found, err := CheckProof(m, proof, memo)
	switch {
	case err != nil:
		return found, fmt.Errorf("%w: %w", ErrBroken, err)
	case found.Standing == Pending:
		return found, c.trouble()
	}
	return found, nil
}

// trouble is nil if seals are missing only because it is too early for them.
func (c count) trouble() error {
	if errors.Is(c.missing, api.ErrNotSealed) {
		return nil
	}
	return c.missing
}

// CheckProof says what a proof shows, with no network. The memo may be nil.
func CheckProof(m *federation.Manifest, proof *record.Proof, memo *sig.Memo) (Verification, error) {
	chain, err := proof.Check(m, memo)
	if err != nil {
		return Verification{}, err
	}
	top := chain.Seals[len(chain.Seals)-1].Office
	found := Verification{Standing: Pending, Office: m.Offices[top].Parent, Seals: chain.Seals, Proof: proof}
	switch {
	case chain.Final:
		found.Standing, found.Office = Counted, top
	case chain.Gap != nil:
		found.Standing, found.Office = Uncounted, chain.Gap.Office
	}
	return found, nil
}
