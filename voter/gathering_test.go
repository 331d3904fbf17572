package voter_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/voter"
)

// confirmation returns that of the voter's latest join, as some replicas sign it.
func (d *desk) confirmation(gathering time.Time, replicas ...int) []byte {
	m := d.config.Manifest
	c := protocol.Confirmation{Gathering: gathering, Places: []protocol.Place{{Mark: protocol.MarkOf(m, new(d.join.Request(m)))}}}
	s := federation.Statement{Office: home, Body: c.Body()}
	for _, replica := range replicas {
		s.Signatures = append(s.Signatures, lanvale.Signer(home, replica).Statement(protocol.PurposeConfirmation, s.Body).Signatures...)
	}
	return protocol.Frame(protocol.KindConfirmation, s.Append(nil))
}

func (d *desk) hasShown(gathering time.Time) bool {
	return slices.ContainsFunc(d.effects, func(e voter.Effect) bool { return e.Action == voter.Report && e.Progress.Gathering.Equal(gathering) })
}

func TestNoGatheringIsShownOnADoorsWord(t *testing.T) {
	at, another := time.Unix(1_900_000_000, 0), newDesk()
	another.join.Salt[0]++
	for name, confirmation := range map[string][]byte{
		"one replica":       newDesk().confirmation(at, 0),
		"one replica twice": newDesk().confirmation(at, 0, 0),
		"another time":      newDesk().confirmation(at.Add(time.Hour), 0, 1),
		"another join":      another.confirmation(at, 0, 1),
	} {
		d := newDesk()
		d.say(protocol.Queued{Gathering: at}.Frame())
		if d.say(confirmation); d.hasShown(at) {
			t.Errorf("it is shown with the confirmation of %s", name)
		}
	}
}

func TestAVoterWhoseAnswerWasLostIsToldTheGathering(t *testing.T) {
	d, at := newDesk(), time.Unix(1_900_000_000, 0)
	d.offerRun()
	d.hangUp()
	d.say(protocol.Queued{Waiting: 1, Needed: 35, Gathering: at}.Frame())
	if d.say(d.confirmation(at, 0, 1)); !d.hasShown(at) {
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
