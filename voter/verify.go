package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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

	// ErrDisplaced means that the ballot does not count, and that no office is to blame. Another ballot
	// was cast first with its token, which takes the seed that only the voter's device had.
	ErrDisplaced = errors.New("another ballot counts in its place, so the device that voted has cheated, or has given away its secret")

	errBallotMissing = fmt.Errorf("%w: its sealed log does not have the receipt's ballot", ErrBroken)
)

// A Standing says how far a saved or held ballot has come.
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
	// Reinstated is Withdrawn where officials have since undone the cancellation. Their order lists the ballot as
	// withdrawn. Under a manifest of version 5 it has no list, so only the voter knows whether the ballot came after it.
	Reinstated
	// VoteWithdrawn means that officials have withdrawn the vote at the ballot's office. The ballot does not count in a correction.
	// Before the seal, this and Withdrawn rest on the unsigned word of a majority of the office's replicas.
	VoteWithdrawn
)

// A Verification is what [Verify] could prove.
type Verification struct {
	Standing Standing
	// Office is the district if the ballot is Counted, the failed office if it
	// is Uncounted, the lowest office whose seal could not be had if it is Pending, and else its own.
	Office int
	// Seals count the ballot, from its own office's upward.
	Seals []*record.SignedSeal
	// Proof can be checked offline. It is nil until the office has sealed, and for a
	// lodged ballot whose receipt is only evidence. That one is Counted if it was made properly.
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
// It does not show whose the ballot is. That takes the voter's code, and [Config.Owns].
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
	offices, until := onWeb{m, web, memo, new(sync.Map)}, time.Now().Add(wait)
	return follow(m, receipts, memo, func(id batchID) count {
		c := fetchCount(ctx, offices, id, count{})
		for wait > 0 && !c.Chain.Settled(m) && !errors.Is(c.missing, api.ErrOtherVote) {
			if !time.Now().Before(until) || pause.For(ctx, askAgainAfter) != nil {
				c.askEachAbove(ctx, offices)
				break
			}
			offices.silent.Clear()
			c = fetchCount(ctx, offices, id, c)
		}
		// No office is recorded as failed while the vote is open, and then too many voters ask.
		if wait > 0 || c.trouble() != nil || c.sealed() || !time.Now().Before(m.Referenda[id.referendum].Closes) {
			c.askSlots(ctx, offices)
		}
		c.askUncounted(ctx, offices, id)
		c.askOverruled(ctx, offices, id)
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
		id := batchID{office: receipt.Statement.Office, referendum: receipt.Cast.Referendum}
		if receipt.Lodged != nil {
			id.lodged = receipt.Lodged.Evidence()
			counts[i] = get(id)
			continue
		}
		for _, id.run = range receipt.Runs() {
			if c := get(id); id.run == receipt.Cast.Run {
				counts[i] = c
			}
		}
	}
	for i, receipt := range receipts {
		if found[i].Err != nil {
			continue
		}
		// No signature covers the secret, so a false one proves nothing against the office.
		if _, err := receipt.Choice(m); err != nil && !errors.Is(err, record.ErrNoSecret) {
			found[i].Err = fmt.Errorf("%w: it is damaged, or the device that voted has cheated: %w", ErrReceipt, err)
			continue
		}
		found[i].Verification, found[i].Err = counts[i].judge(m, receipt, memo)
		if failed := counts[i].failed; failed != nil && !errors.Is(found[i].Err, ErrBroken) {
			found[i].Standing, found[i].Office, found[i].Err = Uncounted, *failed, nil
		}
	}
	return found
}

func (c *count) judge(m *federation.Manifest, receipt *record.Receipt, memo *sig.Memo) (Verification, error) {
	failed, gap := c.Chain.Gap(m)
	switch {
	case !c.sealed() && failed != nil:
		return Verification{Standing: Uncounted, Office: gap.Office}, nil
	case c.overruled != Pending:
		return Verification{Standing: c.overruled, Office: c.Chain.Offices[0]}, nil
	case !c.sealed() && c.closed.Range == nil:
		return Verification{Office: c.Chain.Offices[0]}, c.trouble()
	case receipt.Lodged != nil:
		return c.judgeLodged(m, receipt.Lodged, memo)
	}
	inclusion, included := cmp.Or(c.Range, c.closed.Range).Prove(receipt.Cast.Token)
	if !included || inclusion.Ballot != receipt.Cast.Ballot {
		return Verification{Office: c.Chain.Offices[0]}, errBallotMissing
	}
	if c.Range == nil {
		return Verification{Office: c.Chain.Offices[0], Closing: c.closed.Closing}, nil
	}
	return c.conclude(CheckProof(m, c.proof(m, inclusion), memo))
}

func (c *count) judgeLodged(m *federation.Manifest, receipt *record.LodgedReceipt, memo *sig.Memo) (Verification, error) {
	office := c.Chain.Offices[0]
	switch c.lodged.Fate {
	case api.Broken:
		return Verification{Office: office}, fmt.Errorf("%w: %w", ErrBroken, c.lodged.Fault)
	case api.Cancelled:
		return Verification{Standing: Withdrawn, Office: office}, nil
	case api.Reinstated:
		return Verification{Standing: Reinstated, Office: office}, nil
	case api.NotServed:
		if c.Chain.Seals[0].Withdrawn > 0 { // which is why nobody else came
			return Verification{Standing: VoteWithdrawn, Office: office}, nil
		}
		return Verification{Standing: BelowFloor, Office: office}, nil
	}
	ballot, err := receipt.Ballot(m)
	if err != nil {
		return Verification{Office: office}, fmt.Errorf("%w: %w", ErrReceipt, err)
	}
	if ballot == nil {
		chain, err := record.CheckChain(m, c.seals(m))
		if err != nil {
			return c.conclude(Verification{}, err)
		}
		return c.conclude(verificationOf(m, chain, nil), nil)
	}
	if inclusion, included := c.lodged.ProveBallot(ballot); included {
		return c.conclude(CheckProof(m, c.proof(m, inclusion), memo))
	}
	switch _, included := c.lodged.Prove(ballot.Token()); {
	case receipt.Secret == nil: // so nothing shows that the ballot was ever in the deposit
		return Verification{Office: office}, fmt.Errorf("%w: its ballot is not in its batch, so it is damaged, or the device that voted has cheated", ErrReceipt)
	case included:
		return Verification{Office: office}, ErrDisplaced
	}
	return Verification{Office: office}, errBallotMissing
}

// seals returns those of the chain for as long as they follow each other, and then the one that says why they do not.
func (c *count) seals(m *federation.Manifest) []*record.SignedSeal {
	seals := c.Chain.Seals
	if missing := slices.Index(seals, nil); missing >= 0 {
		seals = seals[:missing:missing]
	}
	if failed, _ := c.Chain.Gap(m); failed != nil && !slices.Contains(seals, failed) {
		seals = append(seals, failed)
	}
	return seals
}

func (c *count) proof(m *federation.Manifest, inclusion record.Inclusion) *record.Proof {
	proof := &record.Proof{Inclusion: inclusion, Amendments: amendmentsFor(m, c.Chain.Offices[0])}
	for _, seal := range c.seals(m) {
		proof.Seals = append(proof.Seals, seal.Statement)
	}
	return proof
}

// conclude says what follows from a check of seals whose signatures are known to be good.
func (c *count) conclude(found Verification, err error) (Verification, error) {
	switch {
	case err != nil:
		return found, fmt.Errorf("%w: %w", ErrBroken, err)
	case found.Standing == Pending:
		return found, c.trouble()
	}
	return found, nil
}

// trouble is nil if seals are missing only because it is too early for them.
func (c *count) trouble() error {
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
	return verificationOf(m, chain, proof), nil
}

func verificationOf(m *federation.Manifest, chain record.Chain, proof *record.Proof) Verification {
	top := chain.Seals[len(chain.Seals)-1].Office
	found := Verification{Standing: Pending, Office: m.Offices[top].Parent, Seals: chain.Seals, Proof: proof}
	switch {
	case chain.Seals[0].Withdrawn > 0:
		found.Standing, found.Office = VoteWithdrawn, chain.Seals[0].Office
	case chain.Final:
		found.Standing, found.Office = Counted, top
	case chain.Gap != nil:
		found.Standing, found.Office = Uncounted, chain.Gap.Office
	}
	return found
}
