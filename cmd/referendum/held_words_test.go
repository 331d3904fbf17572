package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/protocol"
	"referendum/voter"
)

func TestASecondDeviceIsNotToldThatAHeldBallotStands(t *testing.T) {
	config := voter.Config{Manifest: federationtest.New(federationtest.Flat(40, 40)).Manifest}
	printed := printedBy(t, func() {
		printResult(config, voter.Result{Err: errors.Join(protocol.Refusal{Code: protocol.Served}, voter.ErrHeldElsewhere)})
	})
	if strings.Contains(printed, "stands") || !strings.Contains(printed, "tell your office") {
		t.Errorf("it is told: %s", printed)
	}
}

func TestAVoterWhoseTownMissedTheFloorIsToldOfThePaperPolls(t *testing.T) {
	config := voter.Config{Manifest: federationtest.New(federationtest.Flat(40, 40)).Manifest}
	q := &config.Manifest.Referenda[0]
	for _, q.PaperCloses = range []time.Time{{}, q.Closes.Add(time.Hour)} {
		printed := printedBy(t, func() { printResult(config, voter.Result{Err: protocol.Refusal{Code: protocol.Stranded}}) })
		if strings.Contains(printed, "can still vote on paper") == q.PaperCloses.IsZero() {
			t.Errorf("with paper polls until %v, she is told: %s", q.PaperCloses, printed)
		}
	}
}

// After the close an enquiry takes a majority, so no replica that lags can answer alone.
func TestTheListOfQuestionsTellsOfAHeldBallot(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	_, vote := commandsOf(t, f, t.TempDir())
	ann := f.Resident()
	vote(exitHeld, ann, "ann", "rail=yes")
	f.CloseVote()
	awaitTotals(t, f.Manifest)
	if printed := printedBy(t, func() { printQuestions(t.Context(), must.Get(voter.NewConfig(f.Manifest, ann))) }); !strings.Contains(printed, "a ballot that is held") {
		t.Errorf("she is told: %s", printed)
	}
}
