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
		for _, printed := range []string{
			printedBy(t, func() { printResult(config, voter.Result{Err: protocol.Refusal{Code: protocol.Stranded}}) }),
			printedBy(t, func() { printChecked(config.Manifest, voter.Checked{Verdict: voter.Shown, Fate: voter.BelowFloor}) }),
		} {
			if strings.Contains(printed, "can still vote on paper") == q.PaperCloses.IsZero() {
				t.Errorf("with paper polls until %v, she is told: %s", q.PaperCloses, printed)
			}
		}
	}
}

func TestTheListOfQuestionsTellsOfAHeldBallot(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	_, vote := commandsOf(t, f, t.TempDir())
	ann := f.Resident()
	vote(exitHeld, ann, "ann", "rail=yes")
	config := must.Get(voter.NewConfig(f.Manifest, ann))
	if printed := printedBy(t, func() { printQuestions(t.Context(), config) }); !strings.Contains(printed, "a ballot that is held") {
		t.Errorf("before the close she is told: %s", printed)
	}
	f.CloseVote()
	awaitTotals(t, f.Manifest)
	f.Manifest.Referenda[0].PaperCloses = f.Manifest.Referenda[0].Closes.Add(time.Hour) // only in her copy, for the advice
	printed := printedBy(t, func() { printQuestions(t.Context(), config) })
	if !strings.Contains(printed, "a ballot that is not counted") || !strings.Contains(printed, "vote on paper") || strings.Contains(printed, "counts only if") {
		t.Errorf("after the close she is told: %s", printed)
	}
}

func TestOnlyHerOfficeCanSayThatABallotIsStillHeld(t *testing.T) {
	long.Only(t)
	f := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	_, vote := commandsOf(t, f, t.TempDir())
	ann := f.Resident()
	vote(exitHeld, ann, "ann", "rail=yes")
	vote(exitHeld, ann, "ann")
	for replica := range f.Manifest.Offices[livetest.Home].Replicas {
		f.Kill(federation.ReplicaID{Office: livetest.Home, Replica: replica})
	}
	vote(exitNotKnown, ann, "ann", "--timeout", "1s")
}
