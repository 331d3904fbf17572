package voter_test

import (
	"slices"
	"testing"
	"time"

	"referendum/protocol"
	"referendum/voter"
)

func TestAVoterWhoseAnswerWasLostIsToldTheGathering(t *testing.T) {
	d, at := newDesk(), time.Unix(1_900_000_000, 0)
	d.offerRun()
	d.hangUp()
	effects := d.say(protocol.Queued{Waiting: 1, Needed: 35, Gathering: at}.Frame())
	if !slices.ContainsFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Report && e.Progress.Gathering.Equal(at) }) {
		t.Fatal("the time is not reported")
	}
	if d.offerRun() != bothLanes {
		t.Error("the voter does not answer the next run")
	}
}

func TestAVoterAnswersAsManyRunsInARowAsOfficesCountOn(t *testing.T) {
	d := newDesk()
	for d.offerRun() != 0 && len(d.answers) <= protocol.MaxAnswers {
		d.say(d.void())
	}
	if len(d.answers) != protocol.MaxAnswers {
		t.Errorf("it answered %d", len(d.answers))
	}
}
