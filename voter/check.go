package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
)

// This file is the check on a second device. It first fetches what the office has signed about the voter's
// credential, which takes no check code. It then makes every ballot that the check code allows, and
// looks for it there. So the office learns that she checks, and nothing of a token or a choice.

// ErrNoCheckCodes means that the vote is one in which an honest device may have cast without a check code.
var ErrNoCheckCodes = errors.New("this vote was set up before release 0.11.0, and has no check codes")

// A Verdict is what a second device finds in one referendum.
type Verdict uint8

const (
	// Unmatched means that the credential has a ballot, and none of the check codes gives it. That is an alarm if they include that visit's.
	Unmatched Verdict = iota
	// NotVoted is an alarm if the first device said that this ballot was saved or held.
	NotVoted
	// Shown means that the ballot is found. The voter must now compare its choice with her own.
	Shown
)

// A Checked is the result of the check in one referendum.
type Checked struct {
	Referendum int
	Verdict    Verdict
	// Choice and Receipt are set if the ballot is Shown. The receipt is the one that an honest first device
	// has had, so it shows the choice; see [ReceiptsToKeep]. It may say only that the ballot is held.
	Choice  int
	Receipt *record.Receipt
	// Fate is VoteWithdrawn, Withdrawn or BelowFloor if the office says that no ballot of the credential counts.
	// It is Uncounted if the ballot is Shown and the total is known to leave its office out, and else Pending.
	Fate Standing
	// Failed is the office that was recorded as failed, if the Fate is Uncounted.
	Failed int
	// Closed says that every replica which has answered has closed the referendum online.
	Closed bool
}

// CheckCodes returns the codes with which a second device finds the ballots of some results that are saved, held or dropped below the floor.
// There is usually one. Ballots of different visits have different codes, and one that is forgotten has none.
func CheckCodes(m *federation.Manifest, results []Result) (codes []record.CheckCode) {
	for _, r := range results {
		refusal, _ := errors.AsType[protocol.Refusal](r.Err)
		isDropped := r.Receipt != nil && refusal.Code == protocol.Stranded
		if !hasCheckCodes(m) || r.State != Saved && r.State != Held && !isDropped {
			continue
		}
		if code, found := r.Receipt.CheckCode(); found && !slices.Contains(codes, code) {
			codes = append(codes, code)
		}
	}
	return codes
}

// Check shows what another device has cast with the config's credential, in each of its referenda. It needs
// that device's check codes, and no wallet. It works before and after the close, and changes nothing at the office.
//
// It needs a majority of the office's replicas, so that one which is behind or lies raises no alarm.
// A failed office's briefing has no word of its failure, so after the closing time Check
// also looks for one above it. That takes a transport which is a [Web] too.
func Check(ctx context.Context, config Config, transport Transport, codes ...record.CheckCode) ([]Checked, error) {
	if !hasCheckCodes(config.Manifest) {
		return nil, ErrNoCheckCodes
	}
	checker, known := NewChecker(config), config.Manifest.AmendmentsDigest()
	heard, err := enquirer{Config: &config, transport: transport}.gather(ctx, checker)
	if err != nil && ctx.Err() == nil && config.Manifest.AmendmentsDigest() != known {
		return Check(ctx, config, transport, codes...) // one replica has told where the others have moved
	}
	var enquiry Enquiry
	if err == nil && heard.badNews { // nobody has signed that, so a majority is asked about it
		if enquiry, err = Enquire(ctx, config, transport); enquiry.Unseconded {
			err = errDisagree
		}
	}
	if err != nil {
		return nil, err
	}
	var failed map[int]int
	if web, isWeb := transport.(Web); isWeb {
		failed = config.failures(ctx, web, time.Now().Add(heard.ahead))
	}
	checked := checker.Verdicts(codes...)
	for i := range checked {
		c := &checked[i]
		c.Fate, c.Closed = enquiry.Fate(c.Referendum), config.office().LanesOf(c.Referendum)&heard.open == 0
		if office, found := failed[c.Referendum]; found && c.Fate == Pending && c.Verdict == Shown {
			c.Fate, c.Failed = Uncounted, office
		}
	}
	return checked, nil
}

// failures returns, by referendum, the failed office for whose sake the total leaves out the voter's own.
// No office is recorded as failed before the closing time, so it asks nothing until then.
func (c *Config) failures(ctx context.Context, web Web, now time.Time) map[int]int {
	offices, failed := onWeb{c.Manifest, web, c.Memo, new(sync.Map)}, map[int]int{}
	for _, referendum := range c.Referenda() {
		if now.Before(c.Manifest.Referenda[referendum].Closes) {
			continue
		}
		if office := findFailure(ctx, offices, c.Office, referendum); office != nil {
			failed[referendum] = *office
		}
	}
	return failed
}

