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

func TestAVoterTurnsToAnotherDoorBeforeItIsSeatedAgain(t *testing.T) {
	d := newDesk()
	first := d.dial.To
	for range protocol.MaxAnswers {
		if d.offerRun() == 0 || d.dial.To != first {
			t.Fatalf("it has left after %d answers", len(d.answers))
		}
		d.say(d.void())
	}
	if d.offer != nil {
		t.Fatal("it has made an offer for a run that it will not answer")
	}
	if d.say(protocol.Frame(protocol.KindAgain, nil)); d.dial.To == first {
		t.Error("it joins again at the same door")
	}
}
