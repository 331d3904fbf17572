package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// A Web makes HTTPS requests to replicas, with no cookie or referrer, and never
// on a connection that has shown a credential.
type Web interface {
	// Fetch gets path, or posts to it an Oblivious HTTP envelope that is not
	// nil. It reads at most MaxAnswer bytes.
	Fetch(ctx context.Context, from federation.ReplicaID, path string, envelope []byte) (status int, body []byte, err error)
}

// MaxAnswer fits the largest seal with its signatures.
const MaxAnswer = record.MaxSealSize + 4096

const (
	fetchLimit = 10 * time.Second

	statusOK        = 200
	statusNotSealed = 409
)

var (
	// ErrUnreachable means that no server gave an answer that could be checked.
	ErrUnreachable = errors.New("no answer")
	// ErrBroken means that an office has signed something that contradicts a
	// receipt or a seal. The receipt is the evidence.
	ErrBroken = errors.New("an office has broken its promise")

	errNotSealed = errors.New("not sealed yet")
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
}

// Verify follows a receipt's ballot up to the total of its referendum. It asks
// the voter's own office only through a relay, and the offices above only for
// their seals, which say nothing about the ballot. The memo may be nil.
//
// With [ErrUnreachable] the Verification still holds what was proven.
func Verify(ctx context.Context, m *federation.Manifest, receipt *record.Receipt, web Web, memo *sig.Memo) (Verification, error) {
	if err := receipt.Check(m, memo); err != nil {
		return Verification{}, fmt.Errorf("%w: %w", ErrReceipt, err)
	}
	v := verifier{m, web, memo, receipt.Statement.Office, receipt.Cast.Ballot}
	var proof *record.Proof
	var proofErr error
	var fetches sync.WaitGroup
	fetches.Go(func() { proof, proofErr = v.fetchProof(ctx) })
	above := v.ancestors()
	for i := range above {
		fetches.Go(func() { above[i].seal, above[i].err = v.fetchSeal(ctx, above[i].office) })
	}
	fetches.Wait()
	switch {
	case proofErr == nil:
		return v.climb(proof, above)
	case !errors.Is(proofErr, ErrBroken):
		// An office that is gone for good has no log to prove anything in.
		if _, gap := firstGap(m, above, v.office); gap != nil {
			return Verification{Standing: Uncounted, Office: gap.Office}, nil
		}
	}
	return pendingAt(Verification{}, v.office, proofErr)
}

type verifier struct {
	manifest *federation.Manifest
	web      Web
	memo     *sig.Memo
	office   int
	ballot   record.Ballot
}

// An ancestor is an office above the voter's, with its seal or the reason why
// there is none.
type ancestor struct {
	office int
	seal   *record.SignedSeal
	err    error
}

func (v *verifier) ancestors() []ancestor {
	var above []ancestor
	for _, office := range v.manifest.Ancestors(v.office) {
		if v.manifest.Offices[office].Holds(v.ballot.Referendum) {
			above = append(above, ancestor{office: office})
		}
	}
	return above
}