// A hearsay is what any one replica's briefing has said. It only decides what else is asked.
type hearsay struct {
	badNews bool             // a ballot does not count
	ahead   time.Duration    // how far the replica's clock is ahead of this device's, or 0
	open    federation.Lanes // have not closed
}

// gather asks a majority of the replicas, and one more whenever those do not suffice or are late.
// It has hung up on all when it returns.
func (q enquirer) gather(ctx context.Context, checker *Checker) (heard hearsay, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	unasked, awaited := rand.Perm(len(q.office().Replicas)), 0
	answers := make(chan checkAnswer, len(unasked))
	defer func() {
		for cancel(); awaited > 0; awaited-- {
			<-answers
		}
	}()
	ask := func(n int) {
		for ; n > 0 && len(unasked) > 0; n, unasked, awaited = n-1, unasked[1:], awaited+1 {
			replica := federation.ReplicaID{Office: q.Office, Replica: unasked[0]}
			go func() { answers <- q.askToCheck(ctx, replica) }()
		}
	}
	failure := errDisagree
	for ask(q.office().Majority()); awaited > 0 && !checker.complete(); {
		select {
		case a := <-answers:
			if awaited--; a.err == nil {
				a.err = checker.Take(a.keys, a.frames)
				heard = hearsay{heard.badNews || a.badNews, max(heard.ahead, a.ahead), heard.open | a.open}
			}
			if failure = cmp.Or(a.err, failure); a.err != nil || awaited == 0 && !checker.complete() {
				ask(1)
			}
		case <-time.After(enquiryAlone):
			// Even after a majority has said that she has not voted, the last replica has had this moment to say otherwise.
			if len(unasked) == 0 && checker.Settled() {
				return heard, nil
			}
			ask(1)
		}
	}
	if !checker.Settled() {
		return hearsay{}, failure
	}
	return heard, nil
}

// Fate returns why no ballot of the credential counts in a referendum, or Pending.
func (e *Enquiry) Fate(referendum int) Standing {
	switch {
	case slices.Contains(e.Withdrawn, referendum):
		return VoteWithdrawn
	case slices.Contains(e.Cancelled, referendum):
		return Withdrawn
	case slices.Contains(e.Held, referendum) && e.Hours[referendum] == AfterClose:
		return BelowFloor
	}
	return Pending
}

// A checkAnswer is what one replica has sent, unverified.
type checkAnswer struct {
	hearsay
	keys   []byte
	frames [][]byte
	err    error
}

func (q enquirer) askToCheck(ctx context.Context, replica federation.ReplicaID) checkAnswer {
	// A replica that has answered gets time for the receipts too, which all replicas may be sending at once.
	limit := 2*enquiryLimit + q.keyTime()
	ctx, cancel := context.WithTimeout(ctx, limit+time.Duration(len(q.office().Replicas))*q.receiptsTime())
	defer cancel()
	opening, cancelOpening := context.WithTimeout(ctx, limit)
	defer cancelOpening()
	conn, err := q.transport.Dial(opening, replica, protocol.Enquiry{Credential: q.Key.Public(), WantsKeys: true}.Frame())
	if err != nil {
		return checkAnswer{err: fmt.Errorf("%w: %w", api.ErrUnreachable, err)}
	}
	defer conn.Close()
	briefing, err := q.awaitBriefing(opening, conn)
	if err != nil {
		return checkAnswer{err: err}
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // which only makes Receive return
	e := q.enquiryOf(&briefing, time.Now())
	badNews := slices.ContainsFunc(q.Referenda(), func(r int) bool { return e.Fate(r) != Pending })
	open := slices.DeleteFunc(q.Referenda(), func(r int) bool { return e.Hours[r] == AfterClose })
	a := checkAnswer{hearsay: hearsay{badNews, max(e.Skew, 0), q.office().LanesOf(open...)}, keys: briefing.Keys}
	for err = conn.Send(protocol.NewCheck(q.Manifest, &q.Key).Frame()); err == nil; {
		var frame []byte
		frame, err = receive(q.Manifest, conn)
		a.frames = append(a.frames, frame)
		// An honest replica sends one frame for each lane at most, before the last.
		if kind, _ := protocol.Split(frame); err == nil && (kind == protocol.KindChecked || len(a.frames) > len(q.office().Referenda)) {
			return a
		}
	}
	return checkAnswer{err: fmt.Errorf("%w: %w", api.ErrUnreachable, err)}
}
