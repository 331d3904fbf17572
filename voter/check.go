package voter

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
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
	// Unmatched is an alarm. The credential has a ballot, and none of the check codes gives it.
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
	// Choice and Receipt are set if the ballot is Shown. The receipt leads to that very ballot in
	// the total, and does not show the choice. It may say only that the ballot is held.
	Choice  int
	Receipt *record.Receipt
}

// CheckCodes returns the codes with which a second device finds the saved and held ballots among some results.
// There is usually one. Ballots of different visits have different codes.
func CheckCodes(m *federation.Manifest, results []Result) (codes []record.CheckCode) {
	for _, r := range results {
		if m.Version < federation.LineageVersion || r.State != Saved && r.State != Held {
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
// A ballot that is found has a majority's signatures, so one replica can show it. Any other verdict takes the
// word of a majority, so that a replica which is behind or lies raises no alarm. Without that, Check fails.
// It does not say whether officials have withdrawn the vote or the code; [Enquire] does.
func Check(ctx context.Context, config Config, transport Transport, codes ...record.CheckCode) ([]Checked, error) {
	if config.Manifest.Version < federation.LineageVersion {
		return nil, ErrNoCheckCodes
	}
	ctx, cancel := context.WithTimeout(ctx, 2*enquiryLimit+config.keyTime())
	defer cancel()
	q, unasked := enquirer{Config: &config, transport: transport}, rand.Perm(len(config.office().Replicas))
	dossiers, awaited := make(chan dossier, len(unasked)), 0
	tally := checkTally{Config: &config, codes: codes, shown: map[int]Checked{}}
	failure := errors.New("the office's replicas do not agree")
	for {
		if len(unasked) > 0 {
			replica := federation.ReplicaID{Office: config.Office, Replica: unasked[0]}
			go func() { dossiers <- q.fetchDossier(ctx, replica) }()
			unasked, awaited = unasked[1:], awaited+1
		}
		overdue := false
		select {
		case d := <-dossiers:
			if awaited--; d.err != nil {
				failure = d.err
			} else {
				tally.add(&d)
			}
		case <-time.After(enquiryAlone):
			overdue = true
		}
		// Even after a majority has answered, the last replica gets a moment: it may have the ballot.
		checked, settled := tally.verdicts()
		switch allAsked := len(unasked) == 0; {
		case len(tally.shown) == len(config.Referenda()), settled && allAsked && (awaited == 0 || overdue):
			return checked, nil
		case allAsked && awaited == 0:
			return nil, failure
		}
	}
}