// climb adds the ancestors' seals to the proof for as long as they follow each
// other, or else the one that says why they do not.
func (v *verifier) climb(proof *record.Proof, above []ancestor) (Verification, error) {
	for ; len(above) > 0 && above[0].seal != nil; above = above[1:] {
		proof.Seals = append(proof.Seals, above[0].seal.Statement)
	}
	if seal, _ := firstGap(v.manifest, above, proof.Seals[len(proof.Seals)-1].Office); seal != nil {
		proof.Seals = append(proof.Seals, seal.Statement)
	}
	found, err := CheckProof(v.manifest, proof, v.memo)
	if err != nil {
		return found, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	if found.Standing == Pending {
		return pendingAt(found, found.Office, above[0].err)
	}
	return found, nil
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

func pendingAt(found Verification, office int, cause error) (Verification, error) {
	found.Office = office
	if errors.Is(cause, errNotSealed) {
		return found, nil
	}
	return found, cause
}

// firstGap finds the lowest seal that leaves an office out.
func firstGap(m *federation.Manifest, above []ancestor, office int) (*record.SignedSeal, *record.Gap) {
	for _, a := range above {
		if a.seal == nil {
			continue
		}
		if gap, found := a.seal.GapOver(m, office); found {
			return a.seal, &gap
		}
	}
	return nil, nil
}

func (v *verifier) fetchProof(ctx context.Context) (*record.Proof, error) {
	query := protocol.ProofQuery{Referendum: v.ballot.Referendum, Run: v.ballot.Run, Token: v.ballot.Token}
	path := ohttp.RelayPath + v.manifest.Offices[v.office].ID
	relays := v.manifest.RelayOrder(v.office, v.ballot.Run)
	relays = relays[:min(len(relays), federation.MinRelays)] // if so many fail, it is the office
	return askAny(ctx, v.manifest, relays, func(ctx context.Context, relay federation.ReplicaID) (*record.Proof, error) {
		e, err := new(stock).envelope(v.manifest, v.office, v.ballot.Token, protocol.PathProof, query.Encode())
		if err != nil {
			return nil, err
		}
		status, reply, err := v.web.Fetch(ctx, relay, path, e.sealed)
		if err := fetchError(status, err); err != nil {
			return nil, err
		}
		return v.openProof(e, reply)
	})
}

func (v *verifier) openProof(e *envelope, reply []byte) (*record.Proof, error) {
	body, err := e.open(reply, v.memo)
	if refusal, ok := errors.AsType[protocol.Refusal](err); ok {
		switch refusal.Code {
		case protocol.NotSealed:
			return nil, errNotSealed
		case protocol.NotInLog:
			return nil, fmt.Errorf("%w: %w", ErrBroken, err)
		}
	}
	if err != nil {
		return nil, err
	}
	proof, err := record.ParseProof(body)
	if err != nil {
		return nil, err
	}
	if _, err := proof.Check(v.manifest, v.memo); err != nil {
		return nil, err
	}
	if len(proof.Seals) != 1 || proof.Seals[0].Office != v.office || proof.Ballot != v.ballot {
		return nil, fmt.Errorf("%w: it proves another ballot than the receipt's", ErrBroken)
	}
	return proof, nil
}

func (v *verifier) fetchSeal(ctx context.Context, office int) (*record.SignedSeal, error) {
	path := "/v1/referenda/" + v.manifest.Referenda[v.ballot.Referendum].ID + "/seal"
	return askAny(ctx, v.manifest, replicasOf(v.manifest, office), func(ctx context.Context, replica federation.ReplicaID) (*record.SignedSeal, error) {
		status, body, err := v.web.Fetch(ctx, replica, path, nil)
		if status == statusNotSealed {
			return nil, errNotSealed
		}
		if err := fetchError(status, err); err != nil {
			return nil, err
		}
		r := wire.NewReader(body)
		statement := federation.ReadStatement(r)
		if err := r.Done(); err != nil {
			return nil, err
		}
		seal, err := record.OpenSeal(v.manifest, statement, v.memo)
		if err == nil && (seal.Office != office || seal.Referendum != v.ballot.Referendum) {
			return nil, errors.New("another seal than the one asked for")
		}
		return seal, err
	})
}

func fetchError(status int, err error) error {
	if err == nil && status != statusOK {
		return fmt.Errorf("HTTP status %d", status)
	}
	return err
}

// askAny returns the first good answer of the servers. One that has no seal may
// only be behind the others, so it does not end the search.
func askAny[T any](ctx context.Context, m *federation.Manifest, servers []federation.ReplicaID, ask func(context.Context, federation.ReplicaID) (T, error)) (answer T, err error) {
	var failures []error
	for _, server := range servers {
		limited, cancel := context.WithTimeout(ctx, fetchLimit)
		got, err := ask(limited, server)
		cancel()
		if err == nil || errors.Is(err, ErrBroken) {
			return got, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", m.ReplicaName(server), err))
	}
	if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, errNotSealed) }) {
		return answer, errNotSealed
	}
	return answer, fmt.Errorf("%w from %d servers; the first was %w", ErrUnreachable, len(servers), failures[0])
}

func replicasOf(m *federation.Manifest, office int) []federation.ReplicaID {
	replicas := make([]federation.ReplicaID, len(m.Offices[office].Replicas))
	for i := range replicas {
		replicas[i] = federation.ReplicaID{Office: office, Replica: i}
	}
	return replicas
}
